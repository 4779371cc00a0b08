// The debug registers, and the running of code while they enable a breakpoint.

#include "machine/x86/system/processor.h"

namespace coppice::x86 {

// dr4 and dr5 are other names for dr6 and dr7.
uint64_t& Processor::DebugRegister(unsigned number) {
  return number < 4 ? system_.breakpoints[number] : number % 2 == 0 ? system_.dr6 : system_.dr7;
}

Flow Processor::MoveToDebug(unsigned number, uint64_t value) {
  if (number >= 4 && value > UINT32_MAX) return Forbid();
  const bool had_breakpoints = HasBreakpoints();
  DebugRegister(number) = value;
  system_.dr6 |= kDr6Ones;
  system_.dr7 |= kDr7Ones;
  return had_breakpoints || HasBreakpoints() ? Flow::kYield : Flow::kNext;
}

// The flag does nothing anywhere else. Every return from a page fault asks for it, and would have
// to be interpreted.
void Processor::SetResumeFlagAtBreakpoint() {
  if (HasBreakpoints() && Breakpoints(system_).MetBy(Access::kFetch, state_.rip, 1))
    state_.rflags |= kResumeFlag;
}

Flow Processor::RunWithBreakpoints(uint64_t limit_cycles) {
  const Breakpoints breakpoints(HasBreakpoints() ? system_ : SystemState());
  WatchedBus bus(cpu_, breakpoints);
  Flow flow = Flow::kNext;
  while (flow == Flow::kNext && state_.now_cycles < limit_cycles) {
    // A block stays within its page.
    const bool is_near = breakpoints.AreOnPage(Access::kFetch, state_.rip);
    flow = is_near || (state_.rflags & kResumeFlag) ? StepOrBreak(breakpoints)
                                                    : cpu_.RunBlock(limit_cycles);
  }
  // An instruction that faults will make its accesses again.
  if (flow != Flow::kFault) met_breakpoints_ = bus.met();
  return flow;
}

Flow Processor::StepOrBreak(const Breakpoints& breakpoints) {
  const bool resumes = state_.rflags & kResumeFlag;
  if (const uint8_t met = breakpoints.MetBy(Access::kFetch, state_.rip, 1); met != 0 && !resumes) {
    ReportBreakpoints(met);
    ++state_.now_cycles;  // As for any other fault.
    return cpu_.Raise(Exception::kDebug);
  }
  state_.rflags &= ~kResumeFlag;
  const uint64_t rip = state_.rip, rsi = state_.gpr[kRsi], rdi = state_.gpr[kRdi];
  const Flow flow = cpu_.Run(state_.now_cycles + 1);
  // A `rep` that has more to do must not break again, but a jump to itself must.
  const bool repeats = state_.rip == rip && (state_.gpr[kRsi] != rsi || state_.gpr[kRdi] != rdi);
  if (resumes && repeats) state_.rflags |= kResumeFlag;
  Stall(Cpu::kSlowCycles);
  return flow == Flow::kFault ? flow : Flow::kYield;
}

void Processor::ReportBreakpoints(uint8_t met) { system_.dr6 = (system_.dr6 & ~0xf) | met; }

}  // namespace coppice::x86
