#pragma once

#include <array>
#include <cstdint>

#include "machine/riscv/cpu/operations.h"

namespace coppice::riscv::isa {

enum class Op : uint8_t {
#define X(name, ...) k##name,
  COPPICE_OPERATIONS(X)
#undef X
      kIllegal,
  kUndecided,  // Only in tables: more of the word is needed.
};
inline constexpr int kOpCount = static_cast<int>(Op::kUndecided) + 1;

// A 32-bit instruction, and its fields.
struct Word {
  uint32_t bits;

  constexpr unsigned rd() const { return bits >> 7 & 31; }
  constexpr unsigned rs1() const { return bits >> 15 & 31; }
  constexpr unsigned rs2() const { return bits >> 20 & 31; }
  constexpr unsigned rs3() const { return bits >> 27; }
  constexpr unsigned funct3() const { return bits >> 12 & 7; }
  constexpr unsigned funct5() const { return bits >> 27; }
  constexpr unsigned funct7() const { return bits >> 25; }
  constexpr unsigned csr() const { return bits >> 20; }

  // The immediate of each format, sign-extended.
  constexpr int64_t i() const { return Signed32(bits) >> 20; }
  constexpr int64_t s() const { return (i() & ~31) | rd(); }
  constexpr int64_t b() const { return (s() & ~0x801) | (bits << 4 & 0x800); }
  constexpr int64_t u() const { return Signed32(bits & 0xfffff000); }
  constexpr int64_t j() const { return (i() & ~0xff801) | (bits & 0xff000) | (bits >> 9 & 0x800); }
};

constexpr bool IsCompressed(uint32_t bits) { return (bits & 3) != 3; }

// The instruction that a compressed one stands for. A reserved one comes back as it is, which no
// operation matches.
Word Expand(uint16_t compressed);

// Decodes by table. It keeps nothing about any guest, so there is nothing to invalidate.
class Decoder {
 public:
  static const Decoder& Get();

  Op Decode(Word word) const {
    const Op op = by_function_[FunctionOf(word.bits)];
    return op != Op::kUndecided ? op : Search(word);
  }

  // What an instruction's first 16 bits say: its Op, plus kOpCount if it is compressed.
  uint8_t first_look(uint16_t low) const { return first_look_[low]; }
  Word expanded(uint16_t compressed) const { return expanded_[compressed]; }

 private:
  Decoder();

  // Packs the bits under kFunct7, less the two that mark a word as uncompressed.
  static constexpr unsigned FunctionOf(uint32_t bits) {
    return (bits >> 2 & 0x1f) << 10 | (bits >> 5 & 0x380) | bits >> 25;
  }
  static Op Search(Word word);

  std::array<uint8_t, 1 << 16> first_look_;
  std::array<Word, 1 << 16> expanded_;
  std::array<Op, 1 << 15> by_function_;
};

}  // namespace coppice::riscv::isa
