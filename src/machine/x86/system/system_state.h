#pragma once

#include <array>
#include <cstdint>

#include "machine/memory/access.h"
#include "machine/x86/cpu/cpu_state.h"

namespace coppice::x86 {

inline constexpr unsigned kPhysicalAddressBits = 40;

// Bits of cr0, cr4 and EFER, beside those of cpu_state.h.
inline constexpr uint64_t kCr0Protection = 1 << 0;
inline constexpr uint64_t kCr0ExtensionType = 1 << 4;
inline constexpr uint64_t kCr0NumericError = 1 << 5;
inline constexpr uint64_t kCr0WriteProtect = 1 << 16;
inline constexpr uint64_t kCr0Paging = 1U << 31;
inline constexpr uint64_t kCr4TimeStampDisable = 1 << 2;
inline constexpr uint64_t kCr4Pae = 1 << 5;
inline constexpr uint64_t kCr4FsGsBase = 1 << 16;
inline constexpr uint64_t kCr4Smep = 1 << 20;
inline constexpr uint64_t kEferSyscall = 1 << 0;
inline constexpr uint64_t kEferLongModeEnable = 1 << 8;
inline constexpr uint64_t kEferLongModeActive = 1 << 10;
inline constexpr uint64_t kEferNoExecute = 1 << 11;

inline constexpr uint64_t kWritableFlags = kStatusFlags | kTrapFlag | kInterruptFlag |
                                           kDirectionFlag | kIoPrivilegeFlags | kNestedTaskFlag |
                                           kAlignmentCheckFlag | kIdFlag;

constexpr bool IsPossibleXcr0(uint64_t value) {
  return value == kXcr0X87 || (value & ~kXcr0Avx) == (kXcr0X87 | kXcr0Sse);
}

// The bits of dr6 and dr7 that are always set.
inline constexpr uint64_t kDr6Ones = 0xffff'0ff0;
inline constexpr uint64_t kDr7Ones = 0x400;

// A descriptor table, or the task-state segment.
struct SystemTable {
  uint64_t base = 0;
  uint64_t limit = 0;  // The offset of its last byte.
};

// What only the system level reads and writes. The processor is always in 64-bit mode, where a code
// or data segment is no more than its selector.
struct SystemState {
  Privilege privilege = Privilege::kSupervisor;  // Ring 0 or ring 3. There are no others.
  std::array<uint16_t, 6> selectors = {};        // By Segment.
  uint16_t ldt_selector = 0;
  uint16_t tss_selector = 0;
  SystemTable gdt, idt, ldt, tss;

  uint64_t cr2 = 0;
  uint64_t cr3 = 0;
  std::array<uint64_t, 4> breakpoints = {};  // dr0 to dr3. See breakpoints.h.
  uint64_t dr6 = kDr6Ones;
  uint64_t dr7 = kDr7Ones;

  // Model-specific registers.
  uint64_t efer = kEferLongModeEnable | kEferLongModeActive;
  uint64_t star = 0;
  uint64_t lstar = 0;
  uint64_t cstar = 0;
  uint64_t syscall_mask = 0;
  uint64_t kernel_gs_base = 0;
  uint64_t tsc_aux = 0;
  uint64_t pat = 0x0007'0406'0007'0406;

  // Of CpuState::now_cycles, which the time-stamp counter shows, the part in which nothing ran.
  uint64_t idle_cycles = 0;
  uint64_t stalled_until_cycles = 0;  // A device is working for it, or it has earned one of Stalls.
  uint64_t halted = 0;
  // No interrupt is taken while exactly this many instructions have run: just after sti or mov ss.
  uint64_t interrupt_shadow = 0;
};

}  // namespace coppice::x86
