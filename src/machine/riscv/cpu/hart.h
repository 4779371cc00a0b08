#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "machine/devices/stalls.h"
#include "machine/riscv/cpu/decode.h"
#include "machine/riscv/cpu/hart_state.h"
#include "machine/riscv/cpu/sv39.h"

namespace coppice::riscv {

// What lies outside the hart and its RAM.
class Bus {
 public:
  // These fail if no device answers to that address and size.
  virtual std::optional<uint64_t> Load(uint64_t physical, unsigned bytes) = 0;
  virtual bool Store(uint64_t physical, unsigned bytes, uint64_t value) = 0;
  // Answers an ecall from supervisor mode.
  virtual void CallFirmware() = 0;

 protected:
  ~Bus() = default;
};

// How to go on after an instruction that the Hart has executed.
enum class Flow : uint8_t {
  kNext,      // To the next instruction.
  kRefetch,   // Likewise, but it or the way to it may have changed.
  kYield,     // Likewise, but an interrupt, a device or a limit needs a look first.
  kDiverted,  // As kYield, to the pc that it has set.
};

// A hart's behaviour: traps, interrupts, idling, and every instruction that is not simple. The
// interpreter and the translator run the simple ones themselves, and call this for the rest.
class Hart {
 public:
  Hart(HartState& state, PageTree& ram, Bus& bus, const Stalls& stalls)
      : state_(state),
        bus_(bus),
        slow_instruction_cycles_(stalls.slow_instruction_cycles),
        mmu_(Sv39(state), ram) {}

  HartState& state() { return state_; }
  Mmu& mmu() { return mmu_; }

  // The instruction after which RAM's pages_allocated() has reached this yields.
  void set_page_limit(uint64_t limit) { page_limit_ = limit; }
  bool OverPageLimit() const { return mmu_.ram().pages_allocated() >= page_limit_; }

  // Skips idle time and takes a pending interrupt. Returns how many instructions may then run
  // without another look, which is zero only if the clock has reached `limit_cycles`.
  uint64_t Prepare(uint64_t limit_cycles);

  // Begins the stall that the last instruction has earned, if any. Such an instruction always
  // yields or is diverted, so call this whenever the interpreter or the translator has returned.
  void BeginStall() {
    if (owed_cycles_ == 0) return;
    state_.stalled_until_cycles =
        std::max(state_.stalled_until_cycles, state_.now_cycles) + std::exchange(owed_cycles_, 0);
  }

  // When the next instruction will run, unless a device interrupts first.
  static uint64_t NextActivityCycles(const HartState& state);
  static void IdleUntil(HartState& state, uint64_t time_cycles) {
    state.idle_cycles += time_cycles - state.now_cycles;
    state.now_cycles = time_cycles;
  }

  static uint64_t PendingInterrupts(const HartState& state) {
    return state.sip | (state.now_cycles >= state.stimecmp ? kTimerInterrupt : 0);
  }

  // Whether a guest could have set them so. The tiers agree only on those that it could.
  static bool CsrsArePossible(const HartState& state);

  // The rest need state().pc and state().now_cycles to be those of the instruction. They leave it
  // to the caller to count the instruction, and to step over it unless it was diverted.

  // The host address of the code at `address`; or null, after a trap.
  const std::byte* Fetch(uint64_t address);
  // `value` is zero-extended.
  Flow Load(uint64_t address, unsigned bytes, uint64_t& value);
  Flow Store(uint64_t address, unsigned bytes, uint64_t value);

  Flow ExecuteAtomic(isa::Word word);
  Flow ExecuteFloatLoad(isa::Word word);
  Flow ExecuteFloatStore(isa::Word word);
  Flow ExecuteFloatMultiplyAdd(isa::Word word);
  Flow ExecuteFloat(isa::Word word);
  Flow ExecuteSystem(isa::Word word);
  Flow ExecuteIllegal(isa::Word word) { return Raise(Exception::kIllegalInstruction, word.bits); }

 private:
  bool InterruptDue() const;
  void EnterTrap(uint64_t cause, uint64_t value);
  Flow Raise(Exception exception, uint64_t value);
  Flow ReturnFromTrap();
  // Ends an instruction that is slow on the host. `flow` is kYield or kDiverted.
  Flow Slow(Flow flow) {
    owed_cycles_ = slow_instruction_cycles_;
    return flow;
  }

  // Translates an address that must lead to RAM. If it does not, traps.
  std::optional<Mmu::Translation> TranslateToRam(uint64_t address, Access access);
  std::byte* Cached(uint64_t address, unsigned bytes, Access access) {
    return mmu_.Find(address, bytes, access);
  }
  Flow AfterSlowStore() const;

  // The physical addresses of the two parts of an access that crosses into another page.
  struct Straddle {
    uint64_t first;
    uint64_t second;
    unsigned first_bytes;
  };
  std::optional<Straddle> TranslateAcrossPages(uint64_t address, Access access);
  void RefillBothPages(uint64_t address, Access access);
  Flow LoadAcrossPages(uint64_t address, unsigned bytes, uint64_t& value);
  Flow StoreAcrossPages(uint64_t address, unsigned bytes, uint64_t value);

  Flow ExecuteCsr(isa::Word word);
  std::optional<uint64_t> ReadCsr(unsigned number) const;
  Flow WriteCsr(unsigned number, uint64_t value);

  void SetX(unsigned index, uint64_t value) {
    state_.x[index] = value;
    state_.x[0] = 0;
  }

  HartState& state_;
  Bus& bus_;
  const uint64_t slow_instruction_cycles_;
  uint64_t owed_cycles_ = 0;
  uint64_t run_end_cycles_ = 0;  // Of the instructions that Prepare last allowed.
  uint64_t page_limit_ = UINT64_MAX;
  Mmu mmu_;
};

}  // namespace coppice::riscv
