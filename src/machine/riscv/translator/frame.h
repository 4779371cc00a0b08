#pragma once

// What translated RISC-V code and its Runner agree on, beside what jit/frame.h has.

#include "machine/jit/frame.h"
#include "machine/riscv/cpu/hart_state.h"

namespace coppice::riscv::translator {

using jit::Frame;

// rbp points so far into the HartState that every guest register is within a one-byte displacement.
inline constexpr int32_t kStateBias = 128;

// These follow from the state, and only a step changes them.
struct Locals {
  bool interrupt_pending;  // So enabling interrupts needs a step.
  bool host_float;         // The host's arithmetic is the guest's, wherever the result is normal.
};

// They go to the guest address in rax, or in ra, and fastest if the last call was made from it.
enum OwnRoutine { kReturnTo, kReturnToRa };

}  // namespace coppice::riscv::translator
