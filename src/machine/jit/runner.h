#pragma once

#include <array>
#include <exception>
#include <optional>

#include "machine/jit/code_store.h"
#include "machine/jit/ration.h"
#include "machine/memory/kernel_code.h"

namespace coppice::jit {

// What detours take from the DetourRation.
struct DetourCosts {
  uint64_t exit;  // A block that has no code, or an exit from one that has.
  uint64_t step;
  uint64_t refill;
};

// Runs one CPU on translated code where there is some, and on the interpreter elsewhere. Its
// results are the interpreter's exactly, to the instruction.
//
// A translation is reached only through the TLB, by an entry of its own kind that the Mmu forgets
// when the page is written or unmapped. So nothing in the store is ever invalidated: changed code
// is simply another page. Code is entered only while the TLB has that entry for its page.
//
// `Guest` derives from it, instantiates it once from runner_impl.h, and has these:
//
//   kIsa, kCosts, Emitter
//   kCodePercent           How much of the store the same work takes. The CodeRation grows with it.
//   mmu(), pc(), now_cycles(), privilege()
//   mode()                 For the CodeKey. The TLB must be emptied when it changes.
//   stack_address()        The page whose entry for writing translated code holds on to.
//   Interpret(count)       Returns whether an instruction yielded or was diverted.
//   InterpretBlock(count)  Likewise, but it stops after the first jump.
//   FetchCode()            The host address of the pc, which is mapped.
//   PeekAtNextPage()       Its first bytes, if the Emitter wants them. No guest can tell.
//   OverPageLimit()
//   TakeStep(step, argument)    With the pc and the clock set for it.
//   RefreshConditions()         Before translated code starts.
//   SuspendGuest(), ResumeGuest()  Around any C++ that translated code calls or returns to.
template <typename Guest>
class Runner : protected Frame {
 public:
  // Call at the start of each Visit.
  void Synchronize();

  // These two need no Visit. The second does nothing with another store's or mode's, or after a
  // flush.
  KernelCode ListKernelCode();
  void InheritKernelCode(const KernelCode& code);

  // As Interpret. It needs a Visit that was admitted.
  void Run(uint64_t count);

 protected:
  explicit Runner(CodeStore& store);

  // Does work for translated code, which holds on to the translations of the calls under way, and
  // to a window on the guest's stack.
  template <typename Work>
  void Watched(Work work);

  CodeStore& store_;

 private:
  // How much the interpreter has run of a page whose hash is not known yet.
  struct Heat {
    uint32_t page = 0;
    uint32_t blocks = 0;
    uint32_t times_hashed = 0;
  };

  Guest& guest() { return static_cast<Guest&>(*this); }
  const Routines& routines() { return store_.routines(Guest::kIsa, guest().privilege()); }

  const std::byte* FindCode();
  CodePage* FindCodePage();
  bool IsWatchingRunningPage();
  bool IsWorthHashing(PageIndex page);
  bool MayAddCode();
  void PayForCode();
  Exit Enter(const std::byte* code, uint64_t count);
  Exit StartStep(Step step, uint32_t argument);
  bool Refill(Access access, uint64_t address);
  const std::byte* Locate(Link link, uint64_t address);
  std::span<const std::byte, kPageBytes> RunningPage();

  const uint64_t user_ = store_.NewUser();
  uint64_t generation_;
  uint64_t translations_lost_ = 0;  // By the TLB, before translated code was entered.
  std::exception_ptr thrown_;       // Nothing can unwind through translated code.
  std::array<Heat, 256> heat_;
  CodeRation ration_;
  DetourRation detours_;
  uint64_t detour_cost_ = 0;  // Since translated code was entered.
};

}  // namespace coppice::jit
