#include "machine/x86/translator/host_instruction.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "machine/x86/cpu/cpu_state.h"

namespace coppice::x86::translator {
namespace {

using Key = std::array<uint64_t, 4>;

ZydisRegister GeneralRegister(unsigned number, unsigned bytes) {
  switch (bytes) {
    case 1: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR8, number < 4 ? number : number + 4);
    case 2: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR16, number);
    case 4: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR32, number);
    default: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR64, number);
  }
}

}  // namespace

struct HostInstruction::Encoded {
  Key key = {};
  uint8_t code[kMaxInstructionBytes] = {};
  uint8_t length = 0;
};

HostInstruction::HostInstruction(const Instruction& in)
    : immediate_(in.immediate), mnemonic_(in.mnemonic) {
  std::ranges::copy(in.operands, operands_.begin());
  for (Operand& operand : operands_) {
    if (operand.kind == Operand::Kind::kMemory) operand.number = kRsi;
  }
}

// Translations use a few thousand instructions over and over, since their addresses are near one
// of three registers. Zydis takes ten times as long as a look here.
std::span<const uint8_t> HostInstruction::Encode() const {
  static_assert(std::has_unique_object_representations_v<HostInstruction>);
  constexpr unsigned kIndexBits = 12;
  thread_local std::vector<Encoded> cache(size_t{1} << kIndexBits);
  const auto key = std::bit_cast<Key>(*this);
  uint64_t hash = 0;
  for (const uint64_t word : key) hash = (std::rotl(hash, 23) ^ word) * 0x9e3779b97f4a7c15;
  Encoded& encoded = cache[hash >> (64 - kIndexBits)];
  if (encoded.key != key) {
    encoded.key = key;
    EncodeAfresh(encoded);
  }
  return {encoded.code, encoded.length};
}

void HostInstruction::EncodeAfresh(Encoded& encoded) const {
  ZydisEncoderRequest request = {
      .machine_mode = ZYDIS_MACHINE_MODE_LONG_64,
      .allowed_encodings =
          ZydisEncodableEncoding(ZYDIS_ENCODABLE_ENCODING_LEGACY | ZYDIS_ENCODABLE_ENCODING_VEX),
      .mnemonic = static_cast<ZydisMnemonic>(mnemonic_)};
  for (const Operand& operand : operands_) {
    if (operand.kind == Operand::Kind::kNone) break;
    ZydisEncoderOperand& out = request.operands[request.operand_count++];
    if (operand.kind == Operand::Kind::kImmediate) {
      out.type = ZYDIS_OPERAND_TYPE_IMMEDIATE;
      out.imm.u = immediate_;
    } else if (operand.kind == Operand::Kind::kMemory) {
      out = {.type = ZYDIS_OPERAND_TYPE_MEMORY,
             .mem = {.base = GeneralRegister(operand.number, 8),
                     .displacement = displacement_,
                     .size = operand.bytes}};
    } else if (operand.kind == Operand::Kind::kVector) {
      const auto type = operand.bytes == 32 ? ZYDIS_REGCLASS_YMM : ZYDIS_REGCLASS_XMM;
      out = {.type = ZYDIS_OPERAND_TYPE_REGISTER,
             .reg = {ZydisRegisterEncode(type, operand.number), request.operand_count == 4}};
    } else if (operand.kind == Operand::Kind::kGeneral) {
      out = {.type = ZYDIS_OPERAND_TYPE_REGISTER,
             .reg = {GeneralRegister(operand.number, operand.bytes)}};
    }
  }
  size_t length = sizeof encoded.code;
  const bool exists = ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, encoded.code, &length));
  encoded.length = exists ? length : 0;
}

}  // namespace coppice::x86::translator
