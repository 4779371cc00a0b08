#pragma once

#include <Zydis/Zydis.h>

#include <optional>
#include <string>
#include <vector>

#include "machine/tests/dice.h"

// Every form of every instruction, found by trying opcodes on Zydis. None of this uses Decode.
namespace coppice::x86 {

struct Disassembly {
  static std::optional<Disassembly> Of(std::vector<uint8_t> bytes);

  std::string_view name() const { return ZydisMnemonicGetString(info.mnemonic); }
  // Whether its name, with or without a leading "v", is among `names`, which spaces separate.
  bool IsOneOf(std::string_view names) const;
  bool IsX87() const {
    return name().starts_with('f') && !name().starts_with("fxsave") &&
           !name().starts_with("fxrstor");
  }
  bool IsString() const { return info.meta.category == ZYDIS_CATEGORY_STRINGOP; }
  bool IsGather() const { return info.meta.isa_set == ZYDIS_ISA_SET_AVX2GATHER; }
  std::string Text() const;

  std::vector<uint8_t> bytes;
  ZydisDecodedInstruction info;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
};

// A mnemonic with one opcode, mandatory prefix and size, and with a memory operand or without.
struct InstructionForm {
  // An instance with random registers, addressing, immediates and optional prefixes.
  Disassembly Draw(Dice& dice) const;

  Disassembly example;
  std::vector<uint8_t> head;    // Up to and including the opcode.
  std::vector<uint8_t> modrms;  // Those with a memory operand all have the same mod and rm.
};

// Those with legacy or VEX encodings.
const std::vector<InstructionForm>& AllForms();
// Those with EVEX, XOP or 3DNow! encodings, of which only `example` is of use.
std::vector<InstructionForm> ForeignForms();

}  // namespace coppice::x86
