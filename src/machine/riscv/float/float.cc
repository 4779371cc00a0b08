#include "machine/riscv/float/float.h"

#include <bit>
#include <cmath>
#include <limits>
#include <type_traits>

#include "machine/riscv/float/exact.h"

namespace coppice::riscv::fp {
namespace {

template <typename Bits>
using Native = std::conditional_t<sizeof(Bits) == 4, float, double>;
static_assert(std::numeric_limits<float>::is_iec559 && std::numeric_limits<double>::is_iec559);

template <typename Bits>
Native<Bits> ToNative(Bits a) {
  return std::bit_cast<Native<Bits>>(a);
}

// Whether `result`, which the host rounded to nearest, is the whole answer. IEEE 754 fixes its
// value on every host, and a result well inside the normal range can raise only the inexact flag.
// Programs hardly ever clear that one, so this is nearly always true.
template <typename Bits>
bool Settles(Bits result, const Environment& env) {
  using P = Packed<Bits>;
  const Bits magnitude = P{result}.magnitude();
  return env.rounding == Rounding::kNearestEven && (env.flags & kInexact) != 0 &&
         magnitude > P::kMinNormal && magnitude < P::kInfinity;
}

// Whether the host's unit is worth asking. Some take a hundred cycles over a subnormal operand.
template <typename... Bits>
bool MaySettle(const Environment& env, Bits... operands) {
  return env.rounding == Rounding::kNearestEven &&
         ((Packed<Bits>{operands}.magnitude() >= Packed<Bits>::kMinNormal) && ...);
}

template <typename Bits>
Bits Nan(bool invalid, Environment& env) {
  if (invalid) env.flags |= kInvalid;
  return Packed<Bits>::kCanonicalNan;
}

// The cases that Settles leaves are out of line, so that the common one needs no stack frame.

template <typename Bits, typename P = Packed<Bits>>
[[gnu::noinline, gnu::flatten]] Bits SoftAdd(P a, P b, Environment& env) {
  if (a.nan() || b.nan()) return Nan<Bits>(a.signaling() || b.signaling(), env);
  if (a.infinite() && b.infinite() && a.bits != b.bits) return Nan<Bits>(true, env);
  if (a.infinite()) return a.bits;
  if (b.infinite()) return b.bits;
  return P::Round(Sum(a.exact(), b.exact(), env.rounding), env);
}

template <typename Bits, typename P = Packed<Bits>>
[[gnu::noinline, gnu::flatten]] Bits SoftMultiply(P a, P b, Environment& env) {
  if (a.nan() || b.nan()) return Nan<Bits>(a.signaling() || b.signaling(), env);
  if (a.infinite() || b.infinite()) {
    if (a.zero() || b.zero()) return Nan<Bits>(true, env);
    return P::Signed(a.negative() != b.negative(), P::kInfinity);
  }
  return P::Round(Product(a.exact(), b.exact()), env);
}

template <typename Bits, typename P = Packed<Bits>>
[[gnu::noinline, gnu::flatten]] Bits SoftDivide(P a, P b, Environment& env) {
  if (a.nan() || b.nan()) return Nan<Bits>(a.signaling() || b.signaling(), env);
  if ((a.infinite() && b.infinite()) || (a.zero() && b.zero())) return Nan<Bits>(true, env);
  const bool negative = a.negative() != b.negative();
  if (a.infinite()) return P::Signed(negative, P::kInfinity);
  if (a.zero() || b.infinite()) return P::Signed(negative, 0);
  if (b.zero()) {
    env.flags |= kDivideByZero;
    return P::Signed(negative, P::kInfinity);
  }
  return P::Round(Quotient(a.exact(), b.exact()), env);
}

template <typename Bits, typename P = Packed<Bits>>
[[gnu::noinline, gnu::flatten]] Bits SoftSquareRoot(P a, Environment& env) {
  if (a.nan()) return Nan<Bits>(a.signaling(), env);
  if (a.zero() || a.bits == P::kInfinity) return a.bits;
  if (a.negative()) return Nan<Bits>(true, env);
  return P::Round(Root(a.exact()), env);
}

template <typename Bits, typename P = Packed<Bits>>
[[gnu::noinline, gnu::flatten]] Bits SoftMultiplyAdd(P a, P b, P c, Environment& env) {
  // RISC-V makes this invalid even when the addend is a quiet NaN.
  if ((a.infinite() && b.zero()) || (a.zero() && b.infinite())) return Nan<Bits>(true, env);
  if (a.nan() || b.nan() || c.nan()) {
    return Nan<Bits>(a.signaling() || b.signaling() || c.signaling(), env);
  }
  if (a.infinite() || b.infinite()) {
    return SoftAdd<Bits>(P{P::Signed(a.negative() != b.negative(), P::kInfinity)}, c, env);
  }
  if (c.infinite()) return c.bits;
  return P::Round(ProductPlus(a.exact(), b.exact(), c.exact(), env.rounding), env);
}

// The order of two values that are not NaNs, with -0 below +0.
template <typename P>
bool Precedes(P a, P b) {
  if (a.negative() != b.negative()) return a.negative();
  return a.negative() ? a.bits > b.bits : a.bits < b.bits;
}

template <typename Bits, typename P = Packed<Bits>>
Bits Extreme(P a, P b, bool greatest, Environment& env) {
  if (a.signaling() || b.signaling()) env.flags |= kInvalid;
  if (a.nan()) return b.nan() ? P::kCanonicalNan : b.bits;
  if (b.nan()) return a.bits;
  return Precedes(a, b) == greatest ? b.bits : a.bits;
}

template <typename P>
bool Unordered(P a, P b, Environment& env) {
  if (!a.nan() && !b.nan()) return false;
  env.flags |= kInvalid;
  return true;
}

template <typename Integer, typename P>
Integer ToInteger(P a, Environment& env) {
  using Limits = std::numeric_limits<Integer>;
  const bool negative = a.negative() && !a.nan();
  const Exact exact = a.exact();
  // Infinities and NaNs fail this test too.
  if (exact.exponent < 64) {
    const int fraction_bits = Exact::kTopBit - exact.exponent;
    const Rounded rounded = fraction_bits > 0
                                ? RoundOff(negative, exact.significand, fraction_bits, env.rounding)
                                : Rounded{exact.significand << -fraction_bits, false};
    const auto magnitude = static_cast<__int128>(rounded.magnitude);
    const __int128 value = negative ? -magnitude : magnitude;
    if (value >= Limits::min() && value <= Limits::max()) {
      if (rounded.inexact) env.flags |= kInexact;
      return static_cast<Integer>(value);
    }
  }
  env.flags |= kInvalid;
  return negative ? Limits::min() : Limits::max();
}

template <typename Bits>
Bits FromInteger(bool negative, uint64_t magnitude, Environment& env) {
  using P = Packed<Bits>;
  if (magnitude <= P::kMinNormal) {  // It fits in the significand.
    const auto native = static_cast<Native<Bits>>(static_cast<int64_t>(magnitude));
    return P::Signed(negative, std::bit_cast<Bits>(native));
  }
  return P::Round(Normalized(negative, Exact::kTopBit, magnitude), env);
}

template <typename To, typename From>
To Convert(Packed<From> a, Environment& env) {
  if (a.nan()) return Nan<To>(a.signaling(), env);
  if (a.infinite()) return Packed<To>::Signed(a.negative(), Packed<To>::kInfinity);
  const auto result = std::bit_cast<To>(static_cast<Native<To>>(ToNative(a.bits)));
  return Settles(result, env) ? result : Packed<To>::Round(a.exact(), env);
}

}  // namespace

template <typename Bits>
Bits Float<Bits>::Add(Bits a, Bits b, Environment& env) {
  const auto result = std::bit_cast<Bits>(ToNative(a) + ToNative(b));
  return Settles(result, env) ? result : SoftAdd<Bits>({a}, {b}, env);
}

template <typename Bits>
Bits Float<Bits>::Subtract(Bits a, Bits b, Environment& env) {
  return Add(a, b ^ Packed<Bits>::kSign, env);
}

template <typename Bits>
Bits Float<Bits>::Multiply(Bits a, Bits b, Environment& env) {
  if (!MaySettle(env, a, b)) return SoftMultiply<Bits>({a}, {b}, env);
  const auto result = std::bit_cast<Bits>(ToNative(a) * ToNative(b));
  return Settles(result, env) ? result : SoftMultiply<Bits>({a}, {b}, env);
}

template <typename Bits>
Bits Float<Bits>::Divide(Bits a, Bits b, Environment& env) {
  if (!MaySettle(env, a, b)) return SoftDivide<Bits>({a}, {b}, env);
  const auto result = std::bit_cast<Bits>(ToNative(a) / ToNative(b));
  return Settles(result, env) ? result : SoftDivide<Bits>({a}, {b}, env);
}

template <typename Bits>
Bits Float<Bits>::SquareRoot(Bits a, Environment& env) {
  if (!MaySettle(env, a)) return SoftSquareRoot<Bits>({a}, env);
  const auto result = std::bit_cast<Bits>(std::sqrt(ToNative(a)));
  return Settles(result, env) ? result : SoftSquareRoot<Bits>({a}, env);
}

template <typename Bits>
Bits Float<Bits>::MultiplyAdd(Bits a, Bits b, Bits c, Environment& env) {
  if (!MaySettle(env, a, b)) return SoftMultiplyAdd<Bits>({a}, {b}, {c}, env);
  const auto result = std::bit_cast<Bits>(std::fma(ToNative(a), ToNative(b), ToNative(c)));
  return Settles(result, env) ? result : SoftMultiplyAdd<Bits>({a}, {b}, {c}, env);
}

template <typename Bits>
Bits Float<Bits>::Minimum(Bits a, Bits b, Environment& env) {
  return Extreme<Bits>({a}, {b}, /*greatest=*/false, env);
}

template <typename Bits>
Bits Float<Bits>::Maximum(Bits a, Bits b, Environment& env) {
  return Extreme<Bits>({a}, {b}, /*greatest=*/true, env);
}

template <typename Bits>
bool Float<Bits>::Equal(Bits a, Bits b, Environment& env) {
  if (Packed<Bits>{a}.signaling() || Packed<Bits>{b}.signaling()) env.flags |= kInvalid;
  return ToNative(a) == ToNative(b);
}

template <typename Bits>
bool Float<Bits>::Less(Bits a, Bits b, Environment& env) {
  return !Unordered<Packed<Bits>>({a}, {b}, env) && ToNative(a) < ToNative(b);
}

template <typename Bits>
bool Float<Bits>::LessOrEqual(Bits a, Bits b, Environment& env) {
  return !Unordered<Packed<Bits>>({a}, {b}, env) && ToNative(a) <= ToNative(b);
}

template <typename Bits>
uint32_t Float<Bits>::Classify(Bits a) {
  const Packed<Bits> p{a};
  if (p.nan()) return p.signaling() ? 1 << 8 : 1 << 9;
  // The classes run from -infinity to +infinity, so they mirror each other about the zeros.
  const int distance = p.zero() ? 0 : p.magnitude() < p.kMinNormal ? 1 : !p.infinite() ? 2 : 3;
  return 1 << (p.negative() ? 3 - distance : 4 + distance);
}

template <typename Bits>
int32_t Float<Bits>::ToInt32(Bits a, Environment& env) {
  return ToInteger<int32_t>(Packed<Bits>{a}, env);
}

template <typename Bits>
uint32_t Float<Bits>::ToUint32(Bits a, Environment& env) {
  return ToInteger<uint32_t>(Packed<Bits>{a}, env);
}

template <typename Bits>
int64_t Float<Bits>::ToInt64(Bits a, Environment& env) {
  return ToInteger<int64_t>(Packed<Bits>{a}, env);
}

template <typename Bits>
uint64_t Float<Bits>::ToUint64(Bits a, Environment& env) {
  return ToInteger<uint64_t>(Packed<Bits>{a}, env);
}

template <typename Bits>
Bits Float<Bits>::FromInt64(int64_t value, Environment& env) {
  const auto bits = static_cast<uint64_t>(value);
  return FromInteger<Bits>(value < 0, value < 0 ? -bits : bits, env);
}

template <typename Bits>
Bits Float<Bits>::FromUint64(uint64_t value, Environment& env) {
  return FromInteger<Bits>(false, value, env);
}

template struct Float<uint32_t>;
template struct Float<uint64_t>;

uint64_t SingleToDouble(uint32_t a, Environment& env) {
  return Convert<uint64_t, uint32_t>({a}, env);
}

uint32_t DoubleToSingle(uint64_t a, Environment& env) {
  return Convert<uint32_t, uint64_t>({a}, env);
}

}  // namespace coppice::riscv::fp
