#pragma once

#include "machine/riscv/cpu/hart.h"

namespace coppice::riscv {

// Runs `count` instructions, or fewer if one yields or is diverted, and returns whether one did.
// `count` is at least one, and at most what Hart::Prepare allowed.
//
// It decodes each instruction from RAM every time, so self-modifying code needs no care.
bool Interpret(Hart& hart, uint64_t count);

// The same, but it also returns after the first jump or taken branch, or at the end of the page.
bool InterpretBlock(Hart& hart, uint64_t count);

}  // namespace coppice::riscv
