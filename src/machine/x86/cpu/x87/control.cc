// The x87 instructions that compute nothing: those for its control word, tags and environment.

#include "machine/x86/cpu/handlers.h"
#include "machine/x86/cpu/operands.h"
#include "machine/x86/cpu/requirements.h"
#include "machine/x86/cpu/x87/image.h"

namespace coppice::x86 {
namespace {

using namespace x87;

// Runs `kAction` if the unit is on and, for an instruction that waits, if nothing is pending.
template <bool kAction(Cpu&, const Instruction&, X87State&), bool kWaits = true>
Flow Checked(Cpu& cpu, const Instruction& in) {
  return NextIf((kWaits ? CheckReady(cpu) : CheckEnabled(cpu)) &&
                kAction(cpu, in, cpu.state().x87));
}

Flow Wait(Cpu& cpu, const Instruction&) {
  constexpr uint64_t kBoth = kCr0MonitorCoprocessor | kCr0TaskSwitched;
  if ((cpu.state().cr0 & kBoth) == kBoth) return cpu.Raise(Exception::kDeviceNotAvailable);
  return NextIf(CheckNothingPending(cpu));
}

bool DoNothing(Cpu&, const Instruction&, X87State&) { return true; }

bool Initialize(Cpu&, const Instruction&, X87State& unit) {
  LoadWords(unit, X87State().control, 0);
  unit.occupied = 0;
  return true;
}

bool ClearExceptions(Cpu&, const Instruction&, X87State& unit) {
  SetStatus(unit, 0, kExceptions | kStackFault | kPending);
  return true;
}

bool FreeRegister(Cpu&, const Instruction& in, X87State& unit) {
  Free(unit, in.operands[0].number);
  if (in.mnemonic == ZYDIS_MNEMONIC_FFREEP) Pop(unit);
  return true;
}

bool StoreStatus(Cpu& cpu, const Instruction& in, X87State& unit) {
  return cpu.WriteOperand(in, 0, unit.status);
}

bool StoreControl(Cpu& cpu, const Instruction& in, X87State& unit) {
  return cpu.WriteOperand(in, 0, unit.control);
}

bool LoadControl(Cpu& cpu, const Instruction& in, X87State& unit) {
  uint64_t control;
  if (!cpu.ReadOperand(in, 0, control)) return false;
  LoadWords(unit, control, unit.status);
  return true;
}

// How an Image lies in memory. With a 0x66 prefix, its environment has fields of 16 bits.
struct Layout {
  explicit Layout(const Instruction& in)
      : field_bytes(in.operand_bytes == 2 ? 2 : 4),
        stack_offset(field_bytes * Image::kFieldCount),
        has_stack(in.mnemonic == ZYDIS_MNEMONIC_FNSAVE || in.mnemonic == ZYDIS_MNEMONIC_FRSTOR),
        bytes(stack_offset + (has_stack ? sizeof(Image::stack) : 0)) {}

  size_t field_bytes;
  size_t stack_offset;
  bool has_stack;
  size_t bytes;
};

bool StoreImage(Cpu& cpu, const Instruction& in, X87State& unit) {
  cpu.Stall();
  const Layout layout(in);
  const Image image = Image::Of(unit);
  std::byte data[sizeof image];
  for (unsigned i = 0; i < Image::kFieldCount; ++i) {
    std::memcpy(data + i * layout.field_bytes, &image.environment[i], layout.field_bytes);
  }
  std::memcpy(data + layout.stack_offset, image.stack, sizeof image.stack);
  if (!cpu.Write(cpu.Address(in), {data, layout.bytes}, in.segment)) return false;
  if (layout.has_stack) return Initialize(cpu, in, unit);
  LoadWords(unit, unit.control | kExceptions, unit.status);
  return true;
}

bool LoadImage(Cpu& cpu, const Instruction& in, X87State& unit) {
  cpu.Stall();
  const Layout layout(in);
  Image image;
  std::byte data[sizeof image];
  if (!cpu.Read(cpu.Address(in), {data, layout.bytes}, in.segment)) return false;
  for (unsigned i = 0; i < Image::kFieldCount; ++i) {
    std::memcpy(&image.environment[i], data + i * layout.field_bytes, layout.field_bytes);
  }
  if (layout.has_stack) {
    std::memcpy(image.stack, data + layout.stack_offset, sizeof image.stack);
    image.Restore(unit);
  } else {
    image.RestoreEnvironment(unit);
  }
  return true;
}

}  // namespace

Handler ChooseX87Control(Instruction& in, const Encoding&) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_FWAIT: return Wait;
    case ZYDIS_MNEMONIC_FNOP: return Checked<DoNothing>;
    case ZYDIS_MNEMONIC_FFREE:
    case ZYDIS_MNEMONIC_FFREEP: return Checked<FreeRegister>;
    case ZYDIS_MNEMONIC_FLDCW: return Checked<LoadControl>;
    case ZYDIS_MNEMONIC_FLDENV:
    case ZYDIS_MNEMONIC_FRSTOR: return Checked<LoadImage>;
    case ZYDIS_MNEMONIC_FDISI8087_NOP:
    case ZYDIS_MNEMONIC_FENI8087_NOP:
    case ZYDIS_MNEMONIC_FSETPM287_NOP: return Checked<DoNothing, false>;
    case ZYDIS_MNEMONIC_FNINIT: return Checked<Initialize, false>;
    case ZYDIS_MNEMONIC_FNCLEX: return Checked<ClearExceptions, false>;
    case ZYDIS_MNEMONIC_FNSTSW: return Checked<StoreStatus, false>;
    case ZYDIS_MNEMONIC_FNSTCW: return Checked<StoreControl, false>;
    case ZYDIS_MNEMONIC_FNSAVE:
    case ZYDIS_MNEMONIC_FNSTENV: return Checked<StoreImage, false>;
    default: return nullptr;
  }
}

bool IsPossibleX87(const X87State& state) {
  X87State loaded = state;
  LoadWords(loaded, loaded.control, loaded.status);
  loaded.occupied &= 0xff;
  for (Float80& reg : loaded.registers) reg = LoadFloat80(&reg);
  return loaded == state;
}

}  // namespace coppice::x86
