#include "machine/riscv/translator/runner.h"

#include <asm/hwcap2.h>
#include <asm/prctl.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "machine/riscv/cpu/interpreter.h"
#include "machine/riscv/float/float.h"
#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {
namespace {

// Hashing a page costs about as much as interpreting this many blocks.
constexpr uint32_t kBlocksBeforeHashing = 64;
constexpr uint32_t kMaxBackoff = 14;
// Each may be a call, which takes 16 bytes of the host's stack.
constexpr uint64_t kMaxInstructionsAtOnce = 32768;
// How many are interpreted at a time while the DetourRation is used up.
constexpr uint64_t kInstructionsPerRest = 256;
// What detours take from that ration: a block that has no code or an exit from one that has, a
// step, and a refill.
constexpr uint64_t kExitCost = 16;
constexpr uint64_t kStepCost = 4;
constexpr uint64_t kRefillCost = 3;

int32_t Distance(const void* from, const void* to) {
  return reinterpret_cast<intptr_t>(to) - reinterpret_cast<intptr_t>(from);
}

// Points this thread's gs at `base`. Before Linux 5.9 that takes a system call.
void SetSegmentBase(const void* base) {
  static const bool has_instruction = getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE;
  if (has_instruction) {
    asm volatile("wrgsbase %0" : : "r"(base) : "memory");
  } else {
    INVARIANT(syscall(SYS_arch_prctl, ARCH_SET_GS, base) == 0);
  }
}

}  // namespace

Runner::Runner(Hart& hart, CodeStore& store)
    : Frame{}, hart_(hart), state_(hart.state()), store_(store), generation_(store.generation()) {
  step = [](Frame* frame, Step it, uint32_t word) {
    return static_cast<Runner*>(frame)->TakeStep(it, word);
  };
  refill = [](Frame* frame, Access access, uint64_t address) {
    return static_cast<Runner*>(frame)->Refill(access, address);
  };
  locate = [](Frame* frame, Link link, uint64_t address) {
    return static_cast<Runner*>(frame)->Locate(link, address);
  };
  store.Prepare({.frame = Distance(&state_, static_cast<Frame*>(this))});
}

void Runner::Synchronize() {
  if (std::exchange(generation_, store_.generation()) != generation_) hart_.mmu().ForgetAll();
}

void Runner::Run(uint64_t count) {
  for (const uint64_t end_cycles = state_.now_cycles + count; state_.now_cycles < end_cycles;) {
    const uint64_t left = end_cycles - state_.now_cycles;
    if (!detours_.IsLeft(state_.now_cycles) && !store_.eager()) {
      if (Interpret(hart_, std::min(left, kInstructionsPerRest))) return;
      continue;
    }
    if (const std::byte* code = FindCode()) {
      const Exit exit =
          Enter(code, std::min({left, kMaxInstructionsAtOnce, squeeze.instructions_at_once}));
      if (exit == Exit::kInterrupted) return detours_.Spend(kExitCost, state_.now_cycles);
      if (exit == Exit::kOutOfBudget && deadline_cycles == end_cycles) {
        if (budget > 0) Interpret(hart_, budget);
        return;
      }
      if (end_cycles - state_.now_cycles < left) continue;
    }
    detours_.Spend(kExitCost, state_.now_cycles);
    if (InterpretBlock(hart_, left)) return;
  }
}

// Counts a run of the code at the pc, and translates it if that makes it hot.
const std::byte* Runner::FindCode() {
  CodePage* page = FindCodePage();
  if (page == nullptr) return nullptr;
  const uint64_t offset = state_.pc % kPageBytes;
  CodeOffset entry = page->ValueAt(offset);
  if (entry < CodePage::kFirstCode && !CodePage::IsDue(entry) && !store_.eager()) {
    page->EntryAt(offset).compare_exchange_weak(entry, entry + 1, std::memory_order_relaxed);
    return nullptr;
  }
  if (entry < CodePage::kFirstCode && MayAddCode()) {
    Translate(store_, *page, RunningPage(), offset);
    PayForCode();
    entry = page->ValueAt(offset);
    // Fetching the page's bytes may have evicted the entry for its translation.
    if (!IsWatchingRunningPage() && !BugPlanted("translator.unwatched_page")) return nullptr;
  }
  return entry >= CodePage::kFirstCode ? store_.executable(entry) : nullptr;
}

