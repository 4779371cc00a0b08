#include "machine/x86/cpu/decode.h"

#include <Zydis/Decoder.h>

#include <algorithm>

#include "base/invariant.h"
#include "machine/x86/cpu/cpu.h"
#include "machine/x86/cpu/form_cache.h"
#include "machine/x86/cpu/handlers.h"

namespace coppice::x86 {
namespace {

using Kind = Operand::Kind;

ZydisDecoder MakeDecoder() {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  // Without these extensions, their encodings are no-ops. endbr64 is one.
  for (const auto mode :
       {ZYDIS_DECODER_MODE_MPX, ZYDIS_DECODER_MODE_CET, ZYDIS_DECODER_MODE_CLDEMOTE}) {
    ZydisDecoderEnableMode(&decoder, mode, false);
  }
  return decoder;
}

// A mnemonic is not enough: popcnt, for one, has a form in an extension that the machine lacks.
bool IsOffered(ZydisISASet set) {
  switch (set) {
    case ZYDIS_ISA_SET_AES:
    case ZYDIS_ISA_SET_AVX:
    case ZYDIS_ISA_SET_AVX2:
    case ZYDIS_ISA_SET_AVX2GATHER:
    case ZYDIS_ISA_SET_AVXAES:
    case ZYDIS_ISA_SET_BMI1:
    case ZYDIS_ISA_SET_BMI2:
    case ZYDIS_ISA_SET_CLFSH:
    case ZYDIS_ISA_SET_CMOV:
    case ZYDIS_ISA_SET_CMPXCHG16B:
    case ZYDIS_ISA_SET_F16C:
    case ZYDIS_ISA_SET_FAT_NOP:
    case ZYDIS_ISA_SET_FCMOV:
    case ZYDIS_ISA_SET_FMA:
    case ZYDIS_ISA_SET_FXSAVE:
    case ZYDIS_ISA_SET_FXSAVE64:
    case ZYDIS_ISA_SET_I186:
    case ZYDIS_ISA_SET_I286PROTECTED:
    case ZYDIS_ISA_SET_I286REAL:
    case ZYDIS_ISA_SET_I386:
    case ZYDIS_ISA_SET_I486REAL:
    case ZYDIS_ISA_SET_I86:
    case ZYDIS_ISA_SET_INVPCID:
    case ZYDIS_ISA_SET_LAHF:
    case ZYDIS_ISA_SET_LONGMODE:
    case ZYDIS_ISA_SET_LZCNT:
    case ZYDIS_ISA_SET_MOVBE:
    case ZYDIS_ISA_SET_PAUSE:
    case ZYDIS_ISA_SET_PCLMULQDQ:
    case ZYDIS_ISA_SET_PENTIUMMMX:
    case ZYDIS_ISA_SET_PENTIUMREAL:
    case ZYDIS_ISA_SET_POPCNT:
    case ZYDIS_ISA_SET_PPRO:
    case ZYDIS_ISA_SET_PREFETCHWT1:
    case ZYDIS_ISA_SET_PREFETCH_NOP:
    case ZYDIS_ISA_SET_RDPID:
    case ZYDIS_ISA_SET_RDPMC:
    case ZYDIS_ISA_SET_RDRAND:
    case ZYDIS_ISA_SET_RDSEED:
    case ZYDIS_ISA_SET_RDTSCP:
    case ZYDIS_ISA_SET_RDWRFSGS:
    case ZYDIS_ISA_SET_SMAP:
    case ZYDIS_ISA_SET_SSE:
    case ZYDIS_ISA_SET_SSE2:
    case ZYDIS_ISA_SET_SSE2MMX:
    case ZYDIS_ISA_SET_SSE3:
    case ZYDIS_ISA_SET_SSE3X87:
    case ZYDIS_ISA_SET_SSE4:
    case ZYDIS_ISA_SET_SSE42:
    case ZYDIS_ISA_SET_SSEMXCSR:
    case ZYDIS_ISA_SET_SSE_PREFETCH:
    case ZYDIS_ISA_SET_SSSE3:
    case ZYDIS_ISA_SET_SSSE3MMX:
    case ZYDIS_ISA_SET_X87:
    case ZYDIS_ISA_SET_XSAVE: return true;
    default: return false;
  }
}

Operand RegisterOperand(ZydisRegister name) {
  const auto number = uint8_t(ZydisRegisterGetId(name));
  switch (ZydisRegisterGetClass(name)) {
    case ZYDIS_REGCLASS_GPR8:  // Zydis numbers ah to bh from 4, and spl from 8.
      return {number / 4 == 1 ? Kind::kHighByte : Kind::kGeneral,
              uint8_t(number < 4 ? number : number - 4), 1};
    case ZYDIS_REGCLASS_GPR16: return {Kind::kGeneral, number, 2};
    case ZYDIS_REGCLASS_GPR32: return {Kind::kGeneral, number, 4};
    case ZYDIS_REGCLASS_GPR64: return {Kind::kGeneral, number, 8};
    case ZYDIS_REGCLASS_X87: return {Kind::kX87, number, 10};
    case ZYDIS_REGCLASS_MMX: return {Kind::kMmx, number, 8};
    case ZYDIS_REGCLASS_XMM: return {Kind::kVector, number, 16};
    case ZYDIS_REGCLASS_YMM: return {Kind::kVector, number, 32};
    case ZYDIS_REGCLASS_SEGMENT: return {Kind::kSegment, number, 2};
    case ZYDIS_REGCLASS_CONTROL: return {Kind::kControl, number, 8};
    case ZYDIS_REGCLASS_DEBUG: return {Kind::kDebug, number, 8};
    default: return {};
  }
}

void SetAddress(Instruction& in, const ZydisDecodedOperandMem& memory,
                const ZydisDecodedInstructionRaw& raw) {
  // Zydis 4.0 takes this form, after 0x67 and REX.B, for r13d with no displacement.
  const bool no_base = raw.modrm.mod == 0 && raw.modrm.rm == 4 && raw.sib.base == 5;
  in.displacement = raw.disp.value;
  if (memory.base == ZYDIS_REGISTER_RIP || memory.base == ZYDIS_REGISTER_EIP) {
    in.base = Instruction::kRipBase;
  } else if (memory.base != ZYDIS_REGISTER_NONE && !no_base) {
    in.base = ZydisRegisterGetId(memory.base);
  }
  if (memory.index != ZYDIS_REGISTER_NONE) {
    in.index = ZydisRegisterGetId(memory.index);
    in.scale = memory.scale;
  }
  if (in.segment != Segment::kDs) return;
  if (in.base == kRsp || in.base == kRbp) in.segment = Segment::kSs;
  in.plain_address = in.base < Instruction::kNoBase && in.address_bytes == 8;
}

Instruction Compact(const ZydisDecodedInstruction& decoded, const ZydisDecodedOperand* operands) {
  Instruction in;
  in.length = decoded.length;
  in.mnemonic = decoded.mnemonic;
  in.operand_bytes = decoded.operand_width / 8;
  in.address_bytes = decoded.address_width / 8;
  in.vex = decoded.encoding == ZYDIS_INSTRUCTION_ENCODING_VEX;
  if (decoded.attributes & ZYDIS_ATTRIB_HAS_SEGMENT_FS) in.segment = Segment::kFs;
  if (decoded.attributes & ZYDIS_ATTRIB_HAS_SEGMENT_GS) in.segment = Segment::kGs;
  for (const auto& prefix : std::span(decoded.raw.prefixes, decoded.raw.prefix_count)) {
    if (prefix.value == 0xf3) in.repeat = Repeat::kWhileEqual;
    if (prefix.value == 0xf2) in.repeat = Repeat::kWhileUnequal;
  }

  unsigned immediates = 0;
  for (unsigned i = 0; i < decoded.operand_count_visible; ++i) {
    const ZydisDecodedOperand& operand = operands[i];
    const auto bytes = uint8_t(operand.size / 8 <= UINT8_MAX ? operand.size / 8 : 0);
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      in.operands[i] = RegisterOperand(operand.reg.value);
    } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      in.operands[i] = {Kind::kMemory, 0, bytes};
      SetAddress(in, operand.mem, decoded.raw);
    } else {
      in.operands[i] = {Kind::kImmediate, 0, bytes};
      in.immediate |= operand.imm.value.u << (16 * immediates++);
    }
  }
  return in;
}

