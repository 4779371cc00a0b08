// Time, traps and the privileged instructions.

#include "machine/riscv/cpu/hart.h"

#include "machine/riscv/cpu/csr.h"

namespace coppice::riscv {
namespace {

constexpr uint64_t kInterruptCause = uint64_t{1} << 63;

constexpr uint32_t kEcall = 0x00000073;
constexpr uint32_t kEbreak = 0x00100073;
constexpr uint32_t kSret = 0x10200073;
constexpr uint32_t kWfi = 0x10500073;

}  // namespace

uint64_t Hart::NextActivityCycles(const HartState& state) {
  const uint64_t unstalled_cycles = std::max(state.now_cycles, state.stalled_until_cycles);
  if (!state.waiting || (state.sip & state.sie)) return unstalled_cycles;
  if (!(state.sie & kTimerInterrupt)) return kNever;
  return std::max(unstalled_cycles, std::min(state.stimecmp, kNever));
}

uint64_t Hart::Prepare(uint64_t limit_cycles) {
  const uint64_t start_cycles = std::min(NextActivityCycles(state_), limit_cycles);
  IdleUntil(state_, start_cycles);
  // Nothing happens at the limit itself, so the state there is the same however it was reached.
  if (start_cycles == limit_cycles) return 0;

  state_.waiting = false;
  if (InterruptDue()) {
    const uint64_t due = PendingInterrupts(state_) & state_.sie;
    const uint64_t first = due & kExternalInterrupt   ? kExternalInterrupt
                           : due & kSoftwareInterrupt ? kSoftwareInterrupt
                                                      : kTimerInterrupt;
    EnterTrap(kInterruptCause | std::countr_zero(first), 0);
    if (slow_instruction_cycles_ != 0) {
      state_.stalled_until_cycles = start_cycles + slow_instruction_cycles_;
      return Prepare(limit_cycles);
    }
  }
  run_end_cycles_ =
      start_cycles < state_.stimecmp ? std::min(state_.stimecmp, limit_cycles) : limit_cycles;
  return run_end_cycles_ - start_cycles;
}

bool Hart::InterruptDue() const {
  return (PendingInterrupts(state_) & state_.sie) &&
         (state_.privilege == Privilege::kUser || (state_.sstatus & kStatusSie));
}

void Hart::EnterTrap(uint64_t cause, uint64_t value) {
  HartState& s = state_;
  s.sstatus = (s.sstatus & ~(kStatusSie | kStatusSpie | kStatusSpp)) |
              (s.sstatus & kStatusSie ? kStatusSpie : 0) |
              (s.privilege == Privilege::kSupervisor ? kStatusSpp : 0);
  s.privilege = Privilege::kSupervisor;
  s.reservation = kNoReservation;
  s.sepc = s.pc;
  s.scause = cause;
  s.stval = value;
  const bool vectored = (s.stvec & 1) && (cause & kInterruptCause);
  s.pc = (s.stvec & ~uint64_t{3}) + (vectored ? 4 * (cause & ~kInterruptCause) : 0);
}

Flow Hart::Raise(Exception exception, uint64_t value) {
  EnterTrap(static_cast<uint64_t>(exception), value);
  return Slow(Flow::kDiverted);
}

Flow Hart::ReturnFromTrap() {
  HartState& s = state_;
  s.privilege = s.sstatus & kStatusSpp ? Privilege::kSupervisor : Privilege::kUser;
  s.sstatus = (s.sstatus & ~(kStatusSie | kStatusSpp)) | kStatusSpie |
              (s.sstatus & kStatusSpie ? kStatusSie : 0);
  s.reservation = kNoReservation;
  s.pc = s.sepc;
  return Slow(Flow::kDiverted);
}

Flow Hart::ExecuteSystem(isa::Word word) {
  if (word.funct3() % 4 != 0) return ExecuteCsr(word);
  if (word.bits == kEbreak) return Raise(Exception::kBreakpoint, state_.pc);
  if (state_.privilege == Privilege::kUser) {
    return word.bits == kEcall ? Raise(Exception::kUserCall, 0) : ExecuteIllegal(word);
  }
  switch (word.bits) {
    case kEcall: bus_.CallFirmware(); return Slow(Flow::kYield);
    case kSret: return ReturnFromTrap();
    case kWfi: state_.waiting = true; return Slow(Flow::kYield);
    default: return IsSfenceVma(word) ? Flow::kNext : ExecuteIllegal(word);
  }
}

}  // namespace coppice::riscv
