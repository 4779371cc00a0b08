#pragma once

#include <optional>
#include <span>
#include <vector>

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

// An instruction, with how its bytes divide. Its head is all before its displacement and immediate.
struct Dissection {
  Instruction instruction;
  uint8_t head_bytes = 0;  // Zero if the head does not decide all but those two numbers.
  uint8_t displacement_bytes = 0;
  uint8_t immediate_bytes = 0;
  bool immediate_is_signed = false;
  bool is_chosen_by_immediate = false;  // As a vector instruction's lane can be.
};

// Decoded instructions, by their heads. Programs use a few thousand heads over and over, and Zydis
// takes several times as long as a look here.
class FormCache {
 public:
  static FormCache& ForThisThread();

  bool Find(std::span<const std::byte> code, Instruction& in) const;
  void Add(std::span<const std::byte> code, const Dissection& dissection);

 private:
  static constexpr unsigned kIndexBits = 13;

  struct Entry {
    uint64_t key = 0;
    Dissection dissection;
  };

  // Zero for code that is not cached.
  static uint64_t KeyOf(std::span<const std::byte> code);
  static size_t IndexOf(uint64_t key) { return key * 0x9e3779b97f4a7c15 >> (64 - kIndexBits); }

  std::vector<Entry> entries_{size_t{1} << kIndexBits};
};

}  // namespace coppice::x86
