#pragma once

#include <span>
#include <vector>

#include "machine/riscv/cpu/decode.h"
#include "machine/riscv/translator/frame.h"

namespace coppice::riscv::translator {

struct Instruction {
  isa::Op op;  // kUndecided if its second half is on the next page.
  isa::Word word;
  uint16_t offset;  // On the page.
  uint16_t bytes;
  // With the instructions after it in its block. Only a block's last can jump.
  uint16_t unfinished = 0;

  uint64_t end() const { return offset + bytes; }
};

// Blocks in the order in which they usually run. It is entered only at its start, so what is
// learned along it holds to its end, and any branch may leave it.
using Trace = std::vector<Instruction>;
inline constexpr size_t kMaxTraceInstructions = 127;

constexpr bool IsBranch(isa::Op op) { return op >= isa::Op::kBeq && op <= isa::Op::kBgeu; }
constexpr bool IsJump(isa::Op op) { return op == isa::Op::kJal || op == isa::Op::kJalr; }

// Whether a jump is a call or a return, by the conventions of the link register.
constexpr bool IsLink(unsigned index) { return index == 1 || index == 5; }

enum class Extent {
  kWhatHasRun,  // The blocks that the interpreter has counted.
  kEverything,
  kOneTrace,
};

// The traces that can be reached from `start` without leaving the page, making a call, or meeting
// code that is already translated: about one function. The first begins at `start`, and each leads
// to the next where it can.
std::vector<Trace> FindRegion(std::span<const std::byte, kPageBytes> code, CodePage& page,
                              uint64_t start, Extent extent);

}  // namespace coppice::riscv::translator
