#pragma once

namespace coppice::riscv::isa {

// The F and D extensions' values of funct5.
enum : unsigned {
  kFloatAdd = 0x00,
  kFloatSubtract = 0x01,
  kFloatMultiply = 0x02,
  kFloatDivide = 0x03,
  kFloatInjectSign = 0x04,
  kFloatMinimumOrMaximum = 0x05,
  kFloatChangePrecision = 0x08,
  kFloatSquareRoot = 0x0b,
  kFloatCompare = 0x14,
  kFloatToInteger = 0x18,
  kFloatFromInteger = 0x1a,
  kFloatMoveToInteger = 0x1c,  // Or classify.
  kFloatMoveFromInteger = 0x1e,
};

// In place of a rounding mode: use the one in frm.
inline constexpr unsigned kDynamicRounding = 7;

}  // namespace coppice::riscv::isa
