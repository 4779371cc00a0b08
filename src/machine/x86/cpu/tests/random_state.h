#pragma once

#include "machine/x86/cpu/tests/encodings.h"
#include "machine/x86/cpu/tests/host_cpu.h"

namespace coppice::x86 {

// Draws registers and data for `instruction` in the space at `base`, leaning toward the values at
// which arithmetic goes wrong. It aims the instruction's addresses at the data, often at the edge
// of a page, and its branch at a landing place; and may change its displacement to do so.
void DrawState(Dice& dice, uint64_t base, Disassembly& instruction, Outcome& start);

}  // namespace coppice::x86
