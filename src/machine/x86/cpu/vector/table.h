#pragma once

#include <cstddef>
#include <vector>

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

// A vector operation that the host runs, by a stub of AVX code that is part of this program.
//
// A stub finds the destination's old value in ymm0, and the last two sources in ymm1 and ymm2, or
// the only one in ymm2. A blend's mask is in ymm3, and the guest's rax and rdx are in the host's.
// It leaves its result in ymm0 and the flags, and may change ymm0 to ymm4, rax and rcx.
struct VectorRow {
  // Which of a mnemonic's forms the row is for.
  enum class Width : uint8_t {
    kMmx,  // Without such a row, MMX uses the low half of kNarrow's result.
    kNarrow,
    kWide,  // With 256 bits, or a 64-bit integer if kSizedByInteger.
  };

  enum Trait : uint16_t {
    kFloat = 1 << 0,          // It obeys mxcsr, and raises exceptions.
    kApproximation = 1 << 1,  // It rounds to nearest, takes denormals as zero, and raises nothing.
    kSetsFlags = 1 << 2,      // It writes the flags, and not its first operand.
    kToRcx = 1 << 3,
    kToXmm0 = 1 << 4,
    kSizedByInteger = 1 << 5,
    kHalfResult = 1 << 6,
    // For a fused multiply-add: the order of its operands, and its lanes.
    kFused132 = 1 << 7,
    kFused213 = 1 << 8,
    kFused231 = 1 << 9,
    kDoubleLanes = 1 << 10,
    kOneLane = 1 << 11,
    kComposed = 1 << 12,  // Of other instructions, so as to choose its NaNs.
  };

  // An instruction that needs an immediate has 256 stubs, `stride` bytes apart.
  struct Stub {
    const std::byte* code;
    size_t stride;
  };

  ZydisMnemonic legacy_mnemonic;
  ZydisMnemonic vex_mnemonic;
  Width width;
  uint16_t traits;
  Stub stub;
};

std::vector<VectorRow> MakeVectorRows();

// That of a decoded instruction, if it has one.
const VectorRow* VectorRowOf(const Instruction& in);
// Whether this host's own VEX instruction gives the row's results, while exceptions are masked.
bool IsHostsOwn(const VectorRow& row);

}  // namespace coppice::x86
