#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "machine/state.h"

// The costliest endless loops of x86 instructions that we know of. Only a hostile guest runs them.

namespace coppice::x86 {

// Those in which the host computes floating point begin with "Float".
std::vector<std::string> SlowLoopNames();
// A machine at the start of that loop.
MachineState AtSlowLoop(Pool& pool, std::string_view name);

}  // namespace coppice::x86