// Translated code learns of a store to its own page only by losing this entry of the TLB.
bool Runner::IsWatchingRunningPage() const {
  return hart_.mmu().tlb().Find(state_.privilege, Access::kTranslated, state_.pc, 1) != nullptr;
}

// It has a CodePage, so it is mapped.
std::span<const std::byte, kPageBytes> Runner::RunningPage() {
  return std::span<const std::byte, kPageBytes>(hart_.Fetch(state_.pc) - state_.pc % kPageBytes,
                                                kPageBytes);
}

CodePage* Runner::FindCodePage() {
  Mmu& mmu = hart_.mmu();
  const uint64_t address = state_.pc - state_.pc % kPageBytes;
  if (std::byte* known = mmu.Find(address, 1, Access::kTranslated)) {
    return reinterpret_cast<CodePage*>(known);
  }
  const Mmu::Translation translation = mmu.Translate(address, Access::kFetch);
  if (translation.fault || !mmu.IsRam(translation.physical)) return nullptr;
  const PageIndex page = mmu.PageOf(translation.physical);
  std::optional<Hash> hash = mmu.ram().KnownPageHash(page);
  if (!hash && !IsWorthHashing(page)) return nullptr;

  mmu.Protect(page);
  CodePage* code_page =
      store_.FindOrAdd(hash ? *hash : mmu.ram().PageHash(page), state_.privilege, MayAddCode());
  PayForCode();
  if (code_page == nullptr) return nullptr;
  __builtin_prefetch(&code_page->EntryAt(state_.pc % kPageBytes));
  code_page->NoteUser(user_);
  mmu.AttachTranslation(address, page, code_page);
  return code_page;
}

// A page that keeps changing waits twice as long each time, so code that rewrites itself is left to
// the interpreter.
bool Runner::IsWorthHashing(PageIndex page) {
  if (store_.eager()) return true;
  const auto number = static_cast<uint32_t>(page);
  Heat& heat = heat_[number % heat_.size()];
  if (heat.page != number) heat = {number, heat.blocks / 2, heat.times_hashed / 2};
  const uint32_t blocks = std::min(kBlocksBeforeHashing, squeeze.blocks_before_hashing);
  if (++heat.blocks < blocks << heat.times_hashed) return false;
  heat = {number, 0, std::min(heat.times_hashed + 1, kMaxBackoff)};
  return true;
}

// Work for a full store would be thrown away, and would cost no ration.
bool Runner::MayAddCode() const {
  if (store_.refusals() != 0) return false;
  return ration_.IsLeft(state_.now_cycles) || store_.eager() || BugPlanted("translator.no_ration");
}

void Runner::PayForCode() { ration_.Spend(CodeStore::TakeBytesAdded(), state_.now_cycles); }

Exit Runner::Enter(const std::byte* code, uint64_t count) {
  if (!BugPlanted("translator.unwatched_page")) INVARIANT(IsWatchingRunningPage());
  page_address = state_.pc - state_.pc % kPageBytes;
  deadline_cycles = state_.now_cycles + count;
  budget = count;
  disturbed = false;
  detour_cost_ = 0;
  translations_lost_ = hart_.mmu().tlb().translations_lost();
  RefreshConditions();
  SetSegmentBase(hart_.mmu().tlb().table(state_.privilege, Access::kRead));
  auto* enter = const_cast<std::byte*>(store_.executable(store_.routines(state_.privilege).enter));
  const Exit exit = reinterpret_cast<Exit (*)(HartState*, const void*)>(enter)(&state_, code);
  detours_.Spend(detour_cost_, deadline_cycles - count);
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  if (exit == Exit::kUntranslated || exit == Exit::kOutOfBudget) {
    state_.now_cycles = deadline_cycles - budget;
  }
  return exit;
}

