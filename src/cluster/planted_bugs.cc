#include "cluster/planted_bugs.h"

#include "base/fault_point.h"
#include "machine/machine.h"

namespace coppice {
namespace {

constexpr std::string_view kDropFrame = "drop-frame-at-cut";
constexpr std::string_view kDoubleFrame = "double-frame-at-cut";
constexpr std::string_view kLateMember = "late-member";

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

bool AnyCutBugPlanted() {
  return BugPlanted(kDropFrame) || BugPlanted(kDoubleFrame) || BugPlanted(kLateMember);
}

void CommitPlantedBugs(Cut& cut) {
  for (Cut::Member& member : cut.members) {
    std::vector<Frame>& frames = member.port.in_flight;
    if (!frames.empty() && BugPlanted(kDropFrame)) frames.pop_back();
    if (!frames.empty() && BugPlanted(kDoubleFrame)) frames.push_back(frames.back());
  }
  if (BugPlanted(kLateMember)) CutOneWindowLate(cut.members.back(), cut);
}

}  // namespace coppice
