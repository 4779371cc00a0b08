#pragma once

#include <type_traits>

#include "machine/x86/cpu/cpu.h"

// Integer operands, for handlers that are compiled for each size and form.
namespace coppice::x86 {

enum class Form { kRegister, kMemory, kImmediate };

template <typename T>
inline constexpr unsigned kBits = 8 * sizeof(T);

template <typename T>
constexpr int64_t Signed(T value) {
  return std::make_signed_t<T>(value);
}

constexpr Flow NextIf(bool succeeded) { return succeeded ? Flow::kNext : Flow::kFault; }

constexpr bool IsMemory(Operand operand) { return operand.kind == Operand::Kind::kMemory; }

// A write of 32 bits clears the upper half. A narrower one keeps the other bits.
template <typename T>
void Assign(uint64_t& reg, T value) {
  reg = sizeof(T) >= 4 ? value : (reg & ~uint64_t{T(-1)}) | value;
}

template <typename T>
T GetRegister(Cpu& cpu, Operand operand) {
  const bool high = sizeof(T) == 1 && operand.kind == Operand::Kind::kHighByte;
  return T(cpu.state().gpr[operand.number] >> (high ? 8 : 0));
}

template <typename T>
void SetRegister(Cpu& cpu, Operand operand, T value) {
  uint64_t& reg = cpu.state().gpr[operand.number];
  if (sizeof(T) == 1 && operand.kind == Operand::Kind::kHighByte) {
    Assign(reg, uint16_t(value << 8 | (reg & 0xff)));
  } else {
    Assign(reg, value);
  }
}

template <Form kForm, typename T>
[[gnu::always_inline]] inline bool Get(Cpu& cpu, const Instruction& in, unsigned index, T& value) {
  if constexpr (kForm == Form::kMemory) return cpu.Load(cpu.Address(in), value, in.segment);
  value = kForm == Form::kImmediate ? T(in.immediate) : GetRegister<T>(cpu, in.operands[index]);
  return true;
}

template <Form kForm, typename T>
[[gnu::always_inline]] inline bool Set(Cpu& cpu, const Instruction& in, unsigned index, T value) {
  if constexpr (kForm == Form::kMemory) return cpu.Store(cpu.Address(in), value, in.segment);
  SetRegister(cpu, in.operands[index], value);
  return true;
}

// Replaces a value in memory with `change(value, rflags)`. It faults as a store does, and then
// leaves the flags as they were.
template <typename T, typename Change>
[[gnu::always_inline]] inline bool ModifyMemory(Cpu& cpu, uint64_t address, Segment segment,
                                                Change change) {
  std::byte buffer[sizeof(T)];
  std::byte* host = cpu.FindForWrite(address, sizeof(T));
  if (host == nullptr) [[unlikely]] {
    if (!cpu.ProbeWrite(address, sizeof(T), segment) || !cpu.Read(address, buffer)) return false;
    host = buffer;
  }
  uint64_t flags = cpu.state().rflags;
  T value;
  std::memcpy(&value, host, sizeof value);
  value = change(value, flags);
  std::memcpy(host, &value, sizeof value);
  if (host == buffer && !cpu.Write(address, buffer)) return false;
  cpu.state().rflags = flags;
  return true;
}

// Likewise for the first operand.
template <typename T, Form kForm, typename Change>
[[gnu::always_inline]] inline bool Modify(Cpu& cpu, const Instruction& in, Change change) {
  if constexpr (kForm == Form::kMemory) {
    return ModifyMemory<T>(cpu, cpu.Address(in), in.segment, change);
  } else {
    const Operand operand = in.operands[0];
    SetRegister<T>(cpu, operand, change(GetRegister<T>(cpu, operand), cpu.state().rflags));
    return true;
  }
}

// These call a generic lambda with an operand's type or form as its template arguments.
template <typename Lambda>
auto BySize(unsigned bytes, Lambda lambda) {
  switch (bytes) {
    case 1: return lambda.template operator()<uint8_t>();
    case 2: return lambda.template operator()<uint16_t>();
    case 4: return lambda.template operator()<uint32_t>();
    default: return lambda.template operator()<uint64_t>();
  }
}

template <typename Lambda>
auto BySizeAndForm(Operand operand, Lambda lambda) {
  return BySize(operand.bytes, [&]<typename T>() {
    return IsMemory(operand) ? lambda.template operator()<T, Form::kMemory>()
                             : lambda.template operator()<T, Form::kRegister>();
  });
}

// With the forms of a destination and a source.
template <typename Lambda>
Handler BySizeAndForms(const Instruction& in, Lambda lambda) {
  return BySizeAndForm(in.operands[0], [&]<typename T, Form kTo>() -> Handler {
    switch (in.operands[1].kind) {
      case Operand::Kind::kImmediate: return lambda.template operator()<T, kTo, Form::kImmediate>();
      case Operand::Kind::kMemory:
        return lambda.template operator()<T, Form::kRegister, Form::kMemory>();
      default: return lambda.template operator()<T, kTo, Form::kRegister>();
    }
  });
}

}  // namespace coppice::x86

// The instance of a handler's template that suits an operand. Further arguments follow those two.
#define COPPICE_X86_INSTANCE(handler, operand, ...)                \
  BySizeAndForm(operand, []<typename T, Form kForm>() -> Handler { \
    return handler<T, kForm __VA_OPT__(, ) __VA_ARGS__>;           \
  })
