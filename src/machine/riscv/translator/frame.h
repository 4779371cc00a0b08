#pragma once

// What translated code and the C++ that runs it agree on.

#include <cstdint>

#include "machine/jit/code_page.h"
#include "machine/jit/link.h"
#include "machine/memory/tlb.h"
#include "machine/riscv/cpu/hart_state.h"

namespace coppice::riscv::translator {

using jit::CodeOffset;
using jit::CodePage;
using jit::Link;

// Why translated code has returned.
enum class Exit : uint32_t {
  kNone,          // From a step: carry on.
  kUntranslated,  // The pc is somewhere with no translation, or not in the TLB.
  kOutOfBudget,   // The next trace is longer than the time that is left.
  kStepped,       // After a step that may have changed the code. The clock is up to date.
  kInterrupted,   // After a step that yielded or was diverted. Likewise.
};

// An instruction that translated code leaves to the interpreter, be it for a fault, a device or
// because it is too rare to translate. So every hard case has one implementation.
struct Step {
  uint16_t offset;     // On the page.
  uint8_t bytes;       // Its length.
  uint8_t unfinished;  // Instructions from it to the end of its block.
};

// The working values of translated code. None is state.
struct Frame {
  uint64_t page_address;  // Of the running code. Translations do not depend on it.
  uint64_t deadline_cycles;
  uint64_t budget;  // Cycles to the deadline. A block pays for itself as it starts.
  Exit (*step)(Frame*, Step, uint32_t word);
  bool (*refill)(Frame*, Access, uint64_t address);
  const std::byte* (*locate)(Frame*, Link, uint64_t address);
  void* stack_base;  // The host's stack pointer, with no guest call under way.
  // Something that the running code has looked up may no longer hold, so it must return.
  bool disturbed;

  // These follow from the state, and only a step changes them.
  bool interrupt_pending;  // So enabling interrupts needs a step.
  bool host_float;         // The host's arithmetic is the guest's, wherever the result is normal.
};

// Where things are, in bytes from the HartState. It is the same for every machine.
struct Layout {
  int32_t frame;

  bool operator==(const Layout&) const = default;
};

// The code that all translations share.
struct Routines {
  CodeOffset enter;  // Exit (HartState*, const void* code), callable from C++.
  // These take a guest address in rax.
  CodeOffset find;  // Called, and returns its code there.
  CodeOffset go_to;
  CodeOffset link;       // Goes there, and completes the Link in rdx.
  CodeOffset return_to;  // Goes there, and fastest if the last call was made from it.
  CodeOffset return_to_ra;
  // These are called with a Step in eax.
  CodeOffset step;
  CodeOffset word_step;  // With the instruction in edx, which saves fetching it.
  CodeOffset back_out;   // Refunds what is unfinished, and returns its guest address in rax.
  // For reads and writes. Called after a ProbeTlb of rdx by rax has missed, and clears the zero
  // flag if it has mended that.
  std::array<CodeOffset, 2> refill;
  CodeOffset out_of_budget;  // Takes a trace's offset in ax, and a refund in the upper half.
};

}  // namespace coppice::riscv::translator
