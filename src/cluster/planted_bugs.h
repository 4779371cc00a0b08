#pragma once

#include "cluster/cluster.h"
#include "cluster/cut.h"

namespace coppice {

// Makes the cut wrong on purpose if "drop-frame-at-cut", "double-frame-at-cut" or "late-member" is
// planted, to show that the tests would notice. The counters are made to agree, so that catching it
// is left to the guests and to a comparison with a replay. It is for a fork's cut alone: a wrong
// checkpoint would outlive the test, in the cache of environments.
void CommitPlantedBugs(Cut& cut);

// Stands for a bug in the emulator that a guest can reach. If "fragile-console" is planted, and the
// member has written "crash the engine" to its console, this writes to memory that is read-only. If
// it has written "hang the engine", this never returns.
void CrashIfPlantedAndAsked(const Cluster& cluster, int member);
// Likewise for a bug in loading a checkpoint, if a console has "crash the loader".
void CrashLoaderIfPlantedAndAsked(const Cut& cut);

}  // namespace coppice
