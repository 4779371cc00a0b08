#pragma once

// What translated x86 code and its Runner agree on, beside what jit/frame.h has.

#include <array>
#include <cstdint>

#include "machine/jit/frame.h"
#include "machine/x86/cpu/cpu_state.h"

namespace coppice::x86::translator {

using jit::Frame;

// Values of CodeKey::mode.
enum Mode : uint8_t { kVectorsOff, kVectorsOn };

// Status flags as ax holds them after `lahf; seto al`.
constexpr uint16_t InAx(uint64_t flags) {
  return (flags & kStatusFlags & 0xff) << 8 | (flags & kOverflowFlag ? 1 : 0);
}

// What each of Locals::kept_windows is for.
inline constexpr std::array kKeptAccesses = {Access::kRead, Access::kRead, Access::kRead,
                                             Access::kWrite, Access::kWrite};
struct WindowStart {
  uint64_t address;
  uint64_t host;
};

// The working values of translated code. None is state.
struct Locals {
  alignas(32) std::array<Vector, 16> host_vectors;  // During a refill or a look-up.
  // By the count in cl, the flags in ax that the manuals define after a shift, and a rotation.
  std::array<uint16_t, 64> shift_flags;
  std::array<uint16_t, 64> rotate_flags;

  // Looks in the TLB that a trace will use again. Each holds for as long as its entry is in the
  // front, so the Runner ends the trace if one leaves.
  std::array<WindowStart, kKeptAccesses.size()> kept_windows;

  // The guest's registers that have no host register, and room for the others.
  std::array<uint64_t, 16> slots;

  // r14 holds the guest's rsp less `stack_shift`. So on one page of the guest's, whose entry for
  // writing is in the TLB's front, it is a host address.
  uint64_t stack_shift;
  uint64_t stack_page;  // That page's host address. With no such page, it is far from r14.
  bool has_stack_page;

  uint8_t live_windows;    // A bit for each of kept_windows that must outlast the next call of C++.
  bool interrupt_pending;  // So sti needs a step.
  bool has_guest_mxcsr;    // The host's mxcsr is the guest's, which masks every exception.
  uint32_t host_mxcsr;     // Meanwhile.
};

inline constexpr uint32_t kMxcsrExceptionMasks = 0x1f80;

enum OwnRoutine {
  kReturn,  // To the address in rdi, which is still on the guest's stack. It takes a Step in esi.
  kGoOn,    // To rip, after a step.
  // Called after rdi, an offset from Locals::stack_page, has missed that page. It clears the zero
  // flag if it has made that address's page the stack's.
  kMoveStack,
  kSetRsp,      // To rdi. It changes the host's flags.
  kLoadMxcsr,   // Clears the zero flag if it has set has_guest_mxcsr. It keeps rsi.
  kZeroUppers,  // Of the vector registers in the state and on the host.
};

}  // namespace coppice::x86::translator
