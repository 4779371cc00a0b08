#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

// The instruction that `code` begins with, or nothing if it needs more bytes. Bytes that are not an
// instruction of this machine decode to one that raises #UD, or #GP if they run past 15. They
// always need all 15, so that no fault depends on which extensions Zydis knows.
std::optional<Instruction> Decode(std::span<const std::byte> code);
// The same, in place, since a copy would wait for the stores that have just made it.
bool DecodeInto(std::span<const std::byte> code, Instruction& in);
// The same, but always through Zydis.
std::optional<Instruction> DecodeAfresh(std::span<const std::byte> code);

// Of a decoded instruction.
bool IsConditionalJump(const Instruction& in);  // On the flags. Its `variant` is the condition.
bool IsString(const Instruction& in);
bool IsSystem(const Instruction& in);  // The system level executes it.

}  // namespace coppice::x86
