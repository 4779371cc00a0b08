#include "machine/tests/float_operands.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace coppice {
namespace {

template <typename Real, typename Bits>
class OperandDice {
 public:
  explicit OperandDice(Dice& dice) : dice_(dice) {}

  std::array<Real, 3> Draw() {
    const Real a = Any();
    Real b = Any();
    switch (dice_.Below(8)) {
      case 0: b = Nudge(dice_.OneIn(2) ? a : -a); break;
      case 1: b = Overlapping(a); break;
      case 2: b = Nudge(Boundary() / a); break;
      case 3: b = Nudge(a / Boundary()); break;
      case 4:
        if (dice_.OneIn(4)) return {Nudge(a * a), a, b};
        break;
    }
    const Real product = a * b;
    const Real c = dice_.Pick({Any(), Nudge(-product), Nudge(product), Overlapping(product)});
    return {a, b, c};
  }

 private:
  using Limits = std::numeric_limits<Real>;
  static constexpr int kFractionBits = Limits::digits - 1;
  static constexpr int kBias = Limits::max_exponent - 1;
  static constexpr int kMaxField = 2 * kBias + 1;

  Real WithExponentField(int64_t field) {
    const Bits fraction = dice_.Edgy() >> dice_.Pick({0, 0, 64 - kFractionBits});
    const Bits sign_and_field =
        dice_.Below(2) * (kMaxField + 1) + std::clamp<int64_t>(field, 0, kMaxField);
    return std::bit_cast<Real>(
        Bits(sign_and_field << kFractionBits | (fraction & ((Bits{1} << kFractionBits) - 1))));
  }

  Real Any() {
    switch (dice_.Below(8)) {
      case 0:
        return Signed(dice_.Pick<Real>({0, 0, 1, 0.5, Limits::infinity(), Limits::infinity(),
                                        Limits::quiet_NaN(), Limits::signaling_NaN()}));
      case 1: return Nudge(Boundary());
      case 2: return WithExponentField(dice_.Pick({0, kMaxField}) + dice_.Between(-3, 3));
      case 3: return WithExponentField(dice_.Between(0, kMaxField));
      case 4:  // Around the range of the integers.
        return WithExponentField(kBias + dice_.Between(-3, 66));
      case 5:  // Around the ends of single precision.
        return WithExponentField(kBias + dice_.Pick({-149, -126, 127}) + dice_.Between(-3, 3));
      default: return WithExponentField(kBias + dice_.Between(-4, 4));
    }
  }

  Real Boundary() {
    using Single = std::numeric_limits<float>;
    return Signed(dice_.Pick<Real>({Limits::min(), Limits::min(), Limits::denorm_min(),
                                    Limits::max(), Single::min(), Single::max(), 1, 0x1p31, 0x1p32,
                                    0x1p31 - 0.5, 0x1p31 + 0.5, 0x1p32 - 0.5, 0x1p63, 0x1p64}));
  }

  // A number whose bits overlap those of `a`, or just fail to.
  Real Overlapping(Real a) {
    const int64_t field = std::bit_cast<Bits>(a) >> kFractionBits & kMaxField;
    const int reach = dice_.Pick({2, Limits::digits + 2, 2 * Limits::digits + 3});
    return WithExponentField(field + dice_.Between(-reach, reach));
  }

  Real Nudge(Real a) {
    return std::bit_cast<Real>(Bits(std::bit_cast<Bits>(a) + dice_.Between(-2, 2)));
  }
  Real Signed(Real a) { return dice_.OneIn(2) ? a : -a; }

  Dice& dice_;
};

}  // namespace

std::array<uint64_t, 3> SingleOperands(Dice& dice) {
  std::array<uint64_t, 3> registers;
  std::ranges::transform(OperandDice<float, uint32_t>(dice).Draw(), registers.begin(),
                         [&](float a) {
                           const uint64_t box = dice.OneIn(50) ? dice.Edgy() : ~uint64_t{0};
                           return box << 32 | std::bit_cast<uint32_t>(a);
                         });
  return registers;
}

std::array<uint64_t, 3> DoubleOperands(Dice& dice) {
  return std::bit_cast<std::array<uint64_t, 3>>(OperandDice<double, uint64_t>(dice).Draw());
}

}  // namespace coppice