Handler ChooseHandler(Instruction& in, const ZydisDecodedInstruction& decoded) {
  const auto& modrm = decoded.raw.modrm;
  const Encoding encoding = {.opcode = decoded.opcode,
                             .modrm = uint8_t(modrm.mod << 6 | modrm.reg << 3 | modrm.rm),
                             .vector_bytes = uint8_t(decoded.avx.vector_length / 8)};
  // The system's come first, since they include forms of mov, push, pop, call, jmp and ret.
  for (HandlerChooser* choose :
       {ChooseSystem, ChooseMove, ChooseArithmetic, ChooseBranch, ChooseStack, ChooseShift,
        ChooseMultiply, ChooseBits, ChooseString, ChooseVectorMove, ChooseVectorOperation,
        ChooseMaskedMove, ChooseSaveArea, ChooseX87Arithmetic, ChooseX87Control,
        ChooseX87Transcendental}) {
    if (const Handler handler = choose(in, encoding)) return handler;
  }
  return nullptr;
}

template <Exception kException>
Flow Refuse(Cpu& cpu, const Instruction&) {
  return cpu.Raise(kException);
}

Dissection Dissect(const Instruction& in, const ZydisDecodedInstructionRaw& raw) {
  const auto has = [&](Kind kind) {
    return std::ranges::count(in.operands, kind, &Operand::kind) != 0;
  };
  const uint8_t displacement_bytes = raw.disp.size / 8, immediate_bytes = raw.imm[0].size / 8;
  // A blend's last byte names a register.
  if (raw.imm[1].size != 0 || (displacement_bytes != 0 && !has(Kind::kMemory)) ||
      (immediate_bytes != 0 && !has(Kind::kImmediate))) {
    return {in};
  }
  return {in,
          uint8_t(in.length - displacement_bytes - immediate_bytes),
          displacement_bytes,
          immediate_bytes,
          raw.imm[0].is_signed != 0,
          immediate_bytes != 0 && (has(Kind::kVector) || has(Kind::kMmx))};
}

}  // namespace

