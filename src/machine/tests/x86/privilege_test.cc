// Exceptions, rings, segments and system registers.

#include <functional>

#include "machine/tests/x86/fixture.h"

namespace coppice::x86 {
namespace {

class Rings : public ArenaTest {
 protected:
  using Program = std::function<void()>;

  void Iret(uint64_t target, uint16_t code, uint64_t flags, uint16_t stack) {
    for (const uint64_t value :
         std::array<uint64_t, 5>{stack, Arena::kStack - 256, flags, code, target}) {
      mov(rax, value);
      push(rax);
    }
    Bytes({0x48, 0xcf});
  }
  // Code for ring 3 that ends the run.
  uint64_t UserExit() {
    arena.Put(Arena::kData, 0xcd | kDone << 8);
    return Arena::kData;
  }
  void ExpectEachForbidden(bool in_ring_3, std::initializer_list<Program> programs) {
    for (const Program& program : programs) {
      SCOPED_TRACE(&program - programs.begin());
      StartAgain();
      if (in_ring_3) arena.EnterRing3();
      program();
      EXPECT_EQ(Finish(), kGp);
      EXPECT_EQ(frame.cs, in_ring_3 ? Arena::kUserCode : Arena::kKernelCode);
    }
  }
};

TEST_F(Rings, AFaultInRing3LeavesItsFrameOnTheKernelsStack) {
  arena.EnterRing3();
  cpu().rflags |= kInterruptFlag;
  stc();
  const uint64_t faulting = Here();
  ud2();
  ASSERT_EQ(Finish(), kUd);
  EXPECT_EQ(frame.rip, faulting);
  EXPECT_EQ(frame.cs, Arena::kUserCode);
  EXPECT_EQ(frame.rflags, kFixedFlag | kCarryFlag | kInterruptFlag | kResumeFlag);
  EXPECT_EQ(frame.rsp, Arena::kStack);
  EXPECT_EQ(frame.ss, Arena::kUserData);
  EXPECT_EQ(cpu().gpr[kRsp], Arena::kKernel + Arena::kRing0Stack - 40);
  EXPECT_FALSE(cpu().rflags & kInterruptFlag);
}

TEST_F(Rings, AFaultInRing0AlignsItsOwnStack) {
  push(rax);
  div(ebx);
  ASSERT_EQ(Finish(), kDe);
  EXPECT_EQ(frame.rsp, Arena::kStack - 8);
  EXPECT_EQ(cpu().gpr[kRsp], Arena::kStack - 16 - 40);
}

TEST_F(Rings, FaultsInDeliveryEscalate) {
  arena.Put(Arena::kIdt + 16 * kUd, arena.Get(Arena::kIdt + 16 * kUd) & ~(uint64_t{1} << 47));
  ud2();
  EXPECT_EQ(Finish(), kNp);
  EXPECT_EQ(frame.error_code, kUd * 8 | 3);

  for (const bool has_spare_stack : {true, false}) {
    StartAgain();
    arena.SetGate(kDf, Arena::HandlerOf(kDf), has_spare_stack);
    mov(rsp, Arena::kWindow + 1_MiB);
    push(rax);
    EXPECT_EQ(Finish(), has_spare_stack ? kDf : 0);
    EXPECT_EQ(stop, has_spare_stack ? Stop::kReachedLimit : Stop::kPanicked);
  }
}

TEST_F(Rings, Ring3CannotDoTheKernelsWork) {
  ExpectEachForbidden(/*in_ring_3=*/true,
                      {
                          [&] { hlt(); },
                          [&] { cli(); },
                          [&] { sti(); },
                          [&] { int_(0x21); },
                          [&] { int3(); },
                          [&] { in_(al, 0x71); },
                          [&] { outsb(); },
                          [&] { SetMsr(0xc000'0100, 0); },
                          [&] { SetControl(3, Arena::kRoot); },
                          [&] {
                            Bytes({0x0f, 0x20, 0xd8});
                          },  // mov rax, cr3
                          [&] {
                            Bytes({0x0f, 0x23, 0xc0});
                          },  // mov dr0, rax
                          [&] {
                            Bytes({0x0f, 0x01, 0xf8});
                          },  // swapgs
                          [&] {
                            Bytes({0x0f, 0x01, 0x18});
                          },  // lidt [rax]
                          [&] {
                            mov(eax, 3), Bytes({0x0f, 0x01, 0xd1});
                          },  // xsetbv
                          [&] {
                            mov(ecx, UserExit()), Bytes({0x48, 0x0f, 0x07});
                          },  // sysretq
                          [&] { mov(eax, Arena::kKernelData), mov(ds, ax); },
                          [&] { Iret(UserExit(), Arena::kKernelCode, 0, Arena::kKernelData); },
                      });
}

TEST_F(Rings, Ring0CannotLeave64BitModeOrSetWhatIsReserved) {
  ExpectEachForbidden(/*in_ring_3=*/false,
                      {
                          [&] { SetControl(0, cpu().cr0 & ~kCr0Paging); },
                          [&] { SetControl(3, uint64_t{1} << 63 | Arena::kRoot); },
                          [&] { SetControl(4, cpu().cr4 | 1 << 12); },
                          [&] { SetMsr(0xc000'0080, 0); },
                          [&] { SetMsr(0xc000'0100, uint64_t{1} << 47); },
                          [&] { SetMsr(0x1b, kLocalApicAddress); },
                          [&] { mov(ecx, 0x1234), rdmsr(); },
                          [&] {
                            mov(eax, 5), Bytes({0x0f, 0x01, 0xd1});
                          },  // xsetbv
                          [&] {
                            mov(ecx, UserExit()), Bytes({0x0f, 0x07});
                          },  // sysret, to 32 bits
                          [&] {
                            mov(rcx, uint64_t{1} << 47), Bytes({0x48, 0x0f, 0x07});
                          },
                          [&] { Iret(UserExit(), Arena::kUserCode32, 0, Arena::kUserData); },
                          [&] { Iret(UserExit(), Arena::kUserCode, 0, Arena::kKernelData | 3); },
                          [&] { Iret(uint64_t{1} << 47, Arena::kUserCode, 0, Arena::kUserData); },
                          [&] { mov(eax, Arena::kSpareSelector + 8), mov(ds, ax); },
                      });
}

TEST_F(Rings, Ring3PopsOnlyItsOwnFlags) {
  arena.EnterRing3();
  push(uint32_t{kCarryFlag | kInterruptFlag | kIoPrivilegeFlags | kIdFlag | 1 << 17});
  popf();
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(frame.rflags, kFixedFlag | kCarryFlag | kIdFlag);
}

TEST_F(Rings, IretEntersRing3) {
  Iret(UserExit(), Arena::kUserCode, kInterruptFlag | kZeroFlag, Arena::kUserData);
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(frame.cs, Arena::kUserCode);
  EXPECT_EQ(frame.rflags, kFixedFlag | kInterruptFlag | kZeroFlag);
  EXPECT_EQ(frame.rsp, Arena::kStack - 256);
  EXPECT_EQ(frame.ss, Arena::kUserData);
}

TEST_F(Rings, ASystemCallMasksFlagsAndItsReturnRestoresThem) {
  arena.EnterRing3();
  cpu().rflags |= kInterruptFlag | kDirectionFlag;
  system().syscall_mask = kInterruptFlag;
  syscall();
  int_(kDone);
  system().lstar = Arena::kKernel + Here();
  pushf();
  pop(rbx);
  mov(edx, cs);
  Bytes({0x48, 0x0f, 0x07});  // sysretq
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kRbx], kFixedFlag | kDirectionFlag);
  EXPECT_EQ(cpu().gpr[kRdx], Arena::kKernelCode);
  EXPECT_EQ(frame.rip, Arena::kCode + 4);
  EXPECT_EQ(frame.cs, Arena::kUserCode);
  EXPECT_EQ(frame.ss, Arena::kUserData);
  EXPECT_EQ(frame.rflags, kFixedFlag | kInterruptFlag | kDirectionFlag);
}

TEST_F(Rings, TheTrapFlagStopsAfterTheNextInstruction) {
  push(uint32_t{kTrapFlag});
  popf();
  inc(ebx);
  const uint64_t next = Here();
  inc(ebx);
  ASSERT_EQ(Finish(), kDb);
  EXPECT_EQ(frame.rip, next);
  EXPECT_EQ(system().dr6, kDr6Ones | 1 << 14);
}

TEST_F(Rings, TheBitmapOpensSinglePortsToRing3) {
  arena.EnterRing3();
  arena.Put(Arena::kTss + 102, 128);
  arena.Put(Arena::kTss + 128 + 0x70 / 8, ~uint64_t{2});
  mov(eax, 0x1ff);
  in_(al, 0x71);
  const uint64_t wider = Here();
  in_(ax, 0x71);
  ASSERT_EQ(Finish(), kGp);
  EXPECT_EQ(frame.rip, wider);
  EXPECT_EQ(cpu().gpr[kRax], 0x100);
}

TEST_F(Rings, ASelectorGivesItsBaseAndLimitAndMarksItsDescriptor) {
  constexpr uint64_t kDescriptor = 0x1241'f234'5678'9abc;
  arena.EnterRing3();
  arena.Put(Arena::kGdt + Arena::kSpareSelector, kDescriptor);
  cpu().gs_base = 1;
  mov(gs, ax);
  mov(eax, Arena::kSpareSelector | 3);
  push(rax);
  pop(fs);
  Bytes({0x0f, 0x03, 0xd8});  // lsl ebx, eax
  Bytes({0x0f, 0x02, 0xc8});  // lar ecx, eax
  mov(eax, Arena::kKernelData);
  Bytes({0x0f, 0x03, 0xd8});
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gs_base, 0);
  EXPECT_EQ(cpu().fs_base, 0x1234'5678);
  EXPECT_EQ(cpu().gpr[kRbx], 0x1'9abc);
  EXPECT_EQ(cpu().gpr[kRcx], 0x40'f300);
  EXPECT_FALSE(frame.rflags & kZeroFlag);
  EXPECT_EQ(arena.Get(Arena::kGdt + Arena::kSpareSelector), kDescriptor | uint64_t{1} << 40);
}

TEST_F(Rings, ATaskStateSegmentIsLoadedOnlyOnce) {
  system().tss = {};
  mov(eax, Arena::kTssSelector);
  Bytes({0x0f, 0x00, 0xd8, 0x0f, 0x00, 0xd8});  // ltr ax, twice
  ASSERT_EQ(Finish(), kGp);
  EXPECT_EQ(frame.error_code, Arena::kTssSelector);
  EXPECT_EQ(system().tss.base, Arena::kKernel + Arena::kTss);
  EXPECT_EQ(system().tss.limit, 255);
}

TEST_F(Rings, AFarCallReturns) {
  Bytes({0x48, 0xff, 0x1c, 0x25});  // call far [disp32]
  dd(Arena::kData);
  int_(kDone);
  const uint64_t callee = Here();
  arena.Put(Arena::kData, callee);
  arena.Put(Arena::kData + 8, Arena::kKernelCode);
  mov(rbx, ptr[rsp + 8]);
  Bytes({0x48, 0xca, 8, 0});  // retfq 8
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kRbx], Arena::kKernelCode);
  EXPECT_EQ(frame.rip, callee);
  EXPECT_EQ(frame.rsp, Arena::kStack + 8);
}

}  // namespace
}  // namespace coppice::x86
