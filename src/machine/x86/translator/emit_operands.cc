// The guest's general registers as operands, and encoding an instruction with the host's in their
// place.

#include <Zydis/Encoder.h>

#include "base/invariant.h"
#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {
namespace {

ZydisRegister GeneralRegister(unsigned number, unsigned bytes) {
  switch (bytes) {
    case 1: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR8, number < 4 ? number : number + 4);
    case 2: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR16, number);
    case 4: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR32, number);
    default: return ZydisRegisterEncode(ZYDIS_REGCLASS_GPR64, number);
  }
}

bool IsGeneral(Operand operand) {
  return operand.kind == Operand::Kind::kGeneral || operand.kind == Operand::Kind::kHighByte;
}

bool AreSameRegister(Operand a, Operand b) { return a.kind == b.kind && a.number == b.number; }

}  // namespace

// It starts with the guest's own operands, and with its memory at rsi.
struct Emitter::HostInstruction {
  explicit HostInstruction(const Instruction& in) {
    request.mnemonic = in.mnemonic;
    for (const Operand& operand : in.operands) {
      if (operand.kind == Kind::kNone) break;
      const unsigned i = request.operand_count++;
      if (operand.kind == Kind::kImmediate) {
        request.operands[i].type = ZYDIS_OPERAND_TYPE_IMMEDIATE;
        request.operands[i].imm.u = in.immediate;
      } else if (operand.kind == Kind::kMemory) {
        SetMemory(i, {Xbyak::util::rsi}, operand.bytes);
      } else if (operand.kind == Kind::kVector) {
        const auto type = operand.bytes == 32 ? ZYDIS_REGCLASS_YMM : ZYDIS_REGCLASS_XMM;
        SetRegister(i, ZydisRegisterEncode(type, operand.number));
        request.operands[i].reg.is4 = i == 3;
      } else if (IsGeneral(operand)) {
        SetRegister(i, GeneralRegister(operand.number, operand.bytes));
      }
    }
  }

  void SetRegister(unsigned i, ZydisRegister name) {
    request.operands[i] = {.type = ZYDIS_OPERAND_TYPE_REGISTER, .reg = {name}};
  }
  void SetMemory(unsigned i, const HostAddress& address, uint16_t bytes) {
    request.operands[i] = {.type = ZYDIS_OPERAND_TYPE_MEMORY,
                           .mem = {.base = GeneralRegister(address.base.getIdx(), 8),
                                   .displacement = address.displacement,
                                   .size = bytes}};
  }
  bool Encode() { return ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, code, &length)); }

  ZydisEncoderRequest request = {
      .machine_mode = ZYDIS_MACHINE_MODE_LONG_64,
      .allowed_encodings =
          ZydisEncodableEncoding(ZYDIS_ENCODABLE_ENCODING_LEGACY | ZYDIS_ENCODABLE_ENCODING_VEX)};
  uint8_t code[kMaxInstructionBytes] = {};
  size_t length = sizeof code;
};

bool Emitter::CanEncode(const Instruction& in) { return HostInstruction(in).Encode(); }

// It leaves the flags alone, and so does Set for any register but rsp.
Xbyak::Reg64 Emitter::Get(unsigned guest, const Reg64& temporary) {
  if (const std::optional<Reg64> home = HomeOf(guest)) return *home;
  if (temporary == pointer) UsePointer();
  if (guest == kRsp) {
    mov(temporary, qword[InLocals(offsetof(Locals, stack_shift))]);
    lea(temporary, ptr[temporary + r14 + unmoved_bytes_]);
  } else {
    mov(temporary, Slot(guest));
  }
  return temporary;
}

void Emitter::Set(unsigned guest, const Reg64& value) {
  NoteWritten(guest);
  if (const std::optional<Reg64> home = HomeOf(guest)) {
    if (*home != value) mov(*home, value);
  } else if (guest != kRsp) {
    mov(Slot(guest), value);
  } else {
    SaveFlagsToChangeThem();
    if (value != scratch) mov(scratch, value);
    CallTo(routines_.own[kSetRsp]);
    unmoved_bytes_ = 0;
    stack_.reset();
  }
}

void Emitter::NoteWritten(unsigned guest) {
  if (near_ && near_->base == guest) near_.reset();
}

Xbyak::Reg64 Emitter::Read(const Placed& in, unsigned index, bool may_use_stack) {
  const Operand operand = in.operands[index];
  if (operand.kind == Kind::kGeneral) return Get(operand.number, scratch);
  INVARIANT(operand.kind == Kind::kMemory && operand.bytes >= 4);
  const HostAddress memory = Locate(Access::kRead, operand.bytes, may_use_stack);
  mov(scratch.changeBit(8 * operand.bytes), ptr[memory.exp()]);
  return scratch;
}

