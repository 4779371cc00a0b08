#pragma once

// Finite numbers with more precision than any format, and how they are rounded into one.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <utility>

#include "machine/riscv/float/float.h"

namespace coppice::riscv::fp {

using Wide = unsigned __int128;

// The value significand * 2^(exponent - kTopBit), where bit kTopBit is the significand's highest.
// An operation that has to drop bits sets the lowest one that it keeps, well below where any format
// rounds. Operands come from a format, so their ten lowest bits are zero.
struct Exact {
  static constexpr int kTopBit = 62;
  // Zero has this exponent, so that it is smaller than everything else, even a product.
  static constexpr int kZeroExponent = -100'000;

  bool negative;
  int exponent;
  uint64_t significand;
};

// Sets the result's lowest bit if any bit is lost.
template <typename T>
T ShiftRightSticky(T value, int bits) {
  if (bits >= static_cast<int>(8 * sizeof(T))) return value != 0;
  return value >> bits | (value >> bits << bits != value);
}

// The significand may have its highest bit anywhere.
inline Exact Normalized(bool negative, int exponent, uint64_t significand) {
  if (significand == 0) return {negative, Exact::kZeroExponent, 0};
  const int zeros = std::countl_zero(significand);
  const uint64_t highest = significand << zeros;
  return {negative, exponent + 1 - zeros, highest >> 1 | (highest & 1)};
}

// The same for a significand below 2^127 in which bit 2 * kTopBit has the weight 2^exponent.
inline Exact NormalizedWide(bool negative, int exponent, Wide significand) {
  const int excess = std::bit_width(static_cast<uint64_t>(significand >> 64));
  return Normalized(negative, exponent - Exact::kTopBit + excess,
                    static_cast<uint64_t>(ShiftRightSticky(significand, excess)));
}

inline Exact Product(Exact a, Exact b) {
  return NormalizedWide(a.negative != b.negative, a.exponent + b.exponent,
                        Wide{a.significand} * b.significand);
}

// Adds two numbers whose significands are of type T and scaled alike, and passes the sum to
// `normalize`. Bits are dropped only from a term that is too small to cancel more than one of the
// other's. The rounding mode decides only the sign of a zero.
template <typename T>
struct Term {
  bool negative;
  int exponent;
  T significand;
};
template <typename T>
Exact SumOfTerms(Term<T> a, Term<T> b, Rounding rounding, auto normalize) {
  if (a.exponent < b.exponent) std::swap(a, b);
  const T aligned = ShiftRightSticky(b.significand, a.exponent - b.exponent);
  if (a.negative == b.negative) return normalize(a.negative, a.exponent, a.significand + aligned);
  if (a.significand > aligned) return normalize(a.negative, a.exponent, a.significand - aligned);
  const bool negative = a.significand == aligned ? rounding == Rounding::kDown : b.negative;
  return normalize(negative, a.exponent, aligned - a.significand);
}

inline Exact Sum(Exact a, Exact b, Rounding rounding) {
  return SumOfTerms<uint64_t>({a.negative, a.exponent, a.significand},
                              {b.negative, b.exponent, b.significand}, rounding, Normalized);
}

// a * b + c
inline Exact ProductPlus(Exact a, Exact b, Exact c, Rounding rounding) {
  const Wide product = Wide{a.significand} * b.significand;
  const int exponent = product != 0 ? a.exponent + b.exponent : Exact::kZeroExponent;
  return SumOfTerms<Wide>({a.negative != b.negative, exponent, product},
                          {c.negative, c.exponent, Wide{c.significand} << Exact::kTopBit}, rounding,
                          NormalizedWide);
}

// Neither may be zero.
inline Exact Quotient(Exact a, Exact b) {
  const Wide dividend = Wide{a.significand} << Exact::kTopBit;
  const auto quotient = static_cast<uint64_t>(dividend / b.significand);
  const bool dropped = Wide{quotient} * b.significand != dividend;
  return Normalized(a.negative != b.negative, a.exponent - b.exponent, quotient | dropped);
}

// `a` must be above zero. IEEE 754 fixes the host's root, rounded to the nearest double, and a root
// never lies halfway between two. So it is enough to know on which side of that the true root is.
inline Exact Root(Exact a) {
  const int odd = a.exponent & 1;
  const double scale = odd != 0 ? 0x1p63 : 0x1p62;
  const double square = static_cast<double>(static_cast<int64_t>(a.significand)) * scale;
  const auto nearest = static_cast<uint64_t>(static_cast<int64_t>(std::sqrt(square)));
  const Wide wanted = Wide{a.significand} << (Exact::kTopBit + odd);
  const Wide found = Wide{nearest} * nearest;
  return Normalized(false, (a.exponent - odd) / 2, nearest + (found < wanted) - (found > wanted));
}

struct Rounded {
  uint64_t magnitude;
  bool inexact;
};

// Rounds off the lowest `bits`, at least one, of a significand.
inline Rounded RoundOff(bool negative, uint64_t significand, int bits, Rounding rounding) {
  if (bits > 63) {
    significand = significand != 0;
    bits = 2;
  }
  const uint64_t half = uint64_t{1} << (bits - 1);
  const uint64_t mask = 2 * half - 1;
  uint64_t increment = 0;
  if (rounding == Rounding::kNearestEven) {
    increment = half - 1 + (significand >> bits & 1);
  } else if (rounding == Rounding::kNearestMaxMagnitude) {
    increment = half;
  } else if (rounding == (negative ? Rounding::kDown : Rounding::kUp)) {
    increment = mask;
  }
  return {(significand + increment) >> bits, (significand & mask) != 0};
}

// A value in one of the two binary formats.
template <typename Bits>
struct Packed {
  static constexpr int kFractionBits = sizeof(Bits) == 4 ? 23 : 52;
  static constexpr int kSpareBits = Exact::kTopBit - kFractionBits;
  static constexpr int kMinExponent = sizeof(Bits) == 4 ? -126 : -1022;
  static constexpr Bits kSign = Bits{1} << (8 * sizeof(Bits) - 1);
  static constexpr Bits kMinNormal = Bits{1} << kFractionBits;
  static constexpr Bits kInfinity = kSign - kMinNormal;
  static constexpr Bits kCanonicalNan = kInfinity | kMinNormal >> 1;

