#include "machine/tests/x86/fixture.h"

namespace coppice::x86 {
namespace {

class Interrupts : public ArenaTest {
 protected:
  static constexpr uint32_t kEndOfInterrupt = 0x80b, kSpurious = 0x80f, kTimerVector = 0x832,
                            kSelf = 0x83f, kDeadline = 0x6e0;
  static constexpr uint64_t kDeadlineMode = 2 << 17, kMasked = 1 << 16;

  Interrupts() { SetMsr(kSpurious, 0x1ff); }
};

TEST_F(Interrupts, TheTimerBreaksALoopAtItsVeryCycle) {
  SetMsr(kTimerVector, kDeadlineMode | 0x40);
  SetMsr(kDeadline, 5000);
  sti();
  Bytes({0xeb, 0xfe});  // jmp .
  arena.SetGate(0x40, Here());
  rdtsc();
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kRax], 5000 + Stalls::Of(arena.state.version).slow_instruction_cycles);
}

TEST_F(Interrupts, OneThatImportedRegistersNeverRoutedComesFirst) {
  Registers& registers = arena.registers();
  registers.io_apic.Store(0, 0x10 + 2 * kFirstVirtioInterrupt);
  registers.io_apic.Store(0x10, 0x40);
  registers.virtio[0].interrupts = 1;
  sti();
  nop();
  EXPECT_EQ(Finish(), 0x40);
}

TEST_F(Interrupts, OneThatImportedRegistersNeverRoutedEndsAHalt) {
  Registers& registers = arena.registers();
  registers.io_apic.Store(0, 0x10 + 2 * kFirstVirtioInterrupt);
  registers.io_apic.Store(0x10, 0x40);
  registers.virtio[0].interrupts = 1;
  cpu().rflags |= kInterruptFlag;
  registers.local_apic.WriteMsr(0x80f, 0x1ff);
  system().halted = true;
  EXPECT_EQ(Finish(), 0x40);
}

TEST_F(Interrupts, AHaltLastsUntilTheTimerUnlessThatIsMasked) {
  for (const uint64_t mask : {uint64_t{0}, kMasked}) {
    StartAgain();
    SetMsr(kSpurious, 0x1ff);
    SetMsr(kTimerVector, kDeadlineMode | mask | 0x40);
    SetMsr(kDeadline, 900'000);
    sti();
    hlt();
    EXPECT_EQ(Finish(), mask ? 0 : 0x40);
    EXPECT_EQ(arena.registers().local_apic.deadline_cycles(), 0);
    EXPECT_LT(cpu().now_cycles - system().idle_cycles, 20);
  }
}

TEST_F(Interrupts, OneInstructionRunsAfterStiAndNoneAfterPopf) {
  SetMsr(kSelf, 0x40);
  sti();
  cli();
  sti();
  inc(ebx);
  inc(ebx);
  ASSERT_EQ(Finish(), 0x40);
  EXPECT_EQ(cpu().gpr[kRbx], 1);

  StartAgain();
  SetMsr(kSpurious, 0x1ff);
  SetMsr(kSelf, 0x40);
  push(uint32_t{kInterruptFlag});
  popf();
  inc(ebx);
  ASSERT_EQ(Finish(), 0x40);
  EXPECT_EQ(cpu().gpr[kRbx], 0);
}

TEST_F(Interrupts, OnlyAHigherClassThanTheTasksAndTheHandlersIsTaken) {
  SetControl(8, 5);
  sti();
  SetMsr(kSelf, 0x51);
  SetMsr(kSelf, 0x52);
  inc(ebx);
  SetControl(8, 4);
  ud2();

  arena.SetGate(0x52, Here());
  sti();
  nop();
  inc(ebx);
  SetMsr(kEndOfInterrupt, 0);
  inc(ebx);
  ASSERT_EQ(Finish(), 0x51);
  EXPECT_EQ(cpu().gpr[kRbx], 2);
}

TEST_F(Interrupts, ALineThatStaysAssertedInterruptsAgainOnlyByLevel) {
  for (const bool by_level : {true, false}) {
    StartAgain();
    SetMsr(kSpurious, 0x1ff);
    mov(dword[At(kIoApicRegion.base)], 0x10 + 2 * kUartInterrupt);
    mov(dword[rbp + 0x10], by_level << 15 | 0x40);
    mov(edx, kUartPorts.base + 1);
    mov(al, 2);  // Interrupt while the transmitter is empty.
    out_(dx, al);

    arena.SetGate(0x40, Here() + 4);
    sti();
    nop();
    ud2();
    Xbyak::Label enough;
    inc(ebx);
    cmp(ebx, 3);
    je(enough);
    SetMsr(kEndOfInterrupt, 0);
    sti();
    nop();
    L(enough);
    ASSERT_EQ(Finish(), kDone);
    EXPECT_EQ(cpu().gpr[kRbx], by_level ? 3 : 1);
  }
}

TEST_F(Interrupts, AnInterruptThatCannotBeDeliveredIsAPanic) {
  system().idt.limit = 0;
  sti();
  SetMsr(kSelf, 0x40);
  inc(ebx);
  Finish();
  EXPECT_EQ(stop, Stop::kPanicked);
  EXPECT_EQ(cpu().gpr[kRbx], 0);
}

using Stalling = ArenaTest;

TEST_F(Stalling, SlowInstructionsTakeGuestTime) {
  const auto time_into = [this](const Xbyak::Reg32& result, auto write) {
    rdtsc();
    mov(result, eax);
    write();
    rdtsc();
    sub(eax, result);
    lea(result, ptr[eax - 2]);
  };
  time_into(r8d, [this] { fld1(); });
  time_into(r9d, [this] { fsin(); });
  time_into(r10d, [this] { fstp(qword[rsp - 8]); });
  time_into(r11d, [this] { addsd(xmm0, xmm1); });
  time_into(ebx, [this] {
    Bytes({0x0f, 0xae, 0x04, 0x24}); /* fxsave [rsp] */
  });
  time_into(ebp, [this] {
    Bytes({0xdd, 0x34, 0x24}); /* fnsave [rsp] */
  });
  time_into(esi, [this] { vgatherdps(xmm0, ptr[rsp + xmm1], xmm2); });
  ASSERT_EQ(Finish(), kDone);
  for (const unsigned result : {kRbx, kRbp, kRsi}) EXPECT_EQ(cpu().gpr[result], 1 + 16);
  EXPECT_EQ(cpu().gpr[kR8], 1 + 16);
  EXPECT_EQ(cpu().gpr[kR9], 1 + 1024);
  EXPECT_EQ(cpu().gpr[kR10], 1 + 16);
  EXPECT_EQ(cpu().gpr[kR11], 1);
}

}  // namespace
}  // namespace coppice::x86
