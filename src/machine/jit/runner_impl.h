#pragma once

// The members of Runner, for the one file of each architecture that instantiates it.

#include <utility>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "machine/jit/assembler.h"
#include "machine/jit/runner.h"
#include "machine/jit/translate.h"

namespace coppice::jit {

// Hashing a page costs about as much as interpreting this many blocks.
inline constexpr uint32_t kBlocksBeforeHashing = 64;
inline constexpr uint32_t kMaxBackoff = 14;
// Each may be a call, which takes 16 bytes of the host's stack.
inline constexpr uint64_t kMaxInstructionsAtOnce = 32768;
// How many are interpreted at a time while the DetourRation is used up.
inline constexpr uint64_t kInstructionsPerRest = 256;

inline int32_t Distance(const void* from, const void* to) {
  return reinterpret_cast<intptr_t>(to) - reinterpret_cast<intptr_t>(from);
}

template <typename Guest>
Runner<Guest>::Runner(CodeStore& store) : Frame{}, store_(store), generation_(store.generation()) {
  step = [](Frame* frame, Step it, uint32_t argument) {
    return static_cast<Runner*>(frame)->StartStep(it, argument);
  };
  refill = [](Frame* frame, Access access, uint64_t address) {
    return static_cast<Runner*>(frame)->Refill(access, address);
  };
  locate = [](Frame* frame, Link link, uint64_t address) {
    return static_cast<Runner*>(frame)->Locate(link, address);
  };
}

template <typename Guest>
void Runner<Guest>::Synchronize() {
  if (std::exchange(generation_, store_.generation()) != generation_) guest().mmu().ForgetAll();
}

template <typename Guest>
KernelCode Runner<Guest>::ListKernelCode() {
  return {&store_, generation_, guest().mode(), guest().mmu().ListKernelCode()};
}

// If the store has been flushed since `generation_`, Synchronize forgets them before any is used.
template <typename Guest>
void Runner<Guest>::InheritKernelCode(const KernelCode& code) {
  const bool is_current =
      code.generation == generation_ || BugPlanted("inheritance.any_generation");
  if (code.store != &store_ || !is_current || code.mode != guest().mode()) return;
  guest().mmu().InheritKernelCode(code.pages);
}

template <typename Guest>
void Runner<Guest>::Run(uint64_t count) {
  for (const uint64_t end_cycles = guest().now_cycles() + count;
       guest().now_cycles() < end_cycles;) {
    const uint64_t left = end_cycles - guest().now_cycles();
    if (!detours_.IsLeft(guest().now_cycles()) && !store_.eager()) {
      if (guest().Interpret(std::min(left, kInstructionsPerRest))) return;
      continue;
    }
    if (const std::byte* code = FindCode()) {
      const Exit exit =
          Enter(code, std::min({left, kMaxInstructionsAtOnce, squeeze.instructions_at_once}));
      if (exit == Exit::kInterrupted)
        return detours_.Spend(Guest::kCosts.exit, guest().now_cycles());
      if (exit == Exit::kOutOfBudget && deadline_cycles == end_cycles) {
        if (budget > 0) guest().Interpret(budget);
        return;
      }
      if (end_cycles - guest().now_cycles() < left) continue;
    }
    detours_.Spend(Guest::kCosts.exit, guest().now_cycles());
    if (guest().InterpretBlock(left)) return;
  }
}

// Counts a run of the code at the pc, and translates it if that makes it hot.
template <typename Guest>
const std::byte* Runner<Guest>::FindCode() {
  CodePage* page = FindCodePage();
  if (page == nullptr) return nullptr;
  const uint64_t offset = guest().pc() % kPageBytes;
  CodeOffset entry = page->ValueAt(offset);
  if (entry < CodePage::kFirstCode && !CodePage::IsDue(entry) && !store_.eager()) {
    page->EntryAt(offset).compare_exchange_weak(entry, entry + 1, std::memory_order_relaxed);
    return nullptr;
  }
  if (entry < CodePage::kFirstCode && MayAddCode()) {
    const std::string following = guest().PeekAtNextPage();
    Translate<typename Guest::Emitter>(store_, *page, RunningPage(), offset, following);
    PayForCode();
    entry = page->ValueAt(offset);
    // Fetching the page's bytes may have evicted the entry for its translation.
    if (!IsWatchingRunningPage() && !BugPlanted("translator.unwatched_page")) return nullptr;
  }
  return entry >= CodePage::kFirstCode ? store_.executable(entry) : nullptr;
}

// Translated code learns of a store to its own page only by losing this entry of the TLB.
template <typename Guest>
bool Runner<Guest>::IsWatchingRunningPage() {
  return guest().mmu().tlb().Find(guest().privilege(), Access::kTranslated, guest().pc(), 1) !=
         nullptr;
}

// It has a CodePage, so it is mapped.
template <typename Guest>
std::span<const std::byte, kPageBytes> Runner<Guest>::RunningPage() {
  return std::span<const std::byte, kPageBytes>(guest().FetchCode() - guest().pc() % kPageBytes,
                                                kPageBytes);
}

template <typename Guest>
CodePage* Runner<Guest>::FindCodePage() {
  auto& mmu = guest().mmu();
  const uint64_t address = guest().pc() - guest().pc() % kPageBytes;
  if (std::byte* known = mmu.Find(address, 1, Access::kTranslated)) {
    return reinterpret_cast<CodePage*>(known);
  }
  const auto translation = mmu.Translate(address, Access::kFetch);
  if (translation.fault || !mmu.IsRam(translation.physical)) return nullptr;
  const PageIndex page = mmu.PageOf(translation.physical);
  std::optional<Hash> hash = mmu.ram().KnownPageHash(page);
  if (!hash && !IsWorthHashing(page)) return nullptr;

  mmu.Protect(page);
  const CodeKey key = {hash ? *hash : mmu.ram().PageHash(page), guest().privilege(), Guest::kIsa,
                       guest().mode()};
  CodePage* code_page = store_.FindOrAdd(key, MayAddCode());
  PayForCode();
  if (code_page == nullptr) return nullptr;
  __builtin_prefetch(&code_page->EntryAt(guest().pc() % kPageBytes));
  code_page->NoteUser(user_);
  mmu.AttachTranslation(address, page, code_page);
  return code_page;
}

// A page that keeps changing waits twice as long each time, so code that rewrites itself is left to
// the interpreter.
template <typename Guest>
bool Runner<Guest>::IsWorthHashing(PageIndex page) {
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
template <typename Guest>
bool Runner<Guest>::MayAddCode() {
  if (store_.refusals() != 0) return false;
  return ration_.IsLeft(guest().now_cycles()) || store_.eager() ||
         BugPlanted("translator.no_ration");
}

template <typename Guest>
void Runner<Guest>::PayForCode() {
  ration_.Spend(CodeStore::TakeBytesAdded() * 100 / Guest::kCodePercent, guest().now_cycles());
}

template <typename Guest>
Exit Runner<Guest>::Enter(const std::byte* code, uint64_t count) {
  if (!BugPlanted("translator.unwatched_page")) INVARIANT(IsWatchingRunningPage());
  page_address = guest().pc() - guest().pc() % kPageBytes;
  deadline_cycles = guest().now_cycles() + count;
  budget = count;
  disturbed = false;
  detour_cost_ = 0;
  translations_lost_ = guest().mmu().tlb().translations_lost();
  guest().RefreshConditions();
  SetSegmentBase(guest().mmu().tlb().table(guest().privilege(), Access::kRead));
  auto* enter = const_cast<std::byte*>(store_.executable(routines().enter));
  const uintptr_t base =
      uintptr_t(static_cast<Frame*>(this)) - store_.convention(Guest::kIsa).frame;
  const Exit exit = reinterpret_cast<Exit (*)(uintptr_t, const void*)>(enter)(base, code);
  guest().SuspendGuest();
  detours_.Spend(detour_cost_, deadline_cycles - count);
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  if (exit == Exit::kUntranslated || exit == Exit::kOutOfBudget) {
    guest().now_cycles() = deadline_cycles - budget;
  }
  return exit;
}

template <typename Guest>
template <typename Work>
void Runner<Guest>::Watched(Work work) {
  const Tlb& tlb = guest().mmu().tlb();
  const Privilege privilege = guest().privilege();
  const uint64_t sp = guest().stack_address();
  const std::byte* stack = tlb.Find(privilege, Access::kWrite, sp, 1);
  guest().SuspendGuest();
  try {
    if (!thrown_) work();
  } catch (...) {
    thrown_ = std::current_exception();
  }
  guest().ResumeGuest();
  disturbed |= thrown_ || tlb.translations_lost() != translations_lost_ ||
               (stack != nullptr && stack != tlb.Find(privilege, Access::kWrite, sp, 1));
}

template <typename Guest>
Exit Runner<Guest>::StartStep(Step it, uint32_t argument) {
  guest().pc() = page_address + it.offset;
  guest().now_cycles() = deadline_cycles - budget - it.unfinished;
  detour_cost_ += Guest::kCosts.step;
  return guest().TakeStep(it, argument);
}

// A step would do as well, but it has to fetch and decode, and this is by far the commonest cause.
template <typename Guest>
bool Runner<Guest>::Refill(Access access, uint64_t address) {
  bool refilled = false;
  detour_cost_ += Guest::kCosts.refill;
  Watched([&] { refilled = !guest().OverPageLimit() && guest().mmu().Refill(address, access); });
  return refilled && !disturbed;
}

// Returns the code for `address`, or else code that returns.
template <typename Guest>
const std::byte* Runner<Guest>::Locate(Link link, uint64_t address) {
  const uint64_t offset = address % kPageBytes;
  guest().pc() = address;
  page_address = address - offset;
  CodePage* page = nullptr;
  CodeOffset entry = 0;
  Watched([&] {
    page = FindCodePage();
    if (page == nullptr) return;
    if (link.kind != Link::kApart) {
      entry = page->ValueAt(offset);
    } else if (MayAddCode()) {
      const std::string following = guest().PeekAtNextPage();
      entry =
          TranslateApart<typename Guest::Emitter>(store_, *page, RunningPage(), offset, following)
              .value_or(0);
      PayForCode();
      detour_cost_ += Guest::kCosts.exit;
    }
  });
  if (disturbed || entry < CodePage::kFirstCode) return store_.executable(routines().leave);

  if (link.kind == Link::kFar) {
    store_.Redirect(link.end, page->HasCheckedEntry(offset)
                                  ? entry - store_.convention(Guest::kIsa).entry_check_bytes
                                  : routines().go_to);
  } else if (link.kind != Link::kNone) {
    // This jump passes no checked entry, and every machine that shares its page will take it.
    INVARIANT(link.page_number == store_.NumberOf(*page));
    store_.Redirect(link.end, entry);
  }
  return store_.executable(entry);
}

}  // namespace coppice::jit
