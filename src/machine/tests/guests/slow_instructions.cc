// Endless loops of instructions that the translator leaves to C++, and of code that defeats it.

#include "machine/tests/guests/endless.h"

namespace bare {
namespace {

// Repeats the instruction `word` on f1 to f3, which hold `a` to `c`, and on a0, which holds `a`.
HOSTED_CASE(OneInstruction) {
  const uint64_t code = NewPage();
  constexpr int kCopies = 64;
  for (int i = 0; i < kCopies; ++i) At<uint32_t>(code + 4 * i) = NumberArgument("word");
  At<uint32_t>(code + 4 * kCopies) = Jump(-4 * kCopies);
  const uint64_t a = NumberArgument("a"), b = NumberArgument("b"), c = NumberArgument("c");
  Print("go");
  asm volatile("fmv.d.x f1, %0\n fmv.d.x f2, %1\n fmv.d.x f3, %2\n mv a0, %0\n jr %3" ::"r"(a),
               "r"(b), "r"(c), "r"(code)
               : "a0", "memory");
}

CASE(Arithmetic) { REPEAT_FOR_EVER("addi t0, t0, 1"); }
CASE(Divide) { REPEAT_FOR_EVER("divu t0, %0, %1", "r"(~uint64_t{0}), "r"(3)); }
CASE(AtomicMaximum) { REPEAT_FOR_EVER("amomax.d t0, t0, (%0)", "r"(NewPage())); }
CASE(FailedStoreConditional) { REPEAT_FOR_EVER("sc.d t0, t0, (%0)", "r"(NewPage())); }
CASE(Fences) { REPEAT_FOR_EVER("fence.i\n sfence.vma\n fence"); }

CASE(ReadCounter) { REPEAT_FOR_EVER("rdinstret t0"); }
CASE(WriteFloatFlags) { REPEAT_FOR_EVER("fsflags x0"); }
CASE(WriteStatus) { REPEAT_FOR_EVER("csrw sstatus, %0", "r"(kFloatState)); }
CASE(WriteTimer) { REPEAT_FOR_EVER("csrw 0x14d, %0", "r"(kNever)); }

CASE(BringTimerForward) {
  Print("go");
  for (;;) {
    uint64_t deadline_ns = Now() + 1000;
    asm volatile(".rept 64\n csrw 0x14d, %0\n addi %0, %0, -1\n .endr" : "+r"(deadline_ns));
  }
}

CASE(WaitWithInterruptPending) {
  CSR_WRITE(sie, kSoftwareInterrupt);
  CSR_WRITE(sip, kSoftwareInterrupt);
  REPEAT_FOR_EVER("wfi");
}

CASE(IllegalInstruction) {
  Print("go");
  asm volatile("lla t0, 1f\n csrw stvec, t0\n .balign 4\n 1: unimp" ::: "t0");
}

CASE(FetchFault) {
  AddressSpace().Activate();
  Print("go");
  asm volatile("csrw stvec, %0\n jr %0" ::"r"(8 * kGigapage));
}

CASE(LoadFault) {
  AddressSpace space;
  space.Map(8 * kGigapage, kRam, 0);
  space.Activate();
  Print("go");
  asm volatile("lla t0, 1f\n csrw stvec, t0\n .balign 4\n 1: ld t0, (%0)" ::"r"(8 * kGigapage)
               : "t0");
}

CASE(Interrupt) {
  CSR_WRITE(sie, kSoftwareInterrupt);
  CSR_WRITE(sip, kSoftwareInterrupt);
  Print("go");
  asm volatile("lla t0, 1f\n csrw stvec, t0\n .balign 4\n 1: csrsi sstatus, 2" ::: "t0");
}

CASE(SystemCall) {
  AddressSpace().Activate();
  Print("go");
  asm volatile(
      "lla t0, 1f\n csrw stvec, t0\n lla t0, 2f\n add t0, t0, %0\n csrw sepc, t0\n"
      ".balign 4\n 1: sret\n 2: ecall" ::"r"(AddressSpace::kUserAlias - kRam)
      : "t0");
}

CASE(FirmwareCall) {
  asm volatile("li a7, 0x10\n li a6, 3" ::: "a6", "a7");
  REPEAT_FOR_EVER("li a7, 0x10\n ecall\n ecall\n ecall\n ecall\n ecall\n ecall\n ecall");
}

CASE(FirmwareConsole) {
  Print("go");
  for (;;) Sbi(0x4442434e, 0, 256, kRam);
}

CASE(CodeThatStoresToItsPage) {
  const uint64_t code = NewPage();
  constexpr uint32_t kStoreBelowA0 = 0xfea53c23;
  for (int i = 0; i < 900; ++i) At<uint32_t>(code + 4 * i) = kStoreBelowA0;
  At<uint32_t>(code + 4 * 900) = kReturn;
  Print("go");
  for (;;) reinterpret_cast<void (*)(uint64_t)>(code)(code + kPage);
}

// Pages of jumps, each to the next instruction, that never have the same bytes twice.
[[noreturn]] void RunChangingJumps(uint64_t pages, uint64_t stride, int jumps, int runs) {
  const auto code = [&](uint64_t page) { return kSpread + page * stride * kPage; };
  for (uint64_t page = 0; page < pages; ++page) {
    for (int i = 0; i < jumps; ++i) At<uint32_t>(code(page) + 4 * i) = Jump(4);
    At<uint32_t>(code(page) + 4 * jumps) = kReturn;
  }
  Print("go");
  for (uint64_t change = 0;; ++change) {
    At<uint64_t>(code(change % pages) + kPage - 8) = change;
    for (int run = 0; run < runs; ++run) Call(code(change % pages));
  }
}

CASE(JumpsOnAChangingPage) { RunChangingJumps(1, 1, 1000, 1); }
CASE(JumpsOnManyChangingPages) { RunChangingJumps(16, 256, 70, 1); }
CASE(NewCodeWithoutEnd) { RunChangingJumps(16, 256, 1000, 6); }

CASE(InstructionAcrossPages) {
  const uint64_t code = NewPage() + kPage - 2;
  NewPage();
  At<uint32_t>(code) = Jump(0);
  Print("go");
  Call(code);
}

}  // namespace
}  // namespace bare
