#pragma once

#include <cstdint>

#include "machine/devices/power.h"
#include "machine/memory/access.h"

namespace coppice::riscv {

// Values of scause.
enum class Exception : uint64_t {
  kFetchAccess = 1,
  kIllegalInstruction = 2,
  kBreakpoint = 3,
  kLoadMisaligned = 4,
  kLoadAccess = 5,
  kStoreMisaligned = 6,
  kStoreAccess = 7,
  kUserCall = 8,
  kFetchPage = 12,
  kLoadPage = 13,
  kStorePage = 15,
};

// Bits of sip and sie.
inline constexpr uint64_t kSoftwareInterrupt = 1 << 1;
inline constexpr uint64_t kTimerInterrupt = 1 << 5;
inline constexpr uint64_t kExternalInterrupt = 1 << 9;

// Bits of sstatus.
inline constexpr uint64_t kStatusSie = 1 << 1;
inline constexpr uint64_t kStatusSpie = 1 << 5;
inline constexpr uint64_t kStatusSpp = 1 << 8;
inline constexpr uint64_t kStatusFs = 3 << 13;  // Zero is off, and all ones is dirty.
inline constexpr uint64_t kStatusSum = 1 << 18;
inline constexpr uint64_t kStatusMxr = 1 << 19;
inline constexpr uint64_t kStatusUxl64 = uint64_t{2} << 32;
inline constexpr uint64_t kStatusFloatDirty = uint64_t{1} << 63 | kStatusFs;  // With its summary.

// The stack pointer, and the registers that pass arguments.
enum : unsigned { kSp = 2, kA0 = 10, kA1, kA2, kA3, kA4, kA5, kA6, kA7 };

inline constexpr uint64_t kNoReservation = 1;  // No LR is misaligned.

// A RISC-V hardware thread, with supervisor and user modes.
struct HartState {
  uint64_t x[32] = {};
  uint64_t f[32] = {};
  uint64_t pc = 0;
  Privilege privilege = Privilege::kSupervisor;
  uint64_t reservation = kNoReservation;

  uint64_t fflags = 0;
  uint64_t frm = 0;
  uint64_t sstatus = kStatusUxl64;
  uint64_t sie = 0;
  uint64_t sip = 0;  // Without the timer's bit, which follows from stimecmp.
  uint64_t stvec = 0;
  uint64_t scounteren = 7;  // As firmware leaves it: user mode may read the clock.
  uint64_t sscratch = 0;
  uint64_t sepc = 0;
  uint64_t scause = 0;
  uint64_t stval = 0;
  uint64_t stimecmp = UINT64_MAX;
  uint64_t satp = 0;

  // The hart's clock, which the `time` register shows. Every instruction takes one cycle, even one
  // that traps, so time cannot stand still. Machine converts between cycles and guest time.
  uint64_t now_cycles = 0;
  uint64_t idle_cycles = 0;           // The part of now_cycles in which no instruction ran.
  uint64_t stalled_until_cycles = 0;  // A device is working for it, or it has earned one of Stalls.
  uint64_t waiting = 0;               // In WFI.
};

}  // namespace coppice::riscv
