#include "machine/x86/cpu/block_cache.h"

#include <algorithm>

#include "machine/x86/cpu/decode.h"

namespace coppice::x86 {
namespace {

bool FallsThrough(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_CALL:
    case ZYDIS_MNEMONIC_INT3:
    case ZYDIS_MNEMONIC_INVALID:
    case ZYDIS_MNEMONIC_JMP:
    case ZYDIS_MNEMONIC_RET:
    case ZYDIS_MNEMONIC_UD2: return false;
    default: return !IsConditionalJump(in);
  }
}

}  // namespace

BlockCache& BlockCache::ForThisThread() {
  thread_local BlockCache cache;
  return cache;
}

void BlockCache::Fill(Block& block, std::span<const std::byte> code, uint32_t place,
                      size_t wanted) {
  // Code that has changed may change again before its second instruction runs.
  if (block.count != 0 && block.place == place) wanted = 1;
  if (instructions_.size() + kMaxBlockInstructions > kMaxInstructions) {
    instructions_.clear();
    std::ranges::fill(blocks_, Block{});
  }
  block = {.first = instructions_.data() + instructions_.size(), .place = place};
  std::ranges::copy(code.first(std::min(code.size(), kMaxBlockBytes)), block.code);
  while (block.count < std::min(wanted, kMaxBlockInstructions)) {
    Instruction& in = instructions_.emplace_back();
    if (!DecodeInto(code.subspan(block.bytes), in) || block.bytes > kMaxBlockBytes - in.length)
      return instructions_.pop_back();
    ++block.count;
    block.bytes += in.length;
    if (!FallsThrough(in)) break;
  }
}

}  // namespace coppice::x86
