#pragma once

#include "machine/state.h"
#include "machine/tests/dice.h"

namespace coppice::x86 {

// A machine about to loop over random bytes, which goes on at the next byte after an exception. Its
// registers may be any that an imported file could give it.
MachineState RandomNoise(Pool& pool, Dice& dice);

}  // namespace coppice::x86