void Runner::RefreshConditions() {
  interrupt_pending = (Hart::PendingInterrupts(state_) & state_.sie) != 0;
  host_float = (state_.sstatus & kStatusFs) == kStatusFs && (state_.fflags & fp::kInexact) &&
               state_.frm == static_cast<uint64_t>(fp::Rounding::kNearestEven);
}

// Does work for translated code, which holds on to the translations of the calls under way, and to
// a window on the guest's stack.
template <typename Work>
void Runner::Watched(Work work) {
  const Tlb& tlb = hart_.mmu().tlb();
  const Privilege privilege = state_.privilege;
  const uint64_t sp = state_.x[kSp];
  const std::byte* stack = tlb.Find(privilege, Access::kWrite, sp, 1);
  try {
    if (!thrown_) work();
  } catch (...) {
    thrown_ = std::current_exception();
  }
  disturbed |= thrown_ || tlb.translations_lost() != translations_lost_ ||
               (stack != nullptr && stack != tlb.Find(privilege, Access::kWrite, sp, 1));
}

Exit Runner::TakeStep(Step it, uint32_t bits) {
  state_.pc = page_address + it.offset;
  state_.now_cycles = deadline_cycles - budget - it.unfinished;
  const uint64_t resume_pc = state_.pc + it.bytes;
  const isa::Word word = {bits};
  detour_cost_ += kStepCost;
  bool interrupted = true;
  switch (bits == 0 ? isa::Op::kUndecided : decoder_.Decode(word)) {
    // These two touch no memory, so they can neither throw nor disturb.
    case isa::Op::kFloat: interrupted = Finish(hart_.ExecuteFloat(word), resume_pc); break;
    case isa::Op::kFloatMultiplyAdd:
      interrupted = Finish(hart_.ExecuteFloatMultiplyAdd(word), resume_pc);
      break;
    case isa::Op::kSystem:
      Watched([&] { interrupted = Finish(hart_.ExecuteSystem(word), resume_pc); });
      break;
    default: Watched([&] { interrupted = Interpret(hart_, 1); });
  }
  if (interrupted) return Exit::kInterrupted;
  if (state_.pc != resume_pc || disturbed) return Exit::kStepped;
  RefreshConditions();
  return Exit::kNone;
}

// Ends an instruction as Interpret would, and returns what that would.
bool Runner::Finish(Flow flow, uint64_t next_pc) {
  ++state_.now_cycles;
  if (flow != Flow::kDiverted) state_.pc = next_pc;
  return flow == Flow::kYield || flow == Flow::kDiverted;
}

// A step would do as well, but it has to fetch and decode, and this is by far the commonest cause.
bool Runner::Refill(Access access, uint64_t address) {
  bool refilled = false;
  detour_cost_ += kRefillCost;
  Watched([&] { refilled = !hart_.OverPageLimit() && hart_.mmu().Refill(address, access); });
  return refilled && !disturbed;
}

// Returns the code for `address`, or else code that returns.
const std::byte* Runner::Locate(Link link, uint64_t address) {
  const uint64_t offset = address % kPageBytes;
  state_.pc = address;
  page_address = address - offset;
  CodePage* page = nullptr;
  CodeOffset entry = 0;
  Watched([&] {
    page = FindCodePage();
    if (page == nullptr) return;
    if (link.kind != Link::kApart) {
      entry = page->ValueAt(offset);
    } else if (MayAddCode()) {
      entry = TranslateApart(store_, *page, RunningPage(), offset).value_or(0);
      PayForCode();
      detour_cost_ += kExitCost;
    }
  });
  if (disturbed || entry < CodePage::kFirstCode) return store_.executable(CodePage::kFirstCode);

  if (link.kind == Link::kFar) {
    store_.Redirect(link.end, page->HasDoor(offset) ? entry - CodePage::kDoorBytes
                                                    : store_.routines(state_.privilege).go_to);
  } else if (link.kind != Link::kNone) {
    // This jump passes no door, and every machine that shares its page will take it.
    INVARIANT(link.page_number == store_.NumberOf(*page));
    store_.Redirect(link.end, entry);
  }
  return store_.executable(entry);
}

}  // namespace coppice::riscv::translator
