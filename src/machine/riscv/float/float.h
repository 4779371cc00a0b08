#pragma once

// IEEE 754 arithmetic as RISC-V defines it, bit for bit the same on every host. Values are bit
// patterns; NaN boxing is the caller's concern. Every NaN result is the canonical one.

#include <cstdint>

namespace coppice::riscv::fp {

// Numbered as in the frm register.
enum class Rounding : uint8_t { kNearestEven, kTowardZero, kDown, kUp, kNearestMaxMagnitude };

// The bits of the fflags register.
enum Flag : uint8_t {
  kInexact = 1,
  kUnderflow = 2,
  kOverflow = 4,
  kDivideByZero = 8,
  kInvalid = 16,
};

struct Environment {
  Rounding rounding;
  uint8_t flags;  // Operations add to these, and never clear one.
};

// `Bits` is uint32_t for single precision and uint64_t for double.
template <typename Bits>
struct Float {
  static Bits Add(Bits a, Bits b, Environment& env);
  static Bits Subtract(Bits a, Bits b, Environment& env);
  static Bits Multiply(Bits a, Bits b, Environment& env);
  static Bits Divide(Bits a, Bits b, Environment& env);
  static Bits SquareRoot(Bits a, Environment& env);
  static Bits MultiplyAdd(Bits a, Bits b, Bits c, Environment& env);  // a * b + c, rounded once.
  static Bits Minimum(Bits a, Bits b, Environment& env);
  static Bits Maximum(Bits a, Bits b, Environment& env);

  static bool Equal(Bits a, Bits b, Environment& env);
  static bool Less(Bits a, Bits b, Environment& env);
  static bool LessOrEqual(Bits a, Bits b, Environment& env);
  static uint32_t Classify(Bits a);  // As fclass.

  // These saturate, as fcvt does.
  static int32_t ToInt32(Bits a, Environment& env);
  static uint32_t ToUint32(Bits a, Environment& env);
  static int64_t ToInt64(Bits a, Environment& env);
  static uint64_t ToUint64(Bits a, Environment& env);
  static Bits FromInt64(int64_t value, Environment& env);
  static Bits FromUint64(uint64_t value, Environment& env);
};

uint64_t SingleToDouble(uint32_t a, Environment& env);
uint32_t DoubleToSingle(uint64_t a, Environment& env);

}  // namespace coppice::riscv::fp
