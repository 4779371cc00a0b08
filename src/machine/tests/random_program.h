#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "machine/tests/encoding.h"

namespace coppice {

// User-mode code that never traps, and logs the result of each random instruction before it is
// overwritten. So two processors agree on it only if they agree on every instruction, and the first
// word of the log that differs names the instruction at fault. See user_layout.h for its memory.
//
// It ends with the Linux system calls that print its scratch memory and log, and exit.
struct RandomProgram {
  struct Instruction {
    const Encoding* encoding = nullptr;
    uint32_t offset_bytes = 0;
    uint32_t word = 0;
  };

  static RandomProgram Generate(uint64_t seed);

  std::string code;
  std::vector<uint64_t> constants;
  // The instruction whose result is in each word of the log.
  std::vector<Instruction> log;
  // For each encoding, how many random instructions are sure to run. It leaves out the code that
  // loads operands and logs results, code that a branch may skip, and repeats of a loop.
  std::vector<uint64_t> counts = std::vector<uint64_t>(Encoding::All().size());
};

}  // namespace coppice
