#pragma once

#include <array>

#include "machine/x86/cpu/operands.h"
#include "machine/x86/cpu/x87/unit.h"

// What MMX, SSE and AVX instructions share: the checks before them, and their operands.
namespace coppice::x86 {

// These return false after #UD or #NM, or after #MF for MMX.
inline bool CheckUnit(Cpu& cpu, bool enabled) {
  if (enabled && (cpu.state().cr0 & kCr0TaskSwitched) == 0) return true;
  cpu.Raise(enabled ? Exception::kDeviceNotAvailable : Exception::kInvalidOpcode);
  return false;
}
inline bool CheckVectorUnit(Cpu& cpu, const Instruction& in) {
  const CpuState& state = cpu.state();
  return CheckUnit(cpu, in.vex ? (state.cr4 & kCr4OsXsave) && (state.xcr0 & kXcr0Avx)
                               : (state.cr4 & kCr4OsFxsr) && !(state.cr0 & kCr0Emulation));
}
inline bool CheckMmxUnit(Cpu& cpu) {
  return CheckUnit(cpu, !(cpu.state().cr0 & kCr0Emulation)) && x87::CheckNothingPending(cpu);
}

// Returns false after #GP, if the memory operand is not aligned to `bytes`, a power of two.
inline bool CheckAligned(Cpu& cpu, const Instruction& in, unsigned bytes) {
  if ((cpu.Address(in) & (bytes - 1)) == 0) return true;
  cpu.Raise(Exception::kGeneralProtection);
  return false;
}

inline bool HasOperand(const Instruction& in, Operand::Kind kind) {
  for (const Operand& operand : in.operands) {
    if (operand.kind == kind) return true;
  }
  return false;
}

// An instruction's work, after the checks. It returns false after a fault.
using VectorAction = bool(Cpu&, const Instruction&);

template <VectorAction kAction>
Flow OnVectorUnit(Cpu& cpu, const Instruction& in) {
  return NextIf(CheckVectorUnit(cpu, in) && kAction(cpu, in));
}

template <VectorAction kAction>
Flow OnMmxUnit(Cpu& cpu, const Instruction& in) {
  if (HasOperand(in, Operand::Kind::kVector) && !CheckVectorUnit(cpu, in)) return Flow::kFault;
  if (!CheckMmxUnit(cpu) || !kAction(cpu, in)) return Flow::kFault;
  x87::SetStatus(cpu.state().x87, 0, x87::kTop);
  cpu.state().x87.occupied = 0xff;
  return Flow::kNext;
}

template <VectorAction kAction>
Handler VectorHandler(const Instruction& in) {
  return HasOperand(in, Operand::Kind::kMmx) ? OnMmxUnit<kAction> : OnVectorUnit<kAction>;
}

using HalfVector = std::array<uint64_t, 2>;

inline std::byte* Bytes(Vector& vector) { return reinterpret_cast<std::byte*>(vector.words); }

template <typename T>
T Lane(const Vector& vector, unsigned index) {
  T value;
  std::memcpy(&value, reinterpret_cast<const std::byte*>(vector.words) + index * sizeof value,
              sizeof value);
  return value;
}

template <typename T>
void SetLane(Vector& vector, unsigned index, T value) {
  std::memcpy(Bytes(vector) + index * sizeof value, &value, sizeof value);
}

// The parts of ReadVector and WriteVector for operands other than vector registers.
bool ReadOtherAsVector(Cpu& cpu, const Instruction& in, unsigned index, Vector& value);
bool WriteOtherAsVector(Cpu& cpu, const Instruction& in, const Vector& value);

// Reads an operand of any kind. A vector register is read whole, and the others are zero-extended.
inline bool ReadVector(Cpu& cpu, const Instruction& in, unsigned index, Vector& value) {
  const Operand operand = in.operands[index];
  if (operand.kind != Operand::Kind::kVector) return ReadOtherAsVector(cpu, in, index, value);
  value = cpu.state().ymm[operand.number];
  return true;
}

// A write to an xmm register clears the upper half if the instruction has VEX, and else keeps it.
inline void SetVectorRegister(Cpu& cpu, const Instruction& in, Operand operand,
                              const Vector& value) {
  Vector& reg = cpu.state().ymm[operand.number];
  if (operand.bytes == sizeof reg) {
    reg = value;
  } else {
    std::memcpy(reg.words, value.words, 16);
    if (in.vex) std::memset(reg.words + 2, 0, 16);
  }
}

// Writes as much of `value` as the first operand holds.
inline bool WriteVector(Cpu& cpu, const Instruction& in, const Vector& value) {
  if (in.operands[0].kind != Operand::Kind::kVector) return WriteOtherAsVector(cpu, in, value);
  SetVectorRegister(cpu, in, in.operands[0], value);
  return true;
}

}  // namespace coppice::x86
