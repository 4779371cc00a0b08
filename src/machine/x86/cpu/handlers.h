#pragma once

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

// What choosing a handler needs beyond the Instruction.
struct Encoding {
  uint8_t opcode = 0;
  uint8_t modrm = 0;
  uint8_t vector_bytes = 0;
};

// One for each family of instructions, in the file of that name. It returns null for an instruction
// of another family, and may set `variant` for one of its own.
using HandlerChooser = Handler(Instruction& in, const Encoding& encoding);
HandlerChooser ChooseArithmetic, ChooseBits, ChooseBranch, ChooseMaskedMove, ChooseMove,
    ChooseMultiply, ChooseSaveArea, ChooseShift, ChooseStack, ChooseString, ChooseSystem,
    ChooseVectorMove, ChooseVectorOperation, ChooseX87Arithmetic, ChooseX87Control,
    ChooseX87Transcendental;

}  // namespace coppice::x86
