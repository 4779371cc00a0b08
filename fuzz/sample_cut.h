#pragma once

#include "cluster/cut.h"

namespace coppice {

// Two small members in mid-flight, with programs that follow from `seed`, and with frames, a fault
// and a command under way. Its windows are short, so that it is quick to run.
Cut SampleCut(Pool& pool, uint64_t seed);

}  // namespace coppice
