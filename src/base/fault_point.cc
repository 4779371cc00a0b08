#include "base/fault_point.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <vector>

namespace coppice {
namespace {

std::vector<std::string> NamesIn(const char* variable) {
  const char* value = std::getenv(variable);
  return absl::StrSplit(value != nullptr ? value : "", ',', absl::SkipEmpty());
}

using Countdowns = std::map<std::string, std::atomic<long>, std::less<>>;

Countdowns ReadCountdowns(const char* variable) {
  Countdowns countdowns;
  for (const std::string& entry : NamesIn(variable)) {
    const size_t colon = entry.find(':');
    countdowns[entry.substr(0, colon)] =
        colon == std::string::npos ? 1 : std::atol(entry.c_str() + colon + 1);
  }
  return countdowns;
}

bool CountDown(Countdowns& countdowns, std::string_view name) {
  const auto countdown = countdowns.find(name);
  return countdown != countdowns.end() && --countdown->second == 0;
}

std::vector<std::string>& PlantedBugs() {
  static std::vector<std::string> bugs = NamesIn("COPPICE_PLANT");
  return bugs;
}

}  // namespace

void FaultPoint(std::string_view name) {
  static Countdowns crashes = ReadCountdowns("COPPICE_CRASH_AT");
  static Countdowns freezes = ReadCountdowns("COPPICE_FREEZE_AT");
  if (CountDown(freezes, name)) std::raise(SIGSTOP);
  if (!CountDown(crashes, name)) return;
  std::fprintf(stderr, "crashing at fault point %s\n", std::string(name).c_str());
  kill(getpid(), SIGKILL);
}

bool BugPlanted(std::string_view name) {
  return std::ranges::find(PlantedBugs(), name) != PlantedBugs().end();
}

bool AnyBugPlanted() { return !PlantedBugs().empty(); }

PlantedBug::PlantedBug(std::string_view name) { PlantedBugs().emplace_back(name); }
PlantedBug::~PlantedBug() { PlantedBugs().pop_back(); }

}  // namespace coppice
