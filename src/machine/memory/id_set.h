#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace coppice {

// A set of numbers below `kSize`, which can be listed in time that follows how many it holds.
template <unsigned kSize>
class IdSet {
 public:
  void Assign(unsigned id, bool member) {
    words_[id / 64] = (words_[id / 64] & ~Bit(id)) | (member ? Bit(id) : 0);
    if (member) used_words_[id / 64 / 64] |= Bit(id / 64);
  }

  bool empty() const {
    return std::ranges::all_of(words_, [](uint64_t word) { return word == 0; });
  }

  // `visit` may remove members.
  template <typename Visit>
  void ForEach(Visit visit) {
    for (unsigned group = 0; group < used_words_.size(); ++group) {
      for (uint64_t used = used_words_[group]; used != 0; used &= used - 1) {
        const unsigned word = group * 64 + std::countr_zero(used);
        for (uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) {
          visit(word * 64 + std::countr_zero(bits));
        }
        if (words_[word] == 0) used_words_[group] &= ~Bit(word);
      }
    }
  }

 private:
  static constexpr uint64_t Bit(unsigned index) { return uint64_t{1} << index % 64; }

  std::array<uint64_t, (kSize + 63) / 64> words_ = {};
  std::array<uint64_t, (kSize + 64 * 64 - 1) / (64 * 64)> used_words_ = {};
};

}  // namespace coppice
