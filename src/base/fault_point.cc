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

Countdowns ReadCountdowns() {
  Countdowns countdowns;
  for (const std::string& entry : NamesIn("COPPICE_CRASH_AT")) {
    const size_t colon = entry.find(':');
    countdowns[entry.substr(0, colon)] =
        colon == std::string::npos ? 1 : std::atol(entry.c_str() + colon + 1);
  }
  return countdowns;
}

std::vector<std::string>& PlantedBugs() {
  static std::vector<std::string> bugs = NamesIn("COPPICE_PLANT");
  return bugs;
}

}  // namespace

void FaultPoint(std::string_view name) {
  static Countdowns countdowns = ReadCountdowns();
  const auto countdown = countdowns.find(name);
  if (countdown == countdowns.end() || --countdown->second != 0) return;
  std::fprintf(stderr, "crashing at fault point %s\n", countdown->first.c_str());
  kill(getpid(), SIGKILL);
}

bool BugPlanted(std::string_view name) {
  return std::ranges::find(PlantedBugs(), name) != PlantedBugs().end();
}

bool AnyBugPlanted() { return !PlantedBugs().empty(); }

PlantedBug::PlantedBug(std::string_view name) { PlantedBugs().emplace_back(name); }
PlantedBug::~PlantedBug() { PlantedBugs().pop_back(); }

}  // namespace coppice
