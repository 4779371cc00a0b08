#pragma once

#include <optional>
#include <span>

#include "machine/x86/translator/region.h"

namespace coppice::x86::translator {

// How to compute an instruction's flags again, from the registers as it left them. Flags that only
// a failed guard could show then need no saving: the guard's cold code computes them.
struct FlagRecipe {
  enum class Kind : uint8_t { kSum, kDifference, kComparison, kTest };

  static std::optional<FlagRecipe> Of(const Instruction& in);

  // Whether it still holds after `in`, which also has no use for the flags unless it is a branch.
  bool Outlasts(const Placed& in) const;
  // Whether these instructions come to one that sets every flag, while it holds and none is read.
  bool LastsUntilDead(std::span<const Placed> instructions) const;

  bool operator==(const FlagRecipe&) const = default;

  Kind kind;
  Operand first;   // A general register other than rsp.
  Operand second;  // Another, or else the immediate.
  int32_t immediate;
};

}  // namespace coppice::x86::translator
