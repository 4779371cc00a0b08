#pragma once

// What translated code and the C++ that runs it agree on.

#include <array>
#include <cstdint>

#include "machine/jit/code_page.h"
#include "machine/jit/link.h"

namespace coppice::jit {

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
  static Step Of(const auto& instruction) {
    return {instruction.offset, static_cast<uint8_t>(instruction.bytes),
            static_cast<uint8_t>(instruction.unfinished)};
  }

  uint16_t offset;     // On the page.
  uint8_t bytes;       // Its length.
  uint8_t unfinished;  // Instructions from it to the end of its block.
};

// The working values of translated code. None is state.
struct Frame {
  uint64_t page_address;  // Of the running code. Translations do not depend on it.
  uint64_t deadline_cycles;
  uint64_t budget;  // Cycles to the deadline. A block pays for itself as it starts.
  Exit (*step)(Frame*, Step, uint32_t argument);
  bool (*refill)(Frame*, Access, uint64_t address);
  const std::byte* (*locate)(Frame*, Link, uint64_t address);
  void* stack_base;  // The host's stack pointer, with no guest call under way.
  // Something that the running code has looked up may no longer hold, so it must return.
  bool disturbed;
};

// Where one architecture's translated code keeps things. It is the same for every machine.
//
// In all of them rbp points at the machine, gs at the TLB's front, and r15 holds the budget.
struct Convention {
  Isa isa;
  // Two host registers that hold no guest's. `pointer` gets the host address of an access.
  int scratch;
  int pointer;
  // In bytes from rbp: the Frame, the architecture's own working values, its state, and its pc.
  int32_t frame;
  int32_t locals;
  int32_t state;
  int32_t pc;
  CodeOffset entry_check_bytes;

  bool operator==(const Convention&) const = default;
};

// The code that all of an architecture's translations share.
struct Routines {
  CodeOffset enter;  // Exit (void* rbp, const void* code), callable from C++.
  CodeOffset leave;  // With Exit::kUntranslated. The pc has been stored.
  // These take a guest address in `scratch`.
  CodeOffset find;  // Called, and returns its code there.
  CodeOffset go_to;
  CodeOffset link;  // Goes there, and completes the Link in `pointer`.
  // These are called with a Step in `scratch`.
  CodeOffset step;
  CodeOffset step_with_argument;  // That is in `pointer`.
  CodeOffset back_out;  // Refunds what is unfinished, and returns its guest address there.
  // For reads and writes. Called after a ProbeTlb of `pointer` by `scratch` has missed, and clears
  // the zero flag if it has mended that.
  std::array<CodeOffset, 2> refill;
  // Takes a trace's offset in the low 16 bits of `scratch`, and a refund in the next 16.
  CodeOffset out_of_budget;
  std::array<CodeOffset, 8> own;  // Numbered by the architecture.
};

}  // namespace coppice::jit
