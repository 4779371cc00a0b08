// The guest's general registers as operands, and encoding an instruction with the host's in their
// place.

#include "base/invariant.h"
#include "machine/x86/translator/emitter.h"
#include "machine/x86/translator/host_instruction.h"

namespace coppice::x86::translator {
namespace {

bool IsGeneral(Operand operand) {
  return operand.kind == Operand::Kind::kGeneral || operand.kind == Operand::Kind::kHighByte;
}

bool AreSameRegister(Operand a, Operand b) { return a.kind == b.kind && a.number == b.number; }

}  // namespace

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
  for (std::optional<KeptWindow>& kept : kept_) {
    if (kept && kept->window.base == guest) kept.reset();
  }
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
    for (const unsigned guest : {kRbx, kRax}) {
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
    if (operand.kind == Kind::kMemory)
      host.SetMemory(i, memory->base.getIdx(), memory->displacement);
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
      host.SetMemory(i, rbp.getIdx(), slot);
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
    host.SetGeneral(i, place->getIdx());
  }

  const std::span code = host.Encode();
  const bool encoded = !code.empty();
  std::optional<Reg64> new_rsp;
  if (encoded) {
    db(code.data(), code.size());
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
