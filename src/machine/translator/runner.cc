#include "machine/translator/runner.h"

#include <utility>

#include "machine/cpu/interpreter.h"
#include "machine/float/float.h"
#include "machine/translator/emitter.h"

namespace coppice::translator {
namespace {

// Low, since every sibling profits from a translation, but enough to leave out what runs only once.
constexpr CodeOffset kRunsBeforeTranslating = 4;
static_assert(kRunsBeforeTranslating < CodePage::kFirstCode);
// Hashing a page costs about as much as interpreting this many blocks.
constexpr uint32_t kBlocksBeforeHashing = 64;
constexpr uint32_t kMaxBackoff = 14;

int32_t Distance(const void* from, const void* to) {
  return reinterpret_cast<intptr_t>(to) - reinterpret_cast<intptr_t>(from);
}

}  // namespace

Runner::Runner(Hart& hart, CodeStore& store)
    : Frame{}, hart_(hart), state_(hart.state()), store_(store), generation_(store.generation()) {
  step = [](Frame* frame, Step it) { return static_cast<Runner*>(frame)->TakeStep(it); };
  refill = [](Frame* frame, Access access, uint64_t address) {
    return static_cast<Runner*>(frame)->Refill(access, address);
  };
  store.Prepare({.frame = Distance(&state_, static_cast<Frame*>(this)),
                 .tlb = Distance(&state_, hart.mmu().tlb().table(Privilege{}, Access{}))});
}

void Runner::Synchronize() {
  if (std::exchange(generation_, store_.generation()) != generation_) hart_.mmu().ForgetAll();
}

void Runner::Run(uint64_t count) {
  deadline_ns = state_.now_ns + count;
  while (state_.now_ns < deadline_ns) {
    const std::byte* code = FindCode();
    if (code == nullptr) {
      if (InterpretBlock(hart_, deadline_ns - state_.now_ns)) return;
      continue;
    }
    const Exit exit = Enter(code);
    if (exit == Exit::kInterrupted) return;
    if (exit == Exit::kOutOfBudget) {
      if (budget > 0) Interpret(hart_, budget);
      return;
    }
  }
}

// Counts a run of the code at the pc, and translates it if that makes it hot.
const std::byte* Runner::FindCode() {
  CodePage* page = FindCodePage();
  if (page == nullptr) return nullptr;
  const uint64_t offset = state_.pc % kPageBytes;
  CodeOffset entry = page->ValueAt(offset);
  if (entry < kRunsBeforeTranslating && !store_.eager()) {
    page->EntryAt(offset).compare_exchange_weak(entry, entry + 1, std::memory_order_relaxed);
    return nullptr;
  }
  if (entry < CodePage::kFirstCode) {
    const std::byte* code = hart_.Fetch(state_.pc) - offset;  // It has a CodePage, so it is mapped.
    Translate(store_, *page, std::span<const std::byte, kPageBytes>(code, kPageBytes), offset);
    entry = page->ValueAt(offset);
  }
  return entry >= CodePage::kFirstCode ? store_.executable(entry) : nullptr;
}

CodePage* Runner::FindCodePage() {
  Mmu& mmu = hart_.mmu();
  const uint64_t address = state_.pc - state_.pc % kPageBytes;
  mmu.Wake(address, Access::kTranslated);
  if (std::byte* known = mmu.tlb().Find(state_.privilege, Access::kTranslated, address, 1)) {
    return reinterpret_cast<CodePage*>(known);
  }
  const Mmu::Translation translation = mmu.Translate(address, Access::kFetch);
  if (translation.fault || !mmu.IsRam(translation.physical)) return nullptr;
  const PageIndex page = Mmu::PageOf(translation.physical);
  std::optional<Hash> hash = mmu.ram().KnownPageHash(page);
  if (!hash && !IsWorthHashing(page)) return nullptr;

  mmu.Protect(page);
  CodePage* code_page = store_.FindOrAdd(hash ? *hash : mmu.ram().PageHash(page), state_.privilege);
  if (code_page != nullptr) mmu.AttachTranslation(address, page, code_page);
  return code_page;
}

// A page that keeps changing waits twice as long each time, so code that rewrites itself is left to
// the interpreter, and cannot flood the store that other guests share.
bool Runner::IsWorthHashing(PageIndex page) {
  if (store_.eager()) return true;
  const auto number = static_cast<uint32_t>(page);
  Heat& heat = heat_[number % heat_.size()];
  if (heat.page != number) heat = {number, heat.blocks / 2, heat.times_hashed / 2};
  if (++heat.blocks < kBlocksBeforeHashing << heat.times_hashed) return false;
  heat = {number, 0, std::min(heat.times_hashed + 1, kMaxBackoff)};
  return true;
}

Exit Runner::Enter(const std::byte* code) {
  page_address = state_.pc - state_.pc % kPageBytes;
  budget = deadline_ns - state_.now_ns;
  RefreshConditions();
  auto* enter = const_cast<std::byte*>(store_.executable(store_.routines(state_.privilege).enter));
  const Exit exit = reinterpret_cast<Exit (*)(HartState*, const void*)>(enter)(&state_, code);
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  if (exit == Exit::kUntranslated || exit == Exit::kOutOfBudget) {
    state_.now_ns = deadline_ns - budget;
  }
  return exit;
}

void Runner::RefreshConditions() {
  interrupt_pending = (Hart::PendingInterrupts(state_) & state_.sie) != 0;
  host_float = (state_.sstatus & kStatusFs) == kStatusFs && (state_.fflags & fp::kInexact) &&
               state_.frm == static_cast<uint64_t>(fp::Rounding::kNearestEven);
}

Exit Runner::TakeStep(Step it) {
  state_.pc = page_address + 2 * it.half_word;
  state_.now_ns = deadline_ns - budget - it.unfinished;
  const uint64_t resume_pc = state_.pc + 2 * it.half_words;
  try {
    if (thrown_ || Interpret(hart_, it.count)) return Exit::kInterrupted;
  } catch (...) {
    thrown_ = std::current_exception();
    return Exit::kInterrupted;
  }
  if (state_.pc != resume_pc || !CodeIsUnchanged()) return Exit::kStepped;
  RefreshConditions();
  return Exit::kNone;
}

// A step would do as well, but it has to fetch and decode, and this is by far the commonest cause.
bool Runner::Refill(Access access, uint64_t address) {
  try {
    return !hart_.OverPageLimit() && hart_.mmu().Refill(address, access) && CodeIsUnchanged();
  } catch (...) {
    thrown_ = std::current_exception();
    return false;
  }
}

// Only FindCodePage makes such entries, so if there is one, it is the one that we came in by.
bool Runner::CodeIsUnchanged() const {
  return hart_.mmu().tlb().Find(state_.privilege, Access::kTranslated, page_address, 1) != nullptr;
}

}  // namespace coppice::translator
