#pragma once

#include <Zydis/Mnemonic.h>

#include <cstdint>

namespace coppice::x86 {

class Cpu;
struct Instruction;

inline constexpr unsigned kMaxInstructionBytes = 15;

// How to go on after an instruction.
enum class Flow : uint8_t {
  kNext,   // To the next instruction.
  kJump,   // To rip, which it may have set.
  kYield,  // Likewise, but the run ends first: the mode, paging or interrupts may have changed.
  kFault,  // It has raised a fault. The run ends, with rip back at the instruction.
};

using Handler = Flow (*)(Cpu&, const Instruction&);

// Numbered as in instructions.
enum class Segment : uint8_t { kEs, kCs, kSs, kDs, kFs, kGs };

enum class Repeat : uint8_t { kNone, kWhileEqual, kWhileUnequal };  // No prefix, 0xf3 and 0xf2.

struct Operand {
  enum class Kind : uint8_t {
    kNone,
    kGeneral,
    kHighByte,  // ah, ch, dh or bh, numbered as the register that holds it.
    kMemory,
    kImmediate,
    kVector,
    kMmx,
    kX87,
    kSegment,
    kControl,
    kDebug,
  };

  Kind kind = Kind::kNone;
  uint8_t number = 0;  // Of a register.
  uint8_t bytes = 0;   // Zero for the areas of fxsave and xsave.

  bool operator==(const Operand&) const = default;
};

// A decoded instruction. It depends on its bytes alone, not on their address or on any state.
struct Instruction {
  static constexpr uint8_t kNoBase = 16;
  static constexpr uint8_t kRipBase = 17;

  Handler handler = nullptr;
  // Extended as the instruction extends it. A branch's counts from the next instruction. The second
  // immediate of `enter` is in bits 16 and up.
  uint64_t immediate = 0;

  // The memory operand.
  uint64_t displacement = 0;
  uint8_t base = kNoBase;
  uint8_t index = 0;
  uint8_t scale = 0;  // Zero if there is no index.
  Segment segment = Segment::kDs;
  uint8_t address_bytes = 8;
  bool plain_address = false;  // 64 bits, with a general register as its base, and not in fs or gs.

  uint8_t length = 0;
  uint8_t operand_bytes = 0;  // The effective operand size.
  ZydisMnemonic mnemonic : 16 = ZYDIS_MNEMONIC_INVALID;
  uint16_t variant = 0;  // For the handler's own use, such as the row of a table.
  Repeat repeat = Repeat::kNone;
  bool vex = false;
  Operand operands[4];  // Those that Intel's syntax shows, in its order.

  bool operator==(const Instruction&) const = default;
};
static_assert(sizeof(Instruction) == 56);

}  // namespace coppice::x86
