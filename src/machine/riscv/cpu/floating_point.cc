// The F and D extensions: decoding, NaN boxing and flags. The arithmetic is in machine/float.

#include "machine/riscv/cpu/floating_point.h"

#include "machine/riscv/cpu/hart.h"
#include "machine/riscv/float/float.h"

namespace coppice::riscv {
namespace {

using namespace isa;

constexpr uint64_t kBox = 0xffffffff'00000000;
constexpr uint32_t kCanonicalSingleNan = 0x7fc00000;

// One instruction at one precision. Each step returns false, having changed nothing, if the
// encoding is reserved.
template <typename Bits>
class FloatInstruction {
 public:
  FloatInstruction(HartState& state, Word word) : state_(state), word_(word) {}

  bool MultiplyAdd() {
    if (!ChooseRounding()) return false;
    const Bits negate_product = word_.bits & 8 ? kSign : 0;
    const Bits negate_addend = word_.bits & 4 ? kSign : 0;
    return SetF(
        Float::MultiplyAdd(a() ^ negate_product, b(), Read(word_.rs3()) ^ negate_addend, env_));
  }

  bool Other() {
    switch (word_.funct5()) {
      case kFloatAdd: return ChooseRounding() && SetF(Float::Add(a(), b(), env_));
      case kFloatSubtract: return ChooseRounding() && SetF(Float::Subtract(a(), b(), env_));
      case kFloatMultiply: return ChooseRounding() && SetF(Float::Multiply(a(), b(), env_));
      case kFloatDivide: return ChooseRounding() && SetF(Float::Divide(a(), b(), env_));
      case kFloatInjectSign: return InjectSign();
      case kFloatMinimumOrMaximum: return MinimumOrMaximum();
      case kFloatChangePrecision: return ChooseRounding() && ChangePrecision();
      case kFloatSquareRoot:
        return word_.rs2() == 0 && ChooseRounding() && SetF(Float::SquareRoot(a(), env_));
      case kFloatCompare: return Compare();
      case kFloatToInteger: return ChooseRounding() && ToInteger();
      case kFloatFromInteger: return ChooseRounding() && FromInteger();
      case kFloatMoveToInteger: return word_.rs2() == 0 && MoveOrClassify();
      case kFloatMoveFromInteger:
        return word_.rs2() == 0 && word_.funct3() == 0 && SetF(state_.x[word_.rs1()]);
      default: return false;
    }
  }

 private:
  using Float = fp::Float<Bits>;
  static constexpr bool kSingle = sizeof(Bits) == 4;
  static constexpr Bits kSign = Bits{1} << (8 * sizeof(Bits) - 1);

  bool ChooseRounding() {
    const uint64_t mode = word_.funct3() == kDynamicRounding ? state_.frm : word_.funct3();
    env_.rounding = static_cast<fp::Rounding>(mode);
    return mode <= static_cast<uint64_t>(fp::Rounding::kNearestMaxMagnitude);
  }

  bool InjectSign() {
    switch (word_.funct3()) {
      case 0: return SetF((a() & ~kSign) | (b() & kSign));
      case 1: return SetF((a() & ~kSign) | (~b() & kSign));
      case 2: return SetF(a() ^ (b() & kSign));
      default: return false;
    }
  }

  bool MinimumOrMaximum() {
    switch (word_.funct3()) {
      case 0: return SetF(Float::Minimum(a(), b(), env_));
      case 1: return SetF(Float::Maximum(a(), b(), env_));
      default: return false;
    }
  }

  bool ChangePrecision() {
    if constexpr (kSingle) {
      return word_.rs2() == 1 && SetF(fp::DoubleToSingle(state_.f[word_.rs1()], env_));
    } else {
      return word_.rs2() == 0 && SetF(fp::SingleToDouble(Unbox(state_.f[word_.rs1()]), env_));
    }
  }

