// Traces, the jumps between them, and steps.

#include "machine/x86/translator/emitter.h"

#include <bit>
#include <cstring>

namespace coppice::x86::translator {

void Emitter::EmitRegion(const std::vector<Trace>& traces) {
  EmitTraces(traces, [this](const Trace& trace, std::optional<uint64_t> next_start) {
    EmitTrace(trace, next_start);
  });
}

// It starts only if there is time for all of it, and each block pays for itself.
void Emitter::EmitTrace(const Trace& trace, std::optional<uint64_t> next_start) {
  recipe_.reset();
  SettleForGuard();
  ForgetWindows();
  uppers_.fill(Upper::kInState);
  has_guest_mxcsr_ = false;
  const bool one_block = trace.front().unfinished == trace.size();
  CheckBudget(trace.front().offset, trace.size(), /*pays=*/one_block);

  for (size_t i = 0; i < trace.size(); ++i) {
    const Placed& in = trace[i];
    if (i == 0 ? !one_block : trace[i - 1].unfinished == 1)
      lea(budget, ptr[budget - in.unfinished]);
    rest_ = std::span(trace).subspan(i);
    if (i == 0 || trace[i - 1].unfinished == 1) {
      EndLoans();
      loans_ = ChooseLoans(rest_.first(in.unfinished));
      BeginLoans();
    }
    const bool is_last = i + 1 == trace.size();
    unsettled_ = {};
    const uint8_t live_windows = DropDeadWindows();
    EmitInstruction(in, is_last ? next_start : trace[i + 1].offset);
    if (HasDetour() && !detour_.shared) near_.reset();  // A step does not keep rsi.
    if (HasDetour()) around_detours_.push_back({unsettled_, loans_, live_windows});
    EndDetour(StepOf(in), ArgumentOf(in));
    if (!recipe_ || !recipe_->Outlasts(in)) recipe_ = FlagRecipe::Of(in);
    if (is_last && (in.kind == Placed::Kind::kPlain || in.kind == Placed::Kind::kRepeated)) {
      Settle();
      GoTo(in.end(), next_start);
    }
  }
}

void Emitter::EmitInstruction(const Placed& in, std::optional<uint64_t> next) {
  if (!in.overhang.empty()) CheckOverhang(in.overhang);
  switch (in.kind) {
    case Placed::Kind::kPlain:
      if (EmitStackOperation(in) || EmitInteger(in) || EmitBits(in) || EmitFlagMove(in) ||
          EmitVector(in) || EmitSystem(in)) {
        return;
      }
      return EmitWholeStep(in);
    case Placed::Kind::kBranch:
      Settle();
      RestoreFlags(FlagsOf(in.variant));
      return Branch(static_cast<Condition>(in.variant), in.target(), in.end(), next);
    case Placed::Kind::kJump:
      if (rest_.size() > 1) return;  // The trace goes on at its target.
      Settle();
      if (in.is_direct()) return GoTo(in.target(), next);
      LoadTarget(in);
      return GoToScratch();
    case Placed::Kind::kCall: return EmitCall(in, next);
    case Placed::Kind::kReturn: return EmitReturn(in);
    case Placed::Kind::kRepeated:
      if (EmitRepeated(in)) return;
      [[fallthrough]];
    default: return EmitWholeStep(in);
  }
}

// A translation belongs to one page's bytes, so those on the next are compared at every run. The
// step that a miss leads to makes the entry.
void Emitter::CheckOverhang(std::string_view bytes) {
  Settle();  // The instruction may do so before its own guards.
  SettleForGuard();
  UsePointer();
  PageRelative(pointer, kPageBytes);
  FindSlot(Access::kFetch, pointer, scratch);
  cmp(pointer, qword[InTlb(Access::kFetch, scratch, offsetof(Tlb::Entry, address))]);
  StepIf(Condition::kNotEqual);
  mov(pointer, qword[InTlb(Access::kFetch, scratch, offsetof(Tlb::Entry, host))]);
  for (size_t at = 0; at < bytes.size();) {
    const bool has_word = bytes.size() - at >= 4;
    uint32_t expected = static_cast<uint8_t>(bytes[at]);
    if (has_word) std::memcpy(&expected, &bytes[at], 4);
    cmp((has_word ? dword : byte)[pointer + at], expected);
    StepIf(Condition::kNotEqual);
    at += has_word ? 4 : 1;
  }
}

void Emitter::EmitCall(const Placed& in, std::optional<uint64_t> next) {
  Settle();
  const HostAddress top = OnStack(-8, 0);
  const std::optional<int64_t> target = in.is_direct() ? std::optional(in.target()) : std::nullopt;
  if (!target) LoadTarget(in);
  const Reg64 link = target ? scratch : pointer;
  PageRelative(link, in.end());
  mov(qword[top.exp()], link);
  sub(r14, 8);
  if (!IsOnPage(in.end())) return target ? GoTo(*target, next) : GoToScratch();
  push(link);
  CallGuest(target, in.end(), next);
}

void Emitter::EmitReturn(const Placed& in) {
  Settle();
  mov(scratch, qword[OnStack(0, 8).exp()]);
  mov(pointer.cvt32(), std::bit_cast<uint32_t>(StepOf(in)));
  JumpTo(routines_.own[kReturn]);
}

// Into `scratch`, if it is canonical.
void Emitter::LoadTarget(const Placed& in) {
  const Reg64 target = Read(in, 0, /*may_use_stack=*/in.kind != Placed::Kind::kCall);
  if (target != scratch) mov(scratch, target);
  rorx(pointer, scratch, 47);
  inc(pointer.cvt32());
  test(pointer.cvt32(), 0x1fffe);
  StepIf(Condition::kNotEqual);
}

// A Step of no bytes may end anywhere, and does not come back. With an overhang it may be of quite
// another instruction.
jit::Step Emitter::StepOf(const Placed& in) {
  jit::Step step = jit::Step::Of(in);
  const bool goes_on = in.kind == Placed::Kind::kPlain || in.kind == Placed::Kind::kRepeated;
  if (!goes_on || !in.overhang.empty()) step.bytes = 0;
  return step;
}

// For EmitStep: how far r14 lags after `in`, and whether it repeats.
uint32_t Emitter::ArgumentOf(const Placed& in) const {
  return 2 * unmoved_bytes_ + (in.kind == Placed::Kind::kRepeated);
}

void Emitter::EmitWholeStep(const Placed& in) {
  Settle();
  EmitStep(StepOf(in), ArgumentOf(in));
  ForgetWindows();
  flags_in_host_ = kStatusFlags;
  uppers_.fill(Upper::kInBoth);
  has_guest_mxcsr_ = false;
}

// A step comes back with the flags and the vector registers in both of their places.
void Emitter::EmitStep(jit::Step step, uint32_t argument) {
  const bool repeats = argument & 1;
  const int32_t unmoved_bytes = static_cast<int32_t>(argument) >> 1;
  if (repeats) mov(pointer.cvt32(), 1);
  CallWith(repeats ? routines_.step_with_argument : routines_.step, step);
  if (step.bytes == 0) return JumpTo(routines_.own[kGoOn]);
  if (unmoved_bytes != 0) lea(r14, ptr[r14 - unmoved_bytes]);
  BeginLoans();
}

void Emitter::Settle() {
  SaveFlags();
  SettleRsp();
  StoreUppers();
  EndLoans();
}

void Emitter::SettleRsp() {
  if (unmoved_bytes_ != 0) lea(r14, ptr[r14 + std::exchange(unmoved_bytes_, 0)]);
}

void Emitter::SettleForGuard() {
  flags_dropped_ |= !flags_saved_ && recipe_ && recipe_->LastsUntilDead(rest_);
  if (!flags_dropped_) SaveFlags();
  SettleRsp();
  const Unsettled unsettled = {flags_dropped_ ? recipe_ : std::nullopt, uppers_, loans_};
  INVARIANT(!HasDetour() || unsettled == unsettled_);  // An instruction's guards share cold code.
  unsettled_ = unsettled;
  flags_in_host_ = 0;
}

void Emitter::BeginMiss(size_t number) {
  if (const uint8_t live = around_detours_[number].live_windows)
    mov(byte[InLocals(offsetof(Locals, live_windows))], live);
}

void Emitter::BeginDetour(size_t number) {
  BeginMiss(number);
  const Unsettled& unsettled = around_detours_[number].before;
  loans_ = unsettled.loans;
  if (unsettled.flags) {
    RecomputeFlags(*unsettled.flags);
    lahf();
    seto(al);
  }
  uppers_ = unsettled.uppers;
  StoreUppers();
  EndLoans();
  loans_ = around_detours_[number].after;  // For EmitStep to begin again.
}

}  // namespace coppice::x86::translator
