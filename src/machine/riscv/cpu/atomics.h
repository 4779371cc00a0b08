#pragma once

#include "machine/riscv/cpu/decode.h"

namespace coppice::riscv::isa {

// The A extension's values of funct5.
enum : unsigned {
  kAmoAdd = 0,
  kAmoSwap = 1,
  kLoadReserved = 2,
  kStoreConditional = 3,
  kAmoXor = 4,
  kAmoOr = 8,
  kAmoAnd = 12,
  kAmoMin = 16,
  kAmoMax = 20,
  kAmoMinu = 24,
  kAmoMaxu = 28,
};

constexpr bool IsLegalAtomic(Word word) {
  if (word.funct5() == kLoadReserved) return word.rs2() == 0;
  return word.funct5() <= kStoreConditional || word.funct5() % 4 == 0;
}

}  // namespace coppice::riscv::isa
