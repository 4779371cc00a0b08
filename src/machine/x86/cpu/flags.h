#pragma once

#include <array>

#include "machine/x86/cpu/cpu_state.h"

// The status flags. One that the manuals leave undefined after an instruction is 0.
namespace coppice::x86 {

constexpr uint64_t FlagIf(bool condition, uint64_t flag) { return condition * flag; }

template <typename T>
constexpr bool TopBit(T value) {
  return value >> (8 * sizeof(T) - 1);
}

constexpr void SetFlags(uint64_t& rflags, uint64_t values, uint64_t which = kStatusFlags) {
  rflags = (rflags & ~which) | (values & which);
}

// ZF, SF and PF.
template <typename T>
constexpr uint64_t ResultFlags(T result) {
  return FlagIf(result == 0, kZeroFlag) | FlagIf(TopBit(result), kSignFlag) |
         FlagIf(!__builtin_parity(uint8_t(result)), kParityFlag);
}

// CF, OF and AF, from the carry or borrow out of each bit.
template <typename T>
constexpr uint64_t CarryFlags(T carries) {
  return FlagIf(TopBit(carries), kCarryFlag) |
         FlagIf(TopBit<T>(carries ^ carries << 1), kOverflowFlag) | (carries << 1 & kAuxiliaryFlag);
}

template <typename T>
[[gnu::always_inline]] constexpr uint64_t SumFlags(T a, T b, T sum) {
  return ResultFlags(sum) | CarryFlags<T>((a & b) | ((a | b) & ~sum));
}

template <typename T>
[[gnu::always_inline]] constexpr uint64_t DifferenceFlags(T a, T b, T difference) {
  return ResultFlags(difference) | CarryFlags<T>((~a & b) | ((~a | b) & difference));
}

// Whether a condition holds. It is numbered as in the opcodes of jcc, setcc and cmovcc.
inline bool Holds(unsigned condition, uint64_t rflags) {
  constexpr unsigned kMovedOverflowFlag = kOverflowFlag >> 8;  // To a bit that is always clear.
  static constexpr auto kConditionsMet = [] {
    std::array<uint16_t, 256> table = {};
    for (unsigned flags = 0; flags < table.size(); ++flags) {
      const bool overflow = flags & kMovedOverflowFlag, carry = flags & kCarryFlag;
      const bool zero = flags & kZeroFlag, sign = flags & kSignFlag, parity = flags & kParityFlag;
      const bool less = sign != overflow;
      const bool met[] = {overflow, carry, zero, carry || zero, sign, parity, less, less || zero};
      for (unsigned i = 0; i < 8; ++i) table[flags] |= (met[i] ? 1 : 2) << 2 * i;
    }
    return table;
  }();
  return kConditionsMet[uint8_t(rflags) | (rflags >> 8 & kMovedOverflowFlag)] >> condition & 1;
}

}  // namespace coppice::x86
