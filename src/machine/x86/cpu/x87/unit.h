#pragma once

#include <cstring>

#include "machine/x86/cpu/cpu.h"

// The x87 unit's status word, register stack and formats.
namespace coppice::x86::x87 {

// Bits of the status word. The control word masks an exception with the bit in the same place.
inline constexpr uint16_t kInvalid = 1 << 0;
inline constexpr uint16_t kDenormal = 1 << 1;
inline constexpr uint16_t kZeroDivide = 1 << 2;
inline constexpr uint16_t kOverflow = 1 << 3;
inline constexpr uint16_t kUnderflow = 1 << 4;
inline constexpr uint16_t kInexact = 1 << 5;
inline constexpr uint16_t kExceptions = 0x3f;
inline constexpr uint16_t kStackFault = 1 << 6;
inline constexpr uint16_t kPending = 1 << 7 | 1 << 15;  // The summary, and its copy.
inline constexpr uint16_t kC0 = 1 << 8;
inline constexpr uint16_t kC1 = 1 << 9;
inline constexpr uint16_t kC2 = 1 << 10;
inline constexpr uint16_t kC3 = 1 << 14;
inline constexpr uint16_t kConditionCodes = kC0 | kC1 | kC2 | kC3;
inline constexpr unsigned kTopShift = 11;
inline constexpr uint16_t kTop = 7 << kTopShift;

inline constexpr unsigned kFloat80Bytes = 10;
inline constexpr int kExponentBias = 16383;
inline constexpr int kMaxExponent = 0x7fff;
inline constexpr uint64_t kSign = 0x8000;
inline constexpr uint64_t kIntegerBit = uint64_t{1} << 63;
inline constexpr Float80 kIndefinite = {uint64_t{3} << 62, kSign | kMaxExponent};

inline int Exponent(Float80 value) { return int(value.sign_and_exponent & kMaxExponent); }
inline bool IsZero(Float80 value) { return Exponent(value) == 0 && value.significand == 0; }
inline bool IsDenormal(Float80 value) { return Exponent(value) == 0 && value.significand != 0; }
inline bool IsNormal(Float80 value) {
  return Exponent(value) != 0 && Exponent(value) != kMaxExponent &&
         value.significand >= kIntegerBit;
}
inline bool IsInfinite(Float80 value) {
  return Exponent(value) == kMaxExponent && value.significand == kIntegerBit;
}

inline Float80 LoadFloat80(const void* bytes) {
  uint64_t words[2] = {};
  std::memcpy(words, bytes, kFloat80Bytes);
  return {words[0], words[1]};
}

// The physical number of st(i).
inline unsigned Physical(const X87State& unit, unsigned i) {
  return ((unit.status >> kTopShift) + i) % 8;
}
inline Float80& Stack(X87State& unit, unsigned i) { return unit.registers[Physical(unit, i)]; }
inline bool IsOccupied(const X87State& unit, unsigned i) {
  return unit.occupied >> Physical(unit, i) & 1;
}
inline void Fill(X87State& unit, unsigned i, Float80 value) {
  Stack(unit, i) = value;
  unit.occupied |= 1 << Physical(unit, i);
}
inline void Free(X87State& unit, unsigned i) { unit.occupied &= ~(1 << Physical(unit, i)); }

inline void SetStatus(X87State& unit, uint16_t values, uint16_t which) {
  unit.status = (unit.status & ~which) | (values & which);
}
inline void Push(X87State& unit, Float80 value) {
  SetStatus(unit, Physical(unit, 7) << kTopShift, kTop);
  Fill(unit, 0, value);
}
inline void Pop(X87State& unit) {
  Free(unit, 0);
  SetStatus(unit, Physical(unit, 1) << kTopShift, kTop);
}

inline uint16_t Unmasked(const X87State& unit, uint16_t exceptions) {
  return exceptions & ~unit.control & kExceptions;
}
// Also brings the summary up to date with the control word.
inline void AddExceptions(X87State& unit, uint16_t exceptions) {
  unit.status |= exceptions;
  SetStatus(unit, Unmasked(unit, unit.status) ? kPending : 0, kPending);
}
inline void LoadWords(X87State& unit, uint16_t control, uint16_t status) {
  unit.control = (control & 0x1f3f) | 0x40;  // The reserved bits are fixed.
  unit.status = status;
  AddExceptions(unit, 0);
}

// These return false after a fault: #NM if the unit is off, and #MF if an exception is pending.
inline bool CheckEnabled(Cpu& cpu) {
  if ((cpu.state().cr0 & (kCr0Emulation | kCr0TaskSwitched)) == 0) return true;
  cpu.Raise(Exception::kDeviceNotAvailable);
  return false;
}
inline bool CheckNothingPending(Cpu& cpu) {
  if (!Unmasked(cpu.state().x87, cpu.state().x87.status)) return true;
  cpu.Raise(Exception::kX87Error);
  return false;
}
inline bool CheckReady(Cpu& cpu) { return CheckEnabled(cpu) && CheckNothingPending(cpu); }

}  // namespace coppice::x86::x87