bool Emitter::EmitAsItIs(const Instruction& in, const Form& form) {
  const bool stores = in.operands[0].kind == Kind::kMemory && form.first != kRead;
  return Reencode(in, form, LocateOperand(in, stores ? Access::kWrite : Access::kRead));
}

// An operand that has no home is used in its slot if the form allows, and else in a temporary.
// After the two scratch registers, those are the homes of registers that it does not name.
bool Emitter::Reencode(const Instruction& in, const Form& form, std::optional<HostAddress> memory) {
  const std::span operands(in.operands);
  const auto use_of = [&](Operand operand) {
    unsigned use = 0;
    for (unsigned i = 0; i < operands.size(); ++i) {
      if (AreSameRegister(operands[i], operand))
        use |= i == 0 ? form.first : i == 1 ? form.second : kRead;
    }
    return use;
  };
  const auto times_named = [&](unsigned guest) {
    return std::ranges::count_if(operands,
                                 [&](Operand it) { return IsGeneral(it) && it.number == guest; });
  };

  absl::InlinedVector<unsigned, 2> borrowed;
  unsigned scratch_taken = 0;
  const auto take_temporary = [&] {
    if (++scratch_taken == 1) return scratch;
    if (scratch_taken == 2 && !(memory && memory->base == pointer)) return UsePointer(), pointer;
    for (const unsigned guest : {kR12, kR8}) {
      if (times_named(guest) != 0 || std::ranges::count(borrowed, guest) != 0) continue;
      mov(Slot(borrowed.emplace_back(guest)), *HomeOf(guest));
      return *HomeOf(guest);
    }
    INVARIANT(false);  // No instruction names more than three.
    return scratch;
  };

  BeforeUsing(form.flags);
  HostInstruction host(in);
  std::array<std::optional<Reg64>, 4> temporaries;
  bool has_memory = memory.has_value();
  for (unsigned i = 0; i < operands.size(); ++i) {
    const Operand operand = operands[i];
    if (operand.kind == Kind::kMemory) host.SetMemory(i, *memory, operand.bytes);
    if (!IsGeneral(operand)) continue;
    const unsigned guest = operand.number, use = use_of(operand);
    std::optional<Reg64> place = operand.kind == Kind::kGeneral ? HomeOf(guest) : std::nullopt;
    for (unsigned before = 0; before < i && !place; ++before) {
      if (AreSameRegister(operands[before], operand)) place = temporaries[before];
    }
    // A write of 32 bits would leave the slot's upper half as it was.
    if (!place && !has_memory && (form.may_be_memory >> i & 1) && operand.kind == Kind::kGeneral &&
        guest != kRsp && times_named(guest) == 1 && !((use & kWrite) && operand.bytes == 4)) {
      const int32_t slot = convention_.locals + offsetof(Locals, slots) + 8 * guest;
      host.SetMemory(i, {rbp, slot}, operand.bytes);
      has_memory = true;
      continue;
    }
    if (!place) {
      place = temporaries[i] = take_temporary();
      if (operand.kind == Kind::kHighByte) {
        rorx(place->cvt32(), HomeOf(guest)->cvt32(), 8);
      } else if ((use & kRead) || operand.bytes < 4) {
        Get(guest, *place);
      }
    }
    host.SetRegister(i, GeneralRegister(place->getIdx(), operand.bytes));
  }

  const bool encoded = host.Encode();
  std::optional<Reg64> new_rsp;
  if (encoded) {
    db(host.code, host.length);
    AfterUsing(form.flags);
  }
  for (unsigned i = 0; encoded && i < operands.size(); ++i) {
    const unsigned guest = operands[i].number;
    if (!IsGeneral(operands[i]) || !(use_of(operands[i]) & kWrite)) continue;
    NoteWritten(guest);
    if (!temporaries[i]) continue;
    if (operands[i].kind == Kind::kHighByte) {
      mov(Slot(guest), *HomeOf(guest));
      mov(byte[Slot(guest).getRegExp() + 1], temporaries[i]->cvt8());
      mov(*HomeOf(guest), Slot(guest));
    } else if (guest == kRsp) {
      new_rsp = temporaries[i];
    } else {
      Set(guest, *temporaries[i]);
    }
  }
  if (new_rsp) Set(kRsp, *new_rsp);
  for (const unsigned guest : borrowed) mov(*HomeOf(guest), Slot(guest));
  return encoded;
}

}  // namespace coppice::x86::translator
