// Time, and what happens between instructions.

#include "machine/x86/system/processor.h"

#include <algorithm>
#include <utility>

namespace coppice::x86 {

Processor::Processor(Registers& registers, PageTree& ram, Chipset& chipset, const Stalls& stalls,
                     uint32_t machine_version)
    : registers_(registers),
      state_(registers.cpu),
      system_(registers.system),
      apic_(registers.local_apic),
      chipset_(chipset),
      slow_instruction_cycles_(stalls.slow_instruction_cycles),
      breakpoints_exist_(Breakpoints::ExistIn(machine_version)),
      cpu_(state_, *this),
      mmu_(FourLevelPaging(state_, system_), ram) {}

uint64_t Processor::Prepare(uint64_t limit_cycles) {
  while (!triple_faulted_) {
    const uint64_t start_cycles = std::min(registers_.NextActivityCycles(), limit_cycles);
    registers_.IdleUntil(start_cycles);
    // Nothing happens at the limit itself, so the state there is the same however it was reached.
    if (start_cycles == limit_cycles) return 0;

    uint64_t end_cycles = limit_cycles;
    if (registers_.cpu_count() > 1) {
      if (PassTurnIfDue()) continue;
      const uint64_t turn_end_cycles = registers_.turns.end_cycles;
      end_cycles = std::min(
          end_cycles, turn_end_cycles != kNever ? turn_end_cycles : registers_.OthersWakeCycles());
    }

    apic_.FireTimerIfDue(start_cycles);
    if (InterruptDue()) {
      if (!system_.halted && system_.interrupt_shadow == instructions_run()) return 1;
      system_.halted = false;
      if (Interrupt({apic_.Acknowledge(), Event::kOther}) == Flow::kFault)
        DeliverException(cpu_.fault());
      BeginStall();
    } else if (!system_.halted) {
      if (state_.rflags & kTrapFlag) return 1;
      return std::min(apic_.NextTimerCycles(), end_cycles) - start_cycles;
    }
  }
  return 1;  // Execute runs nothing, and the board then sees the chipset's request.
}

void Processor::Execute(uint64_t count, absl::FunctionRef<Flow()> run) {
  constexpr uint64_t kDr6SingleStep = 1 << 14;
  if (std::exchange(triple_faulted_, false)) return;
  single_step_ = state_.rflags & kTrapFlag;
  const bool is_debugged = HasBreakpoints() || (state_.rflags & kResumeFlag);
  if ((is_debugged ? RunWithBreakpoints(state_.now_cycles + count) : run()) == Flow::kFault) {
    DeliverException(cpu_.fault());
  } else if (single_step_ || met_breakpoints_ != 0) {
    if (single_step_) system_.dr6 |= kDr6SingleStep;
    if (is_debugged) ReportBreakpoints(std::exchange(met_breakpoints_, 0));
    system_.halted = false;
    DeliverException({Exception::kDebug});
  }
  single_step_ = triple_faulted_ = false;
  BeginStall();
}

bool Processor::SitOutStall(uint64_t before_cycles) {
  const uint64_t end_cycles =
      std::max(system_.stalled_until_cycles, state_.now_cycles) + owed_cycles_;
  if (!cpu_.yields_only_to_stall() || end_cycles >= before_cycles || InterruptDue()) return false;
  BeginStall();
  registers_.IdleUntil(end_cycles);
  return true;
}

void Processor::BeginStall() {
  if (owed_cycles_ == 0) return;
  system_.stalled_until_cycles =
      std::max(system_.stalled_until_cycles, state_.now_cycles) + std::exchange(owed_cycles_, 0);
}

}  // namespace coppice::x86
