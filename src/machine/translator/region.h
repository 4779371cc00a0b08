#pragma once

#include <span>
#include <vector>

#include "machine/cpu/decode.h"
#include "machine/translator/code_page.h"

namespace coppice::translator {

struct Instruction {
  isa::Op op;  // kUndecided if its second half is on the next page.
  isa::Word word;
  uint16_t offset;  // On the page.
  uint16_t bytes;

  uint64_t end() const { return offset + bytes; }
};

// Instructions that are entered only at the first, and that leave only at the last or by a step.
using Block = std::vector<Instruction>;
inline constexpr size_t kMaxBlockInstructions = 60;

constexpr bool IsBranch(isa::Op op) { return op >= isa::Op::kBeq && op <= isa::Op::kBgeu; }

// Whether a jump is a call or a return, by the conventions of the link register.
constexpr bool IsLink(unsigned index) { return index == 1 || index == 5; }

// The blocks, in order of address, that can be reached from `start` without leaving the page,
// making a call, or meeting code that is already translated: about one function. Unless
// `follow_cold`, a branch is followed only if the interpreter has been seen to go to its target.
std::vector<Block> FindRegion(std::span<const std::byte, kPageBytes> code, CodePage& page,
                              uint64_t start, bool follow_cold);

}  // namespace coppice::translator
