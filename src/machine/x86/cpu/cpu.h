#pragma once

#include <cstring>
#include <span>
#include <utility>

#include "machine/x86/cpu/bus.h"
#include "machine/x86/cpu/cpu_state.h"
#include "machine/x86/cpu/fault.h"
#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

constexpr bool IsCanonical(uint64_t address) { return (address + (uint64_t{1} << 47)) >> 48 == 0; }

// The interpreter, and what its handlers use to reach operands. It keeps nothing between runs, so
// there is nothing to invalidate.
//
// While an instruction executes, state().rip is the address of the next one, and
// state().now_cycles does not count it yet.
class Cpu {
 public:
  static constexpr uint64_t kPageBytes = 4096;

  Cpu(CpuState& state, Bus& bus) : state_(state), bus_(&bus) {}

  CpuState& state() { return state_; }
  // Only between runs. Returns the bus that it had.
  Bus& ExchangeBus(Bus& bus) { return *std::exchange(bus_, &bus); }

  // Executes until the clock reaches `limit_cycles` (kNext), or an instruction yields (kYield) or
  // faults (kFault). Delivering fault(), interrupts and single-step traps is left to the caller.
  Flow Run(uint64_t limit_cycles);
  // Likewise, but it also returns after the first jump, taken or not, and at the end of the page.
  Flow RunBlock(uint64_t limit_cycles);
  // Likewise, but it also returns once rip has left the instruction that it is at.
  Flow Step(uint64_t limit_cycles);
  const Fault& fault() const { return fault_; }

  Flow Raise(Exception exception, uint32_t error_code = 0, uint64_t address = 0) {
    fault_ = {exception, error_code, address};
    return Flow::kFault;
  }
  // Ends the run after this instruction, or this chunk of a `rep`.
  void RequestYield() {
    yield_requested_ = true;
    yields_only_to_stall_ = false;
    EndBlock();
  }

  // For an instruction that is slow on the host, by kSlowCycles or a multiple. This keeps a guest's
  // hold on a host thread in proportion to its own clock.
  static constexpr uint64_t kSlowCycles = 16;
  void Stall(uint64_t cycles = kSlowCycles) { bus_->Stall(cycles); }
  // The same, for an instruction that changes nothing by which the following ones are run. So if
  // nothing else ends the run, the caller may let the stall pass and go straight on.
  void StallOnly(uint64_t cycles = kSlowCycles) {
    const bool is_first = !yield_requested_;
    Stall(cycles);
    yields_only_to_stall_ = is_first;
  }
  // Whether that is why the last run returned kYield.
  bool yields_only_to_stall() const { return yields_only_to_stall_; }
  Flow Pause() { return bus_->Pause(); }
  Flow ExecuteSystem(const Instruction& in) {
    ForgetCodePage();
    return bus_->ExecuteSystem(in);
  }

  // The memory operand's offset in its segment, and its linear address.
  uint64_t EffectiveAddress(const Instruction& in) const {
    return EffectiveAddress(in, state_.gpr[in.index] * in.scale);
  }
  uint64_t Address(const Instruction& in) const {
    if (!in.plain_address) return SegmentBase(in.segment) + EffectiveAddress(in);
    return state_.gpr[in.base] + state_.gpr[in.index] * in.scale + in.displacement;
  }
  // With `offset` in place of the scaled index.
  uint64_t EffectiveAddress(const Instruction& in, uint64_t offset) const {
    offset += in.displacement;
    if (in.base < Instruction::kNoBase) offset += state_.gpr[in.base];
    if (in.base == Instruction::kRipBase) offset += state_.rip;
    return in.address_bytes == 8 ? offset : uint32_t(offset);
  }
  uint64_t SegmentBase(Segment segment) const {
    return segment == Segment::kFs ? state_.fs_base : segment == Segment::kGs ? state_.gs_base : 0;
  }

  // Accesses of at most a page, at linear addresses. They return false after a fault. One that
  // crosses pages takes the lower page first, and a store probes both before it writes to either.
  // `segment` only chooses between #SS and #GP, for an address that is not canonical.
  bool Read(uint64_t address, std::span<std::byte> data, Segment segment = Segment::kDs);
  bool Write(uint64_t address, std::span<const std::byte> data, Segment segment = Segment::kDs);
  bool ProbeWrite(uint64_t address, size_t bytes, Segment segment = Segment::kDs);
  // As the bus's.
  std::optional<Bus::Copy> BeginCopy(std::optional<uint64_t> source, uint64_t destination,
                                     size_t bytes);

  template <typename T>
  [[gnu::always_inline]] bool Load(uint64_t address, T& value, Segment segment = Segment::kDs) {
    const std::byte* host = FindForRead(address, sizeof value);
    std::byte buffer[sizeof value];
    if (host == nullptr) [[unlikely]] {
      if (!Read(address, buffer, segment)) return false;
      host = buffer;
    }
    std::memcpy(&value, host, sizeof value);
    return true;
  }
  template <typename T>
  [[gnu::always_inline]] bool Store(uint64_t address, T value, Segment segment = Segment::kDs) {
    std::byte* host = FindForWrite(address, sizeof value);
    if (host == nullptr) [[unlikely]] {
      const T copy = value;
      return Write(address, std::as_bytes(std::span(&copy, 1)), segment);
    }
    std::memcpy(host, &value, sizeof value);
    return true;
  }

  // Operand `index`, which is a general register, an immediate, or at most 8 bytes of memory. It is
  // read zero-extended, but for an immediate, which is extended as the instruction extends it.
  bool ReadOperand(const Instruction& in, unsigned index, uint64_t& value);
  bool WriteOperand(const Instruction& in, unsigned index, uint64_t value);

  // As the bus's, and null too if the range crosses a page.
  const std::byte* FindForRead(uint64_t address, size_t bytes) {
    return bytes <= BytesLeftInPage(address) ? bus_->FindForRead(address) : nullptr;
  }
  std::byte* FindForWrite(uint64_t address, size_t bytes) {
    std::byte* host = bytes <= BytesLeftInPage(address) ? bus_->FindForWrite(address) : nullptr;
    if (IsOnCodePage(host)) [[unlikely]]
      EndBlock();
    return host;
  }
  bool IsOnCodePage(const std::byte* host) const {
    return uintptr_t(host) - uintptr_t(code_page_) < kPageBytes;
  }
  static uint64_t BytesLeftInPage(uint64_t address) { return kPageBytes - address % kPageBytes; }

  // How many cycles this instruction may take at once, its own included. If it adds any to the
  // clock, it must not return kNext.
  uint64_t CyclesLeft() const { return code_page_ ? limit_cycles_ - state_.now_cycles : 1; }

 private:
  enum class Extent { kRun, kBlock, kInstruction };

  template <Extent kExtent>
  Flow RunFor(uint64_t limit_cycles);
  Flow Execute(std::span<const Instruction> block);
  Flow ExecuteAcrossPages();
  const std::byte* Fetch(uint64_t address);
  bool CheckCanonical(uint64_t address, size_t bytes, Segment segment);

  // The instructions that follow this one may have been overwritten.
  void EndBlock() { block_end_ = 0; }
  // They may be somewhere else, too.
  void ForgetCodePage() {
    code_page_ = nullptr;
    EndBlock();
  }

  CpuState& state_;
  Bus* bus_;
  const std::byte* code_page_ = nullptr;
  uintptr_t block_end_ = 0;
  uint64_t limit_cycles_ = 0;
  bool yield_requested_ = false;
  bool yields_only_to_stall_ = false;
  Fault fault_;
};

}  // namespace coppice::x86
