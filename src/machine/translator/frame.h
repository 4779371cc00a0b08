#pragma once

// What translated code and the C++ that runs it agree on.

#include <cstdint>

#include "machine/memory/tlb.h"
#include "machine/translator/code_page.h"

namespace coppice::translator {

// Why translated code has returned.
enum class Exit : uint32_t {
  kNone,          // From a step: carry on.
  kUntranslated,  // The pc is somewhere with no translation, or not in the TLB.
  kOutOfBudget,   // The next block is longer than the time that is left.
  kStepped,       // After a step that may have changed the code. The clock is up to date.
  kInterrupted,   // After a step that yielded or was diverted. Likewise.
};

// A run of instructions that translated code leaves to the interpreter, be it for a fault, a
// device or an instruction too rare to translate. So every hard case has one implementation.
struct Step {
  uint32_t half_word : 11;  // Where on the page it starts.
  uint32_t half_words : 7;  // Its length.
  uint32_t count : 7;       // Of instructions.
  uint32_t unfinished : 7;  // Instructions from its start to the end of the block.
};

// The working values of translated code. None is state.
struct Frame {
  uint64_t page_address;  // Of the running code. Translations do not depend on it.
  uint64_t deadline_ns;
  uint64_t budget;  // Nanoseconds to the deadline. A block pays for itself as it starts.
  Exit (*step)(Frame*, Step);
  bool (*refill)(Frame*, Access, uint64_t address);

  // These follow from the state, and only a step changes them.
  bool interrupt_pending;  // So enabling interrupts needs a step.
  bool host_float;         // The host's arithmetic is the guest's, wherever the result is normal.
};

// Where things are, in bytes from the HartState. It is the same for every machine.
struct Layout {
  int32_t frame;
  int32_t tlb;

  bool operator==(const Layout&) const = default;
};

// The code that all translations share.
struct Routines {
  CodeOffset enter;      // Exit (HartState*, const void* code), callable from C++.
  CodeOffset find;       // Called with a guest address in rax, and returns its code there.
  CodeOffset return_to;  // Goes to the guest address in rax, which a call was made from.
  CodeOffset step;       // Called with a Step in eax.
  // For reads and writes. Called after a ProbeTlb of rdx by rax has missed, and clears the zero
  // flag if it has mended that.
  std::array<CodeOffset, 2> refill;
  CodeOffset out_of_budget;  // Takes a block's offset in ax, and its count in the upper half.
};

}  // namespace coppice::translator
