#pragma once

#include <string>

#include "machine/riscv/cpu/sv39.h"

namespace coppice::riscv {

// Answers the call to the Supervisor Binary Interface that is in the hart's registers. There is no
// machine mode: the emulator is the firmware.
PowerRequest AnswerSbiCall(HartState& hart, Mmu& mmu, std::string& console);

}  // namespace coppice::riscv
