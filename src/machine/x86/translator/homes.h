#pragma once

// Where translated x86 code keeps the guest's registers.
//
// ax holds the status flags, r14 stands for rsp, and rdi and rsi are scratch. Nine host registers
// hold the guest's that compilers use most, at the start of every block. The other six are in
// Locals::slots, unless a block borrows homes for them. Each xmm register is the host's of that
// number. The upper halves of the ymm registers are in the state, and along a trace the host's are
// a cache of them.

#include <xbyak/xbyak.h>

#include <optional>

#include "machine/x86/cpu/cpu_state.h"

namespace coppice::x86::translator {

// rcx and rdx stay in place, since shifts and multiplications name them.
inline std::optional<Xbyak::Reg64> UsualHomeOf(unsigned guest) {
  using namespace Xbyak::util;
  switch (guest) {
    case kRax: return rbx;
    case kRcx: return rcx;
    case kRdx: return rdx;
    case kRbx: return r8;
    case kRbp: return r9;
    case kRsi: return r10;
    case kRdi: return r11;
    case kR8: return r12;
    case kR12: return r13;
    default: return {};
  }
}

}  // namespace coppice::x86::translator
