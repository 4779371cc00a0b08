#pragma once

#include <cstdint>
#include <type_traits>

namespace coppice::x86 {

enum : uint8_t { kRax, kRcx, kRdx, kRbx, kRsp, kRbp, kRsi, kRdi };
enum : uint8_t { kR8 = 8, kR9, kR10, kR11, kR12, kR13, kR14, kR15 };

// Bits of rflags.
inline constexpr uint64_t kCarryFlag = 1 << 0;
inline constexpr uint64_t kFixedFlag = 1 << 1;  // Always set.
inline constexpr uint64_t kParityFlag = 1 << 2;
inline constexpr uint64_t kAuxiliaryFlag = 1 << 4;
inline constexpr uint64_t kZeroFlag = 1 << 6;
inline constexpr uint64_t kSignFlag = 1 << 7;
inline constexpr uint64_t kTrapFlag = 1 << 8;
inline constexpr uint64_t kInterruptFlag = 1 << 9;
inline constexpr uint64_t kDirectionFlag = 1 << 10;
inline constexpr uint64_t kOverflowFlag = 1 << 11;
inline constexpr uint64_t kIoPrivilegeFlags = 3 << 12;
inline constexpr uint64_t kNestedTaskFlag = 1 << 14;
inline constexpr uint64_t kResumeFlag = 1 << 16;
inline constexpr uint64_t kAlignmentCheckFlag = 1 << 18;
inline constexpr uint64_t kIdFlag = 1 << 21;
inline constexpr uint64_t kStatusFlags =
    kCarryFlag | kParityFlag | kAuxiliaryFlag | kZeroFlag | kSignFlag | kOverflowFlag;

// The bits of cr0, cr4 and xcr0 that turn the x87 and vector units on.
inline constexpr uint64_t kCr0MonitorCoprocessor = 1 << 1;
inline constexpr uint64_t kCr0Emulation = 1 << 2;
inline constexpr uint64_t kCr0TaskSwitched = 1 << 3;
inline constexpr uint64_t kCr4OsFxsr = 1 << 9;
inline constexpr uint64_t kCr4OsXmmExceptions = 1 << 10;
inline constexpr uint64_t kCr4OsXsave = 1 << 18;
inline constexpr uint64_t kXcr0X87 = 1 << 0;
inline constexpr uint64_t kXcr0Sse = 1 << 1;
inline constexpr uint64_t kXcr0Avx = 1 << 2;

inline constexpr uint32_t kInitialMxcsr = 0x1f80;
inline constexpr uint32_t kMxcsrMask = 0xffff;  // The bits that may be set.

// A ymm register.
struct Vector {
  uint64_t words[4] = {};

  bool operator==(const Vector&) const = default;
};

// An x87 register. An MMX register is its significand.
struct Float80 {
  uint64_t significand = 0;
  uint64_t sign_and_exponent = 0;  // 16 bits.

  bool operator==(const Float80&) const = default;
};

struct X87State {
  Float80 registers[8];  // By physical number, not by place on the stack.
  uint16_t control = 0x37f;
  uint16_t status = 0;
  uint32_t occupied = 0;  // A bit for each register whose tag is not "empty".

  bool operator==(const X87State&) const = default;
};

// What unprivileged instructions read and write. The system level keeps the rest.
struct CpuState {
  uint64_t gpr[16] = {};
  uint64_t rip = 0;
  uint64_t rflags = kFixedFlag;
  // Every instruction takes one cycle, even one that faults. So does each chunk of a `rep`.
  uint64_t now_cycles = 0;

  // Only the system level writes these.
  uint64_t fs_base = 0;
  uint64_t gs_base = 0;
  uint64_t cr0 = 0;
  uint64_t cr4 = 0;
  uint64_t xcr0 = kXcr0X87;

  Vector ymm[16];
  uint64_t mxcsr = kInitialMxcsr;
  X87State x87;
};
static_assert(std::has_unique_object_representations_v<CpuState>, "It is hashed as bytes");

}  // namespace coppice::x86
