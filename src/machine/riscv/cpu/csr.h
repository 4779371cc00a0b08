#pragma once

#include "machine/riscv/cpu/decode.h"

namespace coppice::riscv::isa {

// The numbers of the control and status registers. Bits 9 and 8 are the privilege that one needs,
// and one whose bits 11 and 10 are both set is read-only.
enum Csr : unsigned {
  kFflags = 0x001,
  kFrm = 0x002,
  kFcsr = 0x003,
  kSstatus = 0x100,
  kSie = 0x104,
  kStvec = 0x105,
  kScounteren = 0x106,
  kSenvcfg = 0x10a,
  kSscratch = 0x140,
  kSepc = 0x141,
  kScause = 0x142,
  kStval = 0x143,
  kSip = 0x144,
  kStimecmp = 0x14d,
  kSatp = 0x180,
  kCycle = 0xc00,
  kTime = 0xc01,
  kInstret = 0xc02,
};

// The parts of a CSR instruction's funct3.
enum : unsigned { kCsrWrite = 1, kCsrSet = 2, kCsrClear = 3, kCsrImmediate = 4 };

constexpr unsigned CsrOperationOf(Word word) { return word.funct3() & ~kCsrImmediate; }
constexpr bool WritesCsr(Word word) { return CsrOperationOf(word) == kCsrWrite || word.rs1() != 0; }
constexpr bool IsSfenceVma(Word word) { return (word.bits & 0xfe007fff) == 0x12000073; }

}  // namespace coppice::riscv::isa
