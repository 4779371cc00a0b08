#pragma once

#include "machine/jit/runner.h"
#include "machine/x86/system/processor.h"
#include "machine/x86/translator/frame.h"

namespace coppice::x86::translator {

class Emitter;

// A Processor, as a jit::Runner needs it. Locals is a base so that it lies just before the Frame,
// and the values that translated code uses most are within a one-byte displacement of rbp.
class Runner final : private Locals, public jit::Runner<Runner> {
 public:
  // Whether the host has every instruction that translated code can hold.
  static bool HostIsAble();

  // It must lie at the same distance from its registers as every other Runner.
  Runner(Processor& processor, Registers& registers, jit::CodeStore& store);

  // As Cpu::Run, for `count` cycles. It needs a Visit that was admitted.
  Flow Execute(uint64_t count);

 private:
  friend jit::Runner<Runner>;

  using Emitter = translator::Emitter;
  static constexpr jit::Isa kIsa = jit::Isa::kX86;
  static constexpr jit::DetourCosts kCosts = {.exit = 4, .step = 6, .refill = 1};
  static constexpr uint64_t kCodePercent = 160;  // Its CodePages are twice as large.

  Mmu& mmu() { return processor_.mmu(); }
  uint64_t& pc() { return state_.rip; }
  uint64_t& now_cycles() { return state_.now_cycles; }
  Privilege privilege() const { return registers_.system.privilege; }
  uint8_t mode() const { return mode_; }
  uint64_t stack_address() const { return has_stack_page ? stack_page + stack_shift : 0; }

  bool Interpret(uint64_t count) { return Ends(cpu_.Run(state_.now_cycles + count)); }
  bool InterpretBlock(uint64_t count) { return Ends(cpu_.RunBlock(state_.now_cycles + count)); }
  const std::byte* FetchCode() { return processor_.FetchCode(); }
  std::string PeekAtNextPage();
  bool OverPageLimit() const { return processor_.OverPageLimit(); }
  jit::Exit TakeStep(jit::Step step, bool repeats);
  void RefreshConditions();
  void SuspendGuest();
  void ResumeGuest();

  bool Ends(Flow flow) { return (flow_ = flow) != Flow::kNext; }
  void FindStackPage();
  bool WindowHolds(size_t number);

  Processor& processor_;
  Cpu& cpu_;
  Registers& registers_;
  CpuState& state_;
  Mode mode_;
  Flow flow_ = Flow::kNext;  // How the interpreter last returned.
};

}  // namespace coppice::x86::translator

extern template class coppice::jit::Runner<coppice::x86::translator::Runner>;
