#pragma once

// Finite numbers of any precision, and how they are rounded into a format. Integers only.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "machine/float/float.h"

namespace coppice::fp {

using Wide = unsigned __int128;

// The value significand * 2^exponent, where the significand is below 2^127. An operation that has
// to drop bits sets the lowest one that it keeps, far below where any format rounds.
struct Exact {
  bool negative;
  int exponent;
  Wide significand;

  int width() const {
    const auto high = static_cast<uint64_t>(significand >> 64);
    return high != 0 ? 64 + std::bit_width(high)
                     : std::bit_width(static_cast<uint64_t>(significand));
  }

  Exact WidenedTo(int bits) const {
    const int shift = bits - width();
    return {negative, exponent - shift, significand << shift};
  }
};

inline Exact Product(Exact a, Exact b) {
  return {a.negative != b.negative, a.exponent + b.exponent, a.significand * b.significand};
}

// The rounding mode decides only the sign of a zero.
inline Exact Sum(Exact a, Exact b, Rounding rounding) {
  const bool cancels = a.negative != b.negative;
  if (a.significand == 0) std::swap(a, b);
  if (b.significand != 0) {
    // This leaves 20 spare bits below even a product, so bits are dropped only when `b` is too
    // small to cancel more than one of `a`'s.
    a = a.WidenedTo(126);
    b = b.WidenedTo(126);
    if (std::pair(a.exponent, a.significand) < std::pair(b.exponent, b.significand)) {
      std::swap(a, b);
    }
    const int shift = std::min(a.exponent - b.exponent, 127);
    Wide aligned = b.significand >> shift;
    aligned |= aligned << shift != b.significand;
    a.significand = cancels ? a.significand - aligned : a.significand + aligned;
  }
  if (a.significand == 0 && cancels) a.negative = rounding == Rounding::kDown;
  return a;
}

// Neither may be zero.
inline Exact Quotient(Exact a, Exact b) {
  a = a.WidenedTo(127);
  const Wide quotient = a.significand / b.significand;
  const bool dropped = quotient * b.significand != a.significand;
  return {a.negative != b.negative, a.exponent - b.exponent, quotient | dropped};
}

// `a` must be above zero.
inline Exact Root(Exact a) {
  a = a.WidenedTo(125);
  if (a.exponent % 2 != 0) a = a.WidenedTo(126);
  uint64_t root = 0;
  for (uint64_t bit = uint64_t{1} << 62; bit != 0; bit >>= 1) {
    if (Wide{root | bit} * (root | bit) <= a.significand) root |= bit;
  }
  const bool dropped = Wide{root} * root != a.significand;
  return {false, a.exponent / 2, root | dropped};
}

struct Rounded {
  Wide magnitude;
  bool inexact;
};

// How many times 2^unit goes into the size of `a`. The answer must fit.
inline Rounded RoundToUnit(Exact a, int unit, Rounding rounding) {
  int shift = unit - a.exponent;
  if (shift <= 0) return {a.significand << -shift, false};
  if (shift > 127) {
    a.significand = a.significand != 0;
    shift = 2;
  }
  const Wide kept = a.significand >> shift;
  const Wide rest = a.significand - (kept << shift);
  const Wide half = Wide{1} << (shift - 1);
  if (rest == 0) return {kept, false};
  bool away = false;
  switch (rounding) {
    case Rounding::kNearestEven: away = rest + (kept & 1) > half; break;
    case Rounding::kTowardZero: break;
    case Rounding::kDown: away = a.negative; break;
    case Rounding::kUp: away = !a.negative; break;
    case Rounding::kNearestMaxMagnitude: away = rest >= half; break;
  }
  return {kept + away, true};
}

// A value in one of the two binary formats.
template <typename Bits>
struct Packed {
  static constexpr int kFractionBits = sizeof(Bits) == 4 ? 23 : 52;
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
    const int top = a.exponent + a.width() - 1;
    const int scale = std::max(top, kMinExponent);
    const Rounded rounded = RoundToUnit(a, scale - kFractionBits, env.rounding);
    // The leading one, and a carry out of it, add themselves to the exponent field.
    const Wide magnitude =
        (static_cast<Wide>(scale - kMinExponent) << kFractionBits) + rounded.magnitude;
    if (magnitude >= kInfinity) {
      env.flags |= kOverflow | kInexact;
      const bool inward = env.rounding == Rounding::kTowardZero ||
                          env.rounding == (a.negative ? Rounding::kUp : Rounding::kDown);
      return Signed(a.negative, kInfinity - inward);
    }
    if (rounded.inexact) {
      env.flags |= kInexact;
      if (top < kMinExponent) {
        // Tininess is judged after rounding as if the exponent had no lower bound.
        const Wide unbounded = RoundToUnit(a, top - kFractionBits, env.rounding).magnitude;
        const int carry = static_cast<int>(unbounded >> (kFractionBits + 1));
        if (top + carry < kMinExponent) env.flags |= kUnderflow;
      }
    }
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
    const Bits fraction = bits & (kMinNormal - 1);
    return {negative(), std::max(field, 1) - 1 + kMinExponent - kFractionBits,
            field == 0 ? fraction : fraction | kMinNormal};
  }

  Bits bits;
};

}  // namespace coppice::fp
