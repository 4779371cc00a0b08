#pragma once

#include "machine/state.h"
#include "machine/tests/dice.h"

namespace coppice::x86 {

// A machine about to loop over random instructions of every form, with branches and calls among
// them, on several pages. Most addresses are good, and many lie near the edge of a page. Its
// handlers keep a hash of the flags and addresses that they see, and skip an instruction that
// faults.
MachineState RandomComputation(Pool& pool, Dice& dice);

}  // namespace coppice::x86
