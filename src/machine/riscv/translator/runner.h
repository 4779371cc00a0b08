#pragma once

#include <array>
#include <exception>

#include "machine/jit/ration.h"
#include "machine/riscv/cpu/hart.h"
#include "machine/riscv/translator/code_store.h"

namespace coppice::riscv::translator {

// Runs one hart on translated code where there is some, and on the interpreter elsewhere. Its
// results are the interpreter's exactly, to the instruction.
//
// A translation is reached only through the TLB, by an entry of its own kind that the Mmu forgets
// when the page is written or unmapped. So nothing in the store is ever invalidated: changed code
// is simply another page. Code is entered only while the TLB has that entry for its page.
class Runner : private Frame {
 public:
  // It must lie at the same distance from its hart's state as every other Runner.
  Runner(Hart& hart, CodeStore& store);

  // Call at the start of each Visit.
  void Synchronize();

  // As Interpret. It needs a Visit that was admitted.
  void Run(uint64_t count);

 private:
  // How much the interpreter has run of a page whose hash is not known yet.
  struct Heat {
    uint32_t page = 0;
    uint32_t blocks = 0;
    uint32_t times_hashed = 0;
  };

  const std::byte* FindCode();
  CodePage* FindCodePage();
  bool IsWatchingRunningPage() const;
  bool IsWorthHashing(PageIndex page);
  bool MayAddCode() const;
  void PayForCode();
  Exit Enter(const std::byte* code, uint64_t count);
  void RefreshConditions();
  Exit TakeStep(Step step, uint32_t word);
  bool Finish(Flow flow, uint64_t next_pc);
  bool Refill(Access access, uint64_t address);
  const std::byte* Locate(Link link, uint64_t address);
  std::span<const std::byte, kPageBytes> RunningPage();
  template <typename Work>
  void Watched(Work work);

  Hart& hart_;
  HartState& state_;
  CodeStore& store_;
  const isa::Decoder& decoder_ = isa::Decoder::Get();
  const uint64_t user_ = store_.NewUser();
  uint64_t generation_;
  uint64_t translations_lost_ = 0;  // By the TLB, before translated code was entered.
  std::exception_ptr thrown_;       // Nothing can unwind through translated code.
  std::array<Heat, 256> heat_;
  jit::CodeRation ration_;
  jit::DetourRation detours_;
  uint64_t detour_cost_ = 0;  // Since translated code was entered.
};

}  // namespace coppice::riscv::translator