std::optional<Instruction> Decode(std::span<const std::byte> code) {
  Instruction in;
  return DecodeInto(code, in) ? std::optional(in) : std::nullopt;
}

bool DecodeInto(std::span<const std::byte> code, Instruction& in) {
  if (FormCache::ForThisThread().Find(code, in)) return true;
  const std::optional<Instruction> fresh = DecodeAfresh(code);
  if (fresh) in = *fresh;
  return fresh.has_value();
}

std::optional<Instruction> DecodeAfresh(std::span<const std::byte> code) {
  static const ZydisDecoder decoder = MakeDecoder();
  ZydisDecoderContext context;
  ZydisDecodedInstruction decoded;
  const ZyanStatus status =
      ZydisDecoderDecodeInstruction(&decoder, &context, code.data(), code.size(), &decoded);
  if (ZYAN_SUCCESS(status) && IsOffered(decoded.meta.isa_set)) {
    ZydisDecodedOperand operands[std::extent_v<decltype(Instruction::operands)>];
    const uint8_t count = decoded.operand_count_visible;
    INVARIANT(count <= std::size(operands));
    if (ZYAN_SUCCESS(ZydisDecoderDecodeOperands(&decoder, &context, &decoded, operands, count))) {
      Instruction in = Compact(decoded, operands);
      in.handler = ChooseHandler(in, decoded);
      if (in.handler != nullptr) {
        FormCache::ForThisThread().Add(code, Dissect(in, decoded.raw));
        return in;
      }
    }
  }
  if (code.size() < kMaxInstructionBytes) return std::nullopt;
  return Instruction{.handler = status == ZYDIS_STATUS_INSTRUCTION_TOO_LONG
                                    ? Refuse<Exception::kGeneralProtection>
                                    : Refuse<Exception::kInvalidOpcode>,
                     .length = kMaxInstructionBytes};
}

}  // namespace coppice::x86
