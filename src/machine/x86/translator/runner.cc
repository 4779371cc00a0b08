#include "machine/x86/translator/runner.h"

#include <cpuid.h>
#include <xmmintrin.h>

#include "machine/jit/region.h"
#include "machine/jit/runner_impl.h"
#include "machine/x86/translator/emitter.h"
#include "machine/x86/translator/routines.h"

template class coppice::jit::Runner<coppice::x86::translator::Runner>;

namespace coppice::x86::translator {
namespace {

constexpr int32_t kFrameFromRbp = 104;

// Only instructions that end a run change it.
Mode ModeOf(const CpuState& state) {
  constexpr uint64_t kEnabled = kCr4OsFxsr | kCr4OsXsave;
  const bool on = (state.cr4 & kEnabled) == kEnabled && (state.xcr0 & kXcr0Avx) &&
                  !(state.cr0 & (kCr0Emulation | kCr0TaskSwitched));
  return on ? kVectorsOn : kVectorsOff;
}

}  // namespace

// Beyond what the interpreter and the CodeCache need.
bool Runner::HostIsAble() {
  static const bool is_able = [] {
    unsigned eax = 0, ebx = 0, basic = 0, extended = 0, edx = 0;
    __get_cpuid(1, &eax, &ebx, &basic, &edx);
    __get_cpuid(0x8000'0001, &eax, &ebx, &extended, &edx);
    constexpr unsigned kBasic = bit_MOVBE | bit_POPCNT | bit_SSE4_2;
    constexpr unsigned kExtended = bit_LAHF_LM | bit_LZCNT;
    return (basic & kBasic) == kBasic && (extended & kExtended) == kExtended &&
           __builtin_cpu_supports("bmi");
  }();
  return is_able;
}

Runner::Runner(Processor& processor, Registers& registers, jit::CodeStore& store)
    : Locals{},
      jit::Runner<Runner>(store),
      processor_(processor),
      cpu_(processor.cpu()),
      registers_(registers),
      state_(registers.cpu),
      mode_(ModeOf(state_)) {
  for (unsigned count = 0; count < shift_flags.size(); ++count) {
    rotate_flags[count] = InAx(count > 1 ? ~kOverflowFlag : kStatusFlags);
    shift_flags[count] = rotate_flags[count] & InAx(count > 0 ? ~kAuxiliaryFlag : kStatusFlags);
  }
  const auto from_rbp = [this](const void* to) {
    return jit::Distance(static_cast<Frame*>(this), to) + kFrameFromRbp;
  };
  store.PrepareRoutines({.isa = kIsa,
                         .scratch = Xbyak::Operand::RDI,
                         .pointer = Xbyak::Operand::RSI,
                         .frame = kFrameFromRbp,
                         .locals = from_rbp(static_cast<Locals*>(this)),
                         .state = from_rbp(&state_),
                         .pc = from_rbp(&state_.rip),
                         .entry_check_bytes = 54},
                        WriteRoutines);
}

Flow Runner::Execute(uint64_t count) {
  if (std::exchange(mode_, ModeOf(state_)) != mode_) mmu().ForgetAll();
  const uint64_t end_cycles = state_.now_cycles + count;
  do {
    flow_ = Flow::kNext;
    Run(end_cycles - state_.now_cycles);
  } while (flow_ == Flow::kYield && processor_.SitOutStall(end_cycles));
  return flow_;
}

std::string Runner::PeekAtNextPage() {
  const auto next = mmu().Translate((state_.rip | (kPageBytes - 1)) + 1, Access::kFetch);
  if (next.fault || !mmu().IsRam(next.physical)) return {};
  std::string bytes(kMaxInstructionBytes - 1, '\0');
  mmu().Read(next.physical, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

void Runner::RefreshConditions() {
  interrupt_pending = registers_.local_apic.Interrupting();
  has_guest_mxcsr = false;
  live_windows = 0;
  FindStackPage();
}

void Runner::FindStackPage() {
  const uint64_t rsp = state_.gpr[kRsp], address = rsp - rsp % kPageBytes;
  const std::byte* host = mmu().tlb().Find(privilege(), Access::kWrite, address, 1);
  has_stack_page = host != nullptr;
  // Pushes and small sums cannot carry r14 that far in one visit to translated code.
  stack_page = has_stack_page ? reinterpret_cast<uintptr_t>(host) : rsp ^ uint64_t { 1 } << 63;
  stack_shift = has_stack_page ? address - stack_page : 0;
}

bool Runner::WindowHolds(size_t number) {
  const WindowStart& start = kept_windows[number];
  const std::byte* host = mmu().tlb().Find(privilege(), kKeptAccesses[number], start.address, 1);
  return reinterpret_cast<uintptr_t>(host) == start.host;
}

void Runner::SuspendGuest() {
  if (!has_guest_mxcsr) return;
  state_.mxcsr = _mm_getcsr();
  _mm_setcsr(host_mxcsr);
}

void Runner::ResumeGuest() {
  for (; live_windows != 0; live_windows &= live_windows - 1)
    disturbed |= !WindowHolds(std::countr_zero(live_windows));
  has_guest_mxcsr &= (state_.mxcsr & kMxcsrExceptionMasks) == kMxcsrExceptionMasks;
  if (has_guest_mxcsr) _mm_setcsr(state_.mxcsr);
}

// An instruction that repeats ends its trace, so it may use all the budget.
jit::Exit Runner::TakeStep(jit::Step it, bool repeats) {
  const uint64_t resume_pc = state_.rip + it.bytes;
  bool interrupted = true;
  Watched(
      [&] { interrupted = Ends(cpu_.Step(repeats ? deadline_cycles : state_.now_cycles + 1)); });
  // The trace's later blocks will pay without looking at the budget, so enough must be left.
  const uint64_t spare_cycles = std::min(deadline_cycles, jit::kMaxTraceInstructions);
  if (flow_ == Flow::kYield && processor_.SitOutStall(deadline_cycles - spare_cycles)) {
    interrupted = Ends(Flow::kNext);
  }
  if (interrupted) return jit::Exit::kInterrupted;
  if (disturbed || (it.bytes != 0 && state_.rip != resume_pc)) return jit::Exit::kStepped;
  budget = deadline_cycles - state_.now_cycles - (it.unfinished - 1);
  interrupt_pending = registers_.local_apic.Interrupting();
  if (!has_stack_page) FindStackPage();
  return jit::Exit::kNone;
}

}  // namespace coppice::x86::translator