  static constexpr Bits Signed(bool negative, Bits magnitude) {
    return (negative ? kSign : 0) | magnitude;
  }

  static Bits Round(Exact a, Environment& env) {
    if (a.significand == 0) return Signed(a.negative, 0);
    const Rounded rounded = RoundOff(a.negative, a.significand, kSpareBits, env.rounding);
    if (a.exponent < kMinExponent) {
      const Rounded subnormal =
          RoundOff(a.negative, a.significand, kSpareBits + kMinExponent - a.exponent, env.rounding);
      // Tininess is judged after rounding as if the exponent had no lower bound.
      const int carry = static_cast<int>(rounded.magnitude >> (kFractionBits + 1));
      const bool tiny = a.exponent + carry < kMinExponent;
      if (subnormal.inexact) env.flags |= tiny ? kInexact | kUnderflow : kInexact;
      return Signed(a.negative, static_cast<Bits>(subnormal.magnitude));
    }
    // The leading one, and a carry out of it, add themselves to the exponent field.
    const uint64_t magnitude =
        (static_cast<uint64_t>(a.exponent - kMinExponent) << kFractionBits) + rounded.magnitude;
    if (magnitude >= kInfinity) {
      env.flags |= kOverflow | kInexact;
      const bool inward = env.rounding == Rounding::kTowardZero ||
                          env.rounding == (a.negative ? Rounding::kUp : Rounding::kDown);
      return Signed(a.negative, kInfinity - inward);
    }
    if (rounded.inexact) env.flags |= kInexact;
    return Signed(a.negative, static_cast<Bits>(magnitude));
  }

  bool negative() const { return (bits & kSign) != 0; }
  Bits magnitude() const { return bits & ~kSign; }
  bool zero() const { return magnitude() == 0; }
  bool infinite() const { return magnitude() == kInfinity; }
  bool nan() const { return magnitude() > kInfinity; }
  bool signaling() const { return nan() && magnitude() < kCanonicalNan; }

  // Only for a finite value.
  Exact exact() const {
    const int field = static_cast<int>(magnitude() >> kFractionBits);
    const uint64_t fraction = uint64_t{bits & (kMinNormal - 1)} << kSpareBits;
    if (field == 0) return Normalized(negative(), kMinExponent, fraction);
    return {negative(), field - 1 + kMinExponent, fraction | uint64_t{1} << Exact::kTopBit};
  }

  Bits bits;
};

}  // namespace coppice::riscv::fp
