#pragma once

#include <array>
#include <span>

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86::translator {

// An instruction for the host, which Zydis encodes. Registers are named by their numbers.
class HostInstruction {
 public:
  // It starts with the guest's own operands, and with its memory at rsi.
  explicit HostInstruction(const Instruction& in);

  void SetGeneral(unsigned i, int number) {
    operands_[i].kind = Operand::Kind::kGeneral;
    operands_[i].number = number;
  }
  void SetMemory(unsigned i, int base, int32_t displacement) {
    operands_[i].kind = Operand::Kind::kMemory;
    operands_[i].number = base;
    displacement_ = displacement;
  }

  // Empty if there is no such instruction. It lasts until this thread's next call.
  std::span<const uint8_t> Encode() const;

 private:
  struct Encoded;

  void EncodeAfresh(Encoded& encoded) const;

  uint64_t immediate_ = 0;
  int32_t displacement_ = 0;
  std::array<Operand, 4> operands_;
  uint64_t mnemonic_ = ZYDIS_MNEMONIC_INVALID;
};

}  // namespace coppice::x86::translator
