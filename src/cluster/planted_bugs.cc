#include "cluster/planted_bugs.h"

#include <thread>

#include "base/fault_point.h"
#include "machine/machine.h"

namespace coppice {
namespace {

// What it sends in the extra window has left the member, but is on no link of the cut.
void CutOneWindowLate(Cut::Member& member, const Cut& cut) {
  Machine machine(member.machine);
  while (machine.now() < cut.instant + cut.window) {
    machine.RunUntil(cut.instant + cut.window);
    machine.outbox() = {};
  }
  member.machine = machine.Clone();
}

}  // namespace

void CommitPlantedBugs(Cut& cut) {
  for (size_t to = 0; to < cut.members.size(); ++to) {
    std::vector<Frame>& frames = cut.members[to].port.in_flight;
    if (frames.empty()) continue;
    uint64_t& sent = cut.members[frames.back().source].port.sent_to[to];
    if (BugPlanted("drop-frame-at-cut")) {
      frames.pop_back();
      --sent;
    } else if (BugPlanted("double-frame-at-cut")) {
      frames.push_back(frames.back());
      ++sent;
    }
  }
  if (BugPlanted("late-member")) CutOneWindowLate(cut.members.back(), cut);
}

void CrashIfPlantedAndAsked(const Cluster& cluster, int member) {
  static const bool is_planted = BugPlanted("fragile-console");
  if (!is_planted) return;
  const auto asked = [&](std::string_view words) {
    return cluster.console(member).find(words) != std::string::npos;
  };
  while (asked("hang the engine")) std::this_thread::yield();
  if (!asked("crash the engine")) return;
  *const_cast<volatile char*>("read-only") = 0;
}

void CrashLoaderIfPlantedAndAsked(const Cut& cut) {
  if (!BugPlanted("fragile-console")) return;
  const Cluster cluster(cut);
  for (int i = 0; i < cluster.size(); ++i) {
    if (cluster.console(i).find("crash the loader") != std::string::npos) std::abort();
  }
}

}  // namespace coppice
