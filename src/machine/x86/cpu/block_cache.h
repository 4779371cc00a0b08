#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstring>
#include <span>
#include <vector>

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

// Decoded runs of consecutive instructions. Each is compared with the code's bytes before every
// use, so nothing is ever invalidated, and all the machines that a thread runs share one cache.
class BlockCache {
 public:
  static BlockCache& ForThisThread();

  // The instructions that `code` begins with; none if the first does not end within it. They last
  // until the next call. `place` only chooses where they are kept, and `wanted` how many are
  // decoded if they are not there.
  std::span<const Instruction> Find(std::span<const std::byte> code, uint64_t place,
                                    size_t wanted) {
    Block& block = blocks_[place * 0x9e3779b97f4a7c15 >> (64 - kIndexBits)];
    if (block.count == 0 || !block.Matches(code)) [[unlikely]]
      Fill(block, code, place, wanted);
    return {block.first, block.count};
  }

 private:
  static constexpr unsigned kIndexBits = 12;
  static constexpr size_t kMaxInstructions = 1 << 14;
  static constexpr size_t kMaxBlockInstructions = 16;
  static constexpr size_t kMaxBlockBytes = 48;

  struct alignas(64) Block {
    bool Matches(std::span<const std::byte> other) const {
      if (other.size() < kMaxBlockBytes) [[unlikely]]
        return bytes <= other.size() && std::memcmp(code, other.data(), bytes) == 0;
      const auto equal = [&](unsigned offset) {
        const __m128i a = _mm_load_si128(reinterpret_cast<const __m128i*>(code + offset));
        const __m128i b = _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(&other[offset]));
        return uint64_t(_mm_movemask_epi8(_mm_cmpeq_epi8(a, b))) << offset;
      };
      return unsigned(std::countr_one(equal(0) | equal(16) | equal(32))) >= bytes;
    }

    std::byte code[kMaxBlockBytes] = {};
    const Instruction* first = nullptr;
    uint32_t place = 0;  // Its low bits.
    uint16_t count = 0;
    uint16_t bytes = 0;
  };

  BlockCache() { instructions_.reserve(kMaxInstructions); }
  void Fill(Block& block, std::span<const std::byte> code, uint32_t place, size_t wanted);

  std::vector<Block> blocks_{size_t{1} << kIndexBits};
  std::vector<Instruction> instructions_;  // When it is full, everything is dropped.
};

}  // namespace coppice::x86
