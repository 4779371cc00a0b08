#include "machine/x86/cpu/cpu.h"

#include <algorithm>

#include "machine/x86/cpu/block_cache.h"

namespace coppice::x86 {

[[gnu::always_inline]] inline Flow Cpu::Execute(std::span<const Instruction> block) {
  CpuState& state = state_;
  const Instruction* in = block.data();
  block_end_ = uintptr_t(in + block.size());
  uint64_t rip = state.rip;
  do {
    state.rip = rip += in->length;
    const Flow flow = in->handler(*this, *in);
    ++state.now_cycles;
    if (flow != Flow::kNext) {
      if (flow == Flow::kFault) state.rip = rip - in->length;
      return flow;
    }
  } while (uintptr_t(++in) < block_end_);
  return Flow::kNext;
}

Flow Cpu::Run(uint64_t limit_cycles) { return RunFor<Extent::kRun>(limit_cycles); }
Flow Cpu::RunBlock(uint64_t limit_cycles) { return RunFor<Extent::kBlock>(limit_cycles); }
Flow Cpu::Step(uint64_t limit_cycles) { return RunFor<Extent::kInstruction>(limit_cycles); }

template <Cpu::Extent kExtent>
Flow Cpu::RunFor(uint64_t limit_cycles) {
  const uint64_t start = state_.rip;
  BlockCache& cache = BlockCache::ForThisThread();
  limit_cycles_ = limit_cycles;
  yield_requested_ = yields_only_to_stall_ = false;
  ForgetCodePage();

  uint64_t page_address = 0;
  while (state_.now_cycles < limit_cycles_) {
    uint64_t offset = state_.rip - page_address;
    if (code_page_ == nullptr || offset >= kPageBytes) {
      const std::byte* code = Fetch(state_.rip);
      if (code == nullptr) return Flow::kFault;
      if (yield_requested_) limit_cycles_ = state_.now_cycles + 1;
      offset = state_.rip % kPageBytes;
      page_address = state_.rip - offset;
      code_page_ = code - offset;
    }
    const size_t wanted = kExtent == Extent::kInstruction ? 1 : limit_cycles_ - state_.now_cycles;
    const std::span code(code_page_ + offset, kPageBytes - offset);
    const auto block = cache.Find(code, uintptr_t(code.data()), wanted);
    const size_t count = std::min(block.size(), wanted);
    const Flow flow = count == 0 ? ExecuteAcrossPages() : Execute(block.first(count));
    if (flow == Flow::kYield || flow == Flow::kFault) return flow;
    if (yield_requested_) return Flow::kYield;
    if (kExtent == Extent::kInstruction && state_.rip != start) break;
    if (kExtent == Extent::kBlock &&
        (flow == Flow::kJump || state_.rip - page_address >= kPageBytes))
      break;
  }
  return Flow::kNext;
}

Flow Cpu::ExecuteAcrossPages() {
  std::byte code[kMaxInstructionBytes];
  const size_t first_bytes = BytesLeftInPage(state_.rip);
  std::memcpy(code, code_page_ + kPageBytes - first_bytes, first_bytes);
  ForgetCodePage();
  const std::byte* rest = Fetch(state_.rip + first_bytes);
  if (rest == nullptr) return Flow::kFault;
  std::memcpy(code + first_bytes, rest, sizeof code - first_bytes);
  return Execute(BlockCache::ForThisThread().Find(code, state_.rip, 1).first(1));
}

// A fetch that faults takes a cycle too, so that time cannot stand still.
const std::byte* Cpu::Fetch(uint64_t address) {
  const std::byte* code = CheckCanonical(address, 1, Segment::kCs) ? bus_->Fetch(address) : nullptr;
  if (code == nullptr) ++state_.now_cycles;
  return code;
}

bool Cpu::CheckCanonical(uint64_t address, size_t bytes, Segment segment) {
  if (IsCanonical(address) && IsCanonical(address + bytes - 1)) return true;
  Raise(segment == Segment::kSs ? Exception::kStackFault : Exception::kGeneralProtection);
  return false;
}

}  // namespace coppice::x86
