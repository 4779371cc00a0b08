#pragma once

#include "machine/state.h"
#include "machine/tests/dice.h"

namespace coppice::x86 {

// A machine about to loop over random instructions of every form, with branches and calls among
// them, on several pages. Most addresses are good, and many lie near the edge of a page. Its
// handlers keep a hash of the flags and addresses that they see, and skip an instruction that
// faults. tests/amd64_pins has the digests of some, so a seed's program must never change.
MachineState RandomComputation(Pool& pool, Dice& dice);

// The same, among sequences for which the translator has a shortcut. None of these is pinned.
MachineState RandomIdioms(Pool& pool, Dice& dice);

}  // namespace coppice::x86
