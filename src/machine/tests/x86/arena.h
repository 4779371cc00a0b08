#pragma once

#include <xbyak/xbyak.h>

#include "machine/boot.h"
#include "machine/x86/system/descriptor.h"
#include "machine/x86/system/paging.h"

namespace coppice::x86 {

// An ELF kernel with one segment, which is entered at its first byte.
std::string ElfKernelOf(std::string_view code, uint64_t address);

// A small machine that is set up as a kernel would leave it, to run a few lines of assembly.
//
// All RAM is mapped twice: at zero for ring 3, and at kKernel for ring 0. The pages from kData on
// are also at kWindow, through four entries with clear accessed and dirty bits. Each vector's
// handler puts its number in r15, and halts.
class Arena {
 public:
  static constexpr uint64_t kKernel = 0xffff'8000'0000'0000;
  static constexpr uint64_t kWindow = uint64_t{1} << 39;
  static constexpr uint64_t kWindowPages = 8;

  // Physical addresses.
  static constexpr uint64_t kCode = 0x10'0000, kHandlers = 0x12'0000;
  static constexpr uint64_t kGdt = 0x13'0000, kIdt = 0x13'1000, kTss = 0x13'2000;
  static constexpr uint64_t kRoot = 0x14'0000;
  static constexpr uint64_t kData = 0x18'0000;
  // The tops of stacks: the first, the one that ring 0 is entered on, and interrupt stack 1.
  static constexpr uint64_t kStack = 0x1a'0000, kRing0Stack = 0x1b'0000, kSpareStack = 0x1c'0000;
  // The entries that lead to the window's first page, by level.
  static constexpr uint64_t kWindowEntries[] = {0x15'0000, 0x15'1000, 0x15'2000, kRoot + 8};

  static constexpr uint16_t kKernelCode = 0x10, kKernelData = 0x18, kUserCode32 = 0x23;
  static constexpr uint16_t kUserData = 0x2b, kUserCode = 0x33, kTssSelector = 0x40;
  static constexpr uint16_t kSpareSelector = 0x50;  // The last in the GDT. It is zero.
  static constexpr uint8_t kDone = 0x80;            // The one vector that ring 3 may call.

  explicit Arena(Pool& pool, uint64_t memory_bytes = 4_MiB);

  Registers& registers() { return std::get<Registers>(state.registers); }
  uint64_t Get(uint64_t physical) const;
  void Put(uint64_t physical, uint64_t word);
  void Put(uint64_t physical, const Xbyak::CodeGenerator& code);

  static uint64_t HandlerOf(uint8_t vector) { return kKernel + kHandlers + 8 * vector; }
  void SetGate(uint8_t vector, uint64_t target, uint64_t stack_index = 0);
  void EnterRing3();

  MachineState state;
};

}  // namespace coppice::x86
