#include "machine/translator/region.h"

#include <bitset>
#include <cstring>

namespace coppice::translator {
namespace {

using isa::Op;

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
  return IsBranch(op) || op == Op::kJal || op == Op::kJalr || op == Op::kIllegal ||
         (op == Op::kSystem && instruction.word.funct3() == 0);
}

// Whether what follows the instruction is code too, to be run next or returned to.
bool CodeFollows(const Instruction& instruction) {
  if (instruction.op == Op::kJal || instruction.op == Op::kJalr) return instruction.word.rd() != 0;
  return instruction.op != Op::kIllegal;
}

using Offsets = std::bitset<kPageBytes>;

Offsets FindBlockStarts(std::span<const std::byte, kPageBytes> code, CodePage& page, uint64_t start,
                        bool follow_cold) {
  Offsets starts, seen;
  std::vector<uint64_t> pending;
  const auto reach = [&](uint64_t offset) {
    if (offset >= kPageBytes || starts[offset] || page.IsTranslated(offset)) return;
    starts[offset] = true;
    pending.push_back(offset);
  };

  for (reach(start); !pending.empty();) {
    uint64_t offset = pending.back();
    pending.pop_back();
    for (size_t count = 1; !seen[offset]; ++count) {
      seen[offset] = true;
      const Instruction instruction = DecodeAt(code, offset);
      if (instruction.op == Op::kJal && instruction.word.rd() == 0) {
        reach(offset + instruction.word.j());
      } else if (IsBranch(instruction.op)) {
        const uint64_t target = offset + instruction.word.b();
        if (target < kPageBytes && (follow_cold || page.ValueAt(target) > 0)) reach(target);
      }
      offset = instruction.end();
      if (offset >= kPageBytes || page.IsTranslated(offset) || !CodeFollows(instruction)) break;
      if (EndsBlock(instruction) || count == kMaxBlockInstructions || seen[offset]) {
        reach(offset);
        break;
      }
    }
  }
  return starts;
}

// A cold branch may still lead into the region, and can then go there directly.
void AddTargetsWithin(const std::vector<Block>& blocks, Offsets& starts) {
  Offsets within;
  for (const Block& block : blocks) {
    for (const Instruction& instruction : block) within[instruction.offset] = true;
  }
  for (const Block& block : blocks) {
    const uint64_t target = block.back().offset + block.back().word.b();
    if (IsBranch(block.back().op) && target < kPageBytes && within[target]) starts[target] = true;
  }
}

std::vector<Block> CutBlocks(std::span<const std::byte, kPageBytes> code, CodePage& page,
                             const Offsets& starts) {
  std::vector<Block> blocks;
  for (uint64_t start = starts._Find_first(); start < kPageBytes;
       start = starts._Find_next(start)) {
    Block& block = blocks.emplace_back();
    uint64_t offset = start;
    do {
      offset = block.emplace_back(DecodeAt(code, offset)).end();
    } while (!EndsBlock(block.back()) && block.size() < kMaxBlockInstructions &&
             offset < kPageBytes && !starts[offset] && !page.IsTranslated(offset));
  }
  return blocks;
}

}  // namespace

std::vector<Block> FindRegion(std::span<const std::byte, kPageBytes> code, CodePage& page,
                              uint64_t start, bool follow_cold) {
  Offsets starts = FindBlockStarts(code, page, start, follow_cold);
  AddTargetsWithin(CutBlocks(code, page, starts), starts);
  return CutBlocks(code, page, starts);
}

}  // namespace coppice::translator