  bool Compare() {
    switch (word_.funct3()) {
      case 0: return SetX(Float::LessOrEqual(a(), b(), env_));
      case 1: return SetX(Float::Less(a(), b(), env_));
      case 2: return SetX(Float::Equal(a(), b(), env_));
      default: return false;
    }
  }

  bool ToInteger() {
    switch (word_.rs2()) {
      case 0: return SetX(Extend32(Float::ToInt32(a(), env_)));
      case 1: return SetX(Extend32(Float::ToUint32(a(), env_)));
      case 2: return SetX(Float::ToInt64(a(), env_));
      case 3: return SetX(Float::ToUint64(a(), env_));
      default: return false;
    }
  }

  bool FromInteger() {
    const uint64_t value = state_.x[word_.rs1()];
    switch (word_.rs2()) {
      case 0: return SetF(Float::FromInt64(Signed32(value), env_));
      case 1: return SetF(Float::FromUint64(Low32(value), env_));
      case 2: return SetF(Float::FromInt64(Signed(value), env_));
      case 3: return SetF(Float::FromUint64(value, env_));
      default: return false;
    }
  }

  bool MoveOrClassify() {
    const uint64_t raw = state_.f[word_.rs1()];
    switch (word_.funct3()) {
      case 0: return SetX(kSingle ? Extend32(raw) : raw);
      case 1: return SetX(Float::Classify(a()));
      default: return false;
    }
  }

  static uint32_t Unbox(uint64_t raw) { return raw >= kBox ? raw : kCanonicalSingleNan; }
  Bits Read(unsigned index) const { return kSingle ? Unbox(state_.f[index]) : state_.f[index]; }
  Bits a() const { return Read(word_.rs1()); }
  Bits b() const { return Read(word_.rs2()); }

  bool SetF(Bits value) {
    state_.f[word_.rd()] = kSingle ? kBox | value : value;
    return Finish();
  }
  bool SetX(uint64_t value) {
    if (word_.rd() != 0) state_.x[word_.rd()] = value;
    return Finish();
  }
  bool Finish() {
    state_.fflags = env_.flags;
    state_.sstatus |= kStatusFloatDirty;
    return true;
  }

  HartState& state_;
  const Word word_;
  fp::Environment env_ = {fp::Rounding::kNearestEven, static_cast<uint8_t>(state_.fflags)};
};

template <typename Step>
bool AtItsPrecision(HartState& state, Word word, Step step) {
  if (!(state.sstatus & kStatusFs)) return false;
  switch (word.funct7() & 3) {
    case 0: return step(FloatInstruction<uint32_t>(state, word));
    case 1: return step(FloatInstruction<uint64_t>(state, word));
    default: return false;
  }
}

}  // namespace

Flow Hart::ExecuteFloat(Word word) {
  const bool legal = AtItsPrecision(state_, word, [](auto it) { return it.Other(); });
  return legal ? Flow::kNext : ExecuteIllegal(word);
}

Flow Hart::ExecuteFloatMultiplyAdd(Word word) {
  const bool legal = AtItsPrecision(state_, word, [](auto it) { return it.MultiplyAdd(); });
  return legal ? Flow::kNext : ExecuteIllegal(word);
}

// These two report no instruction bits when illegal, since `word` may stand for a compressed one.

Flow Hart::ExecuteFloatLoad(Word word) {
  if (!(state_.sstatus & kStatusFs)) return ExecuteIllegal({0});
  const unsigned bytes = 1 << word.funct3();
  uint64_t value;
  const Flow flow = Load(state_.x[word.rs1()] + word.i(), bytes, value);
  if (flow == Flow::kDiverted) return flow;
  state_.f[word.rd()] = bytes == 4 ? kBox | value : value;
  state_.sstatus |= kStatusFloatDirty;
  return flow;
}

Flow Hart::ExecuteFloatStore(Word word) {
  if (!(state_.sstatus & kStatusFs)) return ExecuteIllegal({0});
  return Store(state_.x[word.rs1()] + word.s(), 1 << word.funct3(), state_.f[word.rs2()]);
}

}  // namespace coppice::riscv
