#include "machine/x86/cpu/vector/unit.h"

namespace coppice::x86 {

bool ReadOtherAsVector(Cpu& cpu, const Instruction& in, unsigned index, Vector& value) {
  const Operand operand = in.operands[index];
  if (operand.bytes == sizeof value) return cpu.Load(cpu.Address(in), value, in.segment);
  value = {};
  if (operand.kind == Operand::Kind::kMmx) {
    value.words[0] = cpu.state().x87.registers[operand.number].significand;
    return true;
  }
  if (operand.bytes < sizeof(HalfVector)) return cpu.ReadOperand(in, index, value.words[0]);
  HalfVector half;
  if (!cpu.Load(cpu.Address(in), half, in.segment)) return false;
  SetLane(value, 0, half);
  return true;
}

bool WriteOtherAsVector(Cpu& cpu, const Instruction& in, const Vector& value) {
  const Operand operand = in.operands[0];
  if (operand.kind == Operand::Kind::kMmx) {
    cpu.state().x87.registers[operand.number] = {value.words[0], 0xffff};
    return true;
  }
  switch (operand.bytes) {
    case sizeof(Vector): return cpu.Store(cpu.Address(in), value, in.segment);
    case sizeof(HalfVector):
      return cpu.Store(cpu.Address(in), Lane<HalfVector>(value, 0), in.segment);
    default: return cpu.WriteOperand(in, 0, value.words[0]);
  }
}

}  // namespace coppice::x86
