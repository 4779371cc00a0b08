#pragma once

#include "machine/x86/cpu/x87/unit.h"

namespace coppice::x86::x87 {

// The unit as fnsave stores it. The last instruction's opcode and addresses are always zero.
struct Image {
  enum Field { kControl, kStatus, kTags, kFieldCount = 7 };

  static Image Of(const X87State& unit);
  void RestoreEnvironment(X87State& unit) const;
  void Restore(X87State& unit) const;

  uint32_t environment[kFieldCount] = {};
  std::byte stack[8][kFloat80Bytes] = {};
};
static_assert(sizeof(Image) == 108);

}  // namespace coppice::x86::x87
