#pragma once

#include <array>
#include <optional>

#include "machine/x86/cpu/x87/unit.h"

namespace coppice::x86::x87 {

// The 11 bits that tell x87 instructions apart.
constexpr uint16_t Opcode(uint8_t first_byte, uint8_t modrm) {
  return (first_byte & 7) << 8 | modrm;
}

using MemoryOperand = std::array<std::byte, kFloat80Bytes>;

struct HostResult {
  uint16_t exceptions;  // Those that this instruction raised.
  uint16_t condition_codes;
  uint8_t flags;  // The low byte of rflags.
};

// Runs a valid instruction on the host's x87 unit, and updates all of `unit` but its condition
// codes. No exception may be pending. One that the instruction raises never reaches the host, since
// the unit is saved and cleared before anything waits for it.
HostResult RunOnHost(uint16_t opcode, X87State& unit, MemoryOperand* operand = nullptr);

// The two ways in which it does so. The first moves the whole unit in and out of the host's, which
// takes over 100 ns. The second moves only the operands. It serves the common instructions while
// every exception is masked and the stack neither overflows nor underflows, and otherwise changes
// nothing. Its condition codes are only those that the manuals define, and it may count as raised
// an exception that `unit` had already.
HostResult RunWithWholeUnit(uint16_t opcode, X87State& unit, MemoryOperand* operand);
std::optional<HostResult> RunWithOperands(uint16_t opcode, X87State& unit, MemoryOperand* operand);

}  // namespace coppice::x86::x87
