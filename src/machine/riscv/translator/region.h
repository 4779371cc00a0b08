#pragma once

#include <span>
#include <vector>

#include "machine/jit/region.h"
#include "machine/riscv/cpu/decode.h"

namespace coppice::riscv::translator {

struct Instruction {
  isa::Op op;  // kUndecided if its second half is on the next page.
  isa::Word word;
  uint16_t offset;  // On the page.
  uint16_t bytes;
  // With the instructions after it in its block. Only a block's last can jump.
  uint16_t unfinished = 0;

  uint64_t end() const { return offset + bytes; }
  jit::Ways ways() const;
};

using Trace = std::vector<Instruction>;

constexpr bool IsBranch(isa::Op op) { return op >= isa::Op::kBeq && op <= isa::Op::kBgeu; }
constexpr bool IsJump(isa::Op op) { return op == isa::Op::kJal || op == isa::Op::kJalr; }

// Whether a jump is a call or a return, by the conventions of the link register.
constexpr bool IsLink(unsigned index) { return index == 1 || index == 5; }

// What a jit::RegionFinder reads a page with.
class PageDecoder {
 public:
  using Instruction = translator::Instruction;

  PageDecoder(std::span<const std::byte, kPageBytes> code, std::string_view /*following*/)
      : code_(code) {}
  Instruction At(uint64_t offset) const;

 private:
  const std::span<const std::byte, kPageBytes> code_;
};

}  // namespace coppice::riscv::translator
