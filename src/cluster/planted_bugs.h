#pragma once

#include "cluster/cut.h"

// The ways in which a cut can be made wrong on purpose, to show that the tests would notice:
// "drop-frame-at-cut", "double-frame-at-cut" and "late-member". Such a cut skips its own check, so
// that catching it is left to the guests and to the comparison with a replay.
namespace coppice {

bool AnyCutBugPlanted();
void CommitPlantedBugs(Cut& cut);

}  // namespace coppice
