#include "machine/riscv/cpu/decode.h"

namespace coppice::riscv::isa {
namespace {

struct Pattern {
  uint32_t mask;
  uint32_t match;
  Op op;
};

constexpr Pattern kPatterns[] = {
#define X(name, mask, match, ...) {mask, match, Op::k##name},
    COPPICE_OPERATIONS(X)
#undef X
};
static_assert(2 * kOpCount <= 256);

// The operation of every word that agrees with `bits` under `known`, if they all have the same.
Op Decide(uint32_t bits, uint32_t known) {
  for (const Pattern& pattern : kPatterns) {
    if (((bits ^ pattern.match) & pattern.mask & known) != 0) continue;
    return (pattern.mask & ~known) == 0 ? pattern.op : Op::kUndecided;
  }
  return Op::kIllegal;
}

}  // namespace

const Decoder& Decoder::Get() {
  static const Decoder decoder;
  return decoder;
}

Op Decoder::Search(Word word) { return Decide(word.bits, ~0u); }

Decoder::Decoder() {
  for (uint32_t n = 0; n < by_function_.size(); ++n) {
    const uint32_t bits = 3 | (n & 0x1f) << 2 | (n >> 5 & 7) << 12 | (n >> 8) << 25;
    by_function_[FunctionOf(bits)] = Decide(bits, kFunct7);
  }
  for (uint32_t low = 0; low < first_look_.size(); ++low) {
    if (!IsCompressed(low)) {
      first_look_[low] = static_cast<uint8_t>(Decide(low, kFunct3));
      continue;
    }
    const Word word = expanded_[low] = Expand(low);
    const Op op = IsCompressed(word.bits) ? Op::kIllegal : Decode(word);
    first_look_[low] = static_cast<uint8_t>(op) + kOpCount;
  }
}

}  // namespace coppice::riscv::isa
