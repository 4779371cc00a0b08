#pragma once

#include <array>
#include <span>
#include <vector>

#include "machine/jit/region.h"
#include "machine/x86/cpu/instruction.h"

namespace coppice::x86::translator {

// An instruction, at its place on a page.
struct Placed : Instruction {
  enum class Kind : uint8_t {
    kPlain,
    kBranch,  // These four are near, and the translator has a way to run them.
    kJump,
    kCall,
    kReturn,
    kRepeated,   // A string instruction with rep, which can take any number of cycles.
    kElsewhere,  // It may go anywhere, and so may one whose end is not known.
  };

  Kind kind = Kind::kElsewhere;
  uint16_t offset = 0;
  uint16_t bytes = 0;
  // With the instructions after it in its block. Only a block's last can jump.
  uint16_t unfinished = 0;
  std::string_view overhang;  // The bytes that it was guessed to have on the next page.

  int64_t end() const { return offset + bytes; }
  bool is_direct() const { return operands[0].kind == Operand::Kind::kImmediate; }
  int64_t target() const { return static_cast<int64_t>(end() + immediate); }
  jit::Ways ways() const;
};

using Trace = std::vector<Placed>;

// What a jit::RegionFinder reads a page with.
class PageDecoder {
 public:
  using Instruction = Placed;

  PageDecoder(std::span<const std::byte, kPageBytes> code, std::string_view following)
      : code_(code), following_(following) {
    decoded_.reserve(256);
  }
  // The result lasts until the next call.
  const Placed& At(uint64_t offset);

 private:
  const std::span<const std::byte, kPageBytes> code_;
  const std::string_view following_;
  std::vector<Placed> decoded_;
  std::array<uint16_t, kPageBytes> numbers_ = {};  // In decoded_, from 1, by offset.
};

}  // namespace coppice::x86::translator
