#include "machine/riscv/translator/region.h"

#include <cstring>

namespace coppice::riscv::translator {

using isa::Op;

Instruction PageDecoder::At(uint64_t offset) const {
  const isa::Decoder& decoder = isa::Decoder::Get();
  isa::Word word = {0};
  std::memcpy(&word.bits, &code_[offset], std::min<uint64_t>(4, kPageBytes - offset));
  Instruction instruction = {Op::kUndecided, word, static_cast<uint16_t>(offset), 4};
  if (isa::IsCompressed(word.bits)) {
    instruction.op = static_cast<Op>(decoder.first_look(word.bits) - isa::kOpCount);
    instruction.word = decoder.expanded(word.bits);
    instruction.bytes = 2;
  } else if (instruction.end() <= kPageBytes) {
    instruction.op = decoder.Decode(word);
  }
  return instruction;
}

jit::Ways Instruction::ways() const {
  using enum jit::Ways::Likelihood;
  if (IsBranch(op)) return {kMaybe, kMaybe, true, false, offset + word.b()};
  if (IsJump(op) && word.rd() != 0) return {kMaybe, kNever, true, true};
  if (op == Op::kJal) return {kNever, kSurely, true, false, offset + word.j()};
  if (op == Op::kJalr || op == Op::kIllegal) return {kNever, kNever, true};
  if (op == Op::kSystem && word.funct3() == 0) return {kSurely, kNever, true, true};
  return {};
}

}  // namespace coppice::riscv::translator
