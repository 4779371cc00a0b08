#pragma once

#include "machine/jit/runner.h"
#include "machine/riscv/cpu/hart.h"
#include "machine/riscv/cpu/interpreter.h"
#include "machine/riscv/translator/frame.h"

namespace coppice::riscv::translator {

class Emitter;

// A hart, as a jit::Runner needs it.
class Runner final : public jit::Runner<Runner> {
 public:
  // It must lie at the same distance from its hart's state as every other Runner.
  Runner(Hart& hart, jit::CodeStore& store);

 private:
  friend jit::Runner<Runner>;

  using Emitter = translator::Emitter;
  static constexpr jit::Isa kIsa = jit::Isa::kRiscv;
  static constexpr jit::DetourCosts kCosts = {.exit = 16, .step = 4, .refill = 3};
  static constexpr uint64_t kCodePercent = 100;

  Mmu& mmu() { return hart_.mmu(); }
  uint64_t& pc() { return state_.pc; }
  uint64_t& now_cycles() { return state_.now_cycles; }
  Privilege privilege() const { return state_.privilege; }
  static uint8_t mode() { return 0; }
  uint64_t stack_address() const { return state_.x[kSp]; }

  bool Interpret(uint64_t count) { return riscv::Interpret(hart_, count); }
  bool InterpretBlock(uint64_t count) { return riscv::InterpretBlock(hart_, count); }
  const std::byte* FetchCode() { return hart_.Fetch(state_.pc); }
  static std::string PeekAtNextPage() { return {}; }
  bool OverPageLimit() const { return hart_.OverPageLimit(); }
  jit::Exit TakeStep(jit::Step step, uint32_t word);
  void RefreshConditions();
  static void SuspendGuest() {}
  static void ResumeGuest() {}

  bool Finish(Flow flow, uint64_t next_pc);

  Hart& hart_;
  HartState& state_;
  const isa::Decoder& decoder_ = isa::Decoder::Get();
  Locals locals_ = {};
};

}  // namespace coppice::riscv::translator

extern template class coppice::jit::Runner<coppice::riscv::translator::Runner>;
