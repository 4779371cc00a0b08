#include "machine/riscv/translator/region.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <cstring>
#include <optional>

namespace coppice::riscv::translator {
namespace {

using isa::Op;

// A page holds no more, unless its jumps lead into the middle of instructions.
constexpr size_t kMaxRegionInstructions = kPageBytes / 2;

Instruction DecodeAt(std::span<const std::byte, kPageBytes> code, uint64_t offset) {
  const isa::Decoder& decoder = isa::Decoder::Get();
  isa::Word word = {0};
  std::memcpy(&word.bits, &code[offset], std::min<uint64_t>(4, kPageBytes - offset));
  Instruction instruction = {Op::kUndecided, word, static_cast<uint16_t>(offset), 4};
  if (isa::IsCompressed(word.bits)) {
    instruction.op = static_cast<Op>(decoder.first_look(word.bits) - isa::kOpCount);
    instruction.word = decoder.expanded(word.bits);
    instruction.bytes = 2;
  } else if (instruction.end() <= kPageBytes) {
    instruction.op = decoder.Decode(word);
  }
  return instruction;
}

bool EndsBlock(const Instruction& instruction) {
  const Op op = instruction.op;
  return IsBranch(op) || IsJump(op) || op == Op::kIllegal || instruction.end() >= kPageBytes ||
         (op == Op::kSystem && instruction.word.funct3() == 0);
}

class RegionFinder {
 public:
  RegionFinder(std::span<const std::byte, kPageBytes> code, CodePage& page, Extent extent)
      : code_(code), page_(page), extent_(extent) {}

  std::vector<Trace> Find(uint64_t start) {
    if (extent_ == Extent::kOneTrace) {
      for (std::optional<uint64_t> next = start; next && Append(*next, traces_.empty());) {
        next = Likeliest(traces_.back().back());
      }
      return std::move(traces_);
    }
    Explore(start);
    for (size_t offset = starts_._Find_first(); offset < kPageBytes;
         offset = starts_._Find_next(offset)) {
      for (const uint64_t next : Successors(BlockAt(offset).back())) ++ways_in_[next];
    }
    LayOutFrom(start);
    for (size_t offset = starts_._Find_first(); offset < kPageBytes;
         offset = starts_._Find_next(offset)) {
      if (!placed_[offset]) LayOutFrom(offset);
    }
    return std::move(traces_);
  }

 private:
  using Block = absl::InlinedVector<Instruction, 16>;

  Block BlockAt(uint64_t offset) const {
    Block block;
    do {
      offset = block.emplace_back(DecodeAt(code_, offset)).end();
    } while (!EndsBlock(block.back()) && block.size() < kMaxTraceInstructions && !starts_[offset] &&
             !page_.IsTranslated(offset));
    return block;
  }

  // Those that belong in the region, the next in memory first. A call's is where it returns to.
  absl::InlinedVector<uint64_t, 2> Successors(const Instruction& last) const {
    absl::InlinedVector<uint64_t, 2> successors;
    const auto add = [&](uint64_t offset, bool certain) {
      if (offset >= kPageBytes || page_.IsTranslated(offset)) return;
      if (certain || extent_ == Extent::kEverything || page_.ValueAt(offset) > 0) {
        successors.push_back(offset);
      }
    };
    if (IsJump(last.op) ? last.word.rd() != 0 : last.op != Op::kIllegal) {
      add(last.end(), !IsJump(last.op) && !IsBranch(last.op));
    }
    if (IsBranch(last.op)) add(last.offset + last.word.b(), false);
    if (last.op == Op::kJal && last.word.rd() == 0) add(last.offset + last.word.j(), true);
    return successors;
  }

  std::optional<uint64_t> Likeliest(const Instruction& last) const {
    std::optional<uint64_t> best;
    for (const uint64_t offset : Successors(last)) {
      if (placed_[offset] || (extent_ != Extent::kOneTrace && !starts_[offset])) continue;
      if (!best || page_.ValueAt(offset) > page_.ValueAt(*best)) best = offset;
    }
    return best;
  }

  void Explore(uint64_t start) {
    starts_[start] = true;
    for (std::vector<uint64_t> pending = {start}; !pending.empty();) {
      const Block block = BlockAt(pending.back());
      pending.pop_back();
      for (const uint64_t next : Successors(block.back())) {
        if (!starts_[next]) pending.push_back(next);
        starts_[next] = true;
      }
    }
  }

  void LayOutFrom(uint64_t start) {
    for (std::optional<uint64_t> next = start; next && instructions_ < kMaxRegionInstructions;
         next = Likeliest(traces_.back().back())) {
      if (*next == start || ways_in_[*next] > 1 || !Append(*next, false)) Append(*next, true);
    }
  }

  // False if the last trace cannot go on to this block.
  bool Append(uint64_t offset, bool begins_trace) {
    const Block block = BlockAt(offset);
    if (begins_trace) {
      traces_.emplace_back();
    } else if (const Instruction& last = traces_.back().back();
               traces_.back().size() + block.size() > kMaxTraceInstructions ||
               (IsJump(last.op) && last.word.rd() != 0) ||
               (last.op == Op::kSystem && EndsBlock(last))) {
      return false;
    }
    for (size_t i = 0; i < block.size(); ++i) {
      traces_.back().emplace_back(block[i]).unfinished = block.size() - i;
    }
    placed_[offset] = true;
    instructions_ += block.size();
    return true;
  }

  const std::span<const std::byte, kPageBytes> code_;
  CodePage& page_;
  const Extent extent_;
  std::bitset<kPageBytes> starts_;
  std::bitset<kPageBytes> placed_;
  absl::flat_hash_map<uint64_t, int> ways_in_;
  std::vector<Trace> traces_;
  size_t instructions_ = 0;
};

}  // namespace

std::vector<Trace> FindRegion(std::span<const std::byte, kPageBytes> code, CodePage& page,
                              uint64_t start, Extent extent) {
  return RegionFinder(code, page, extent).Find(start);
}

}  // namespace coppice::riscv::translator
