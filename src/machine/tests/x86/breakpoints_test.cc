// Breakpoints and watchpoints in the debug registers.

#include "machine/tests/x86/fixture.h"

namespace coppice::x86 {
namespace {

class DebugRegisters : public ArenaTest {
 protected:
  enum Condition : uint64_t { kFetch = 0, kWrite = 1, kReadOrWrite = 3 };
  enum Length : uint64_t { kOneByte = 0, kTwoBytes = 1, kEightBytes = 2, kFourBytes = 3 };

  static constexpr uint64_t kVariable = Arena::kKernel + Arena::kData + 0x100;

  static uint64_t Dr7For(unsigned number, Condition condition, Length length) {
    return 2 << 2 * number | (condition | length << 2) << (16 + 4 * number);
  }
  void Enable(unsigned number, uint64_t address, Condition condition, Length length = kOneByte) {
    system().breakpoints[number] = address;
    system().dr7 |= Dr7For(number, condition, length);
  }
  void SetDebug(uint8_t number, uint64_t value) {
    mov(rax, value);
    Bytes({0x0f, 0x23, uint8_t(0xc0 | number << 3)});
  }
  uint64_t met() { return system().dr6 & ~kDr6Ones; }

  // As Linux's, it goes on with the resume flag set. It counts in r14.
  void CountTrapsAndResume() {
    CodeGenerator handler(kPageBytes, Xbyak::DontSetProtectRWE);
    handler.inc(r14);
    handler.or_(qword[rsp + 16], uint32_t{kResumeFlag});
    handler.dw(0xcf48);  // iretq
    arena.Put(Arena::kCode + 4 * kPageBytes, handler);
    arena.SetGate(kDb, Arena::kKernel + Arena::kCode + 4 * kPageBytes);
  }

  // As Finish, and the end is the same if the machine is saved and loaded after every cycle.
  uint8_t FinishAlsoInPieces() {
    int_(kDone);
    arena.Put(Arena::kCode, *this);
    const auto cache = CodeCache::Create({.capacity_bytes = 4_MiB, .eager = true});
    Machine whole(arena.state);
    const GuestTime end = whole.now() + std::chrono::microseconds(20);
    whole.RunUntil(end);
    MachineState state = arena.state;
    for (GuestTime now; now < end;) {
      Machine piece(std::move(state), cache.get());
      now = piece.now() + GuestDuration(1);
      piece.RunUntil(now);
      if (now == end) {
        EXPECT_EQ(piece.fingerprint(), whole.fingerprint()) << "when it is cut";
      }
      StateFiles files;
      AddStateFiles(piece.Clone(), "", files);
      state = MachineFromStateFiles(files, "").value();
    }
    return Finish();
  }
};

TEST_F(DebugRegisters, AWatchpointTrapsAfterTheStoreThatReachesIt) {
  SetDebug(2, kVariable + 1);  // The length clears the low bits.
  SetDebug(7, Dr7For(2, kWrite, kFourBytes));
  const auto variable = At(kVariable);
  mov(rbx, qword[variable]);
  mov(dword[variable - 4], 1);
  mov(dword[variable + 4], 2);
  mov(word[variable + 3], 0x0707);
  const uint64_t next = Here();
  ASSERT_EQ(FinishAlsoInPieces(), kDb);
  EXPECT_EQ(frame.rip, next);
  EXPECT_EQ(met(), 1 << 2);
  EXPECT_EQ(arena.Get(Arena::kData + 0x100), 0x07'0700'0000);
}

TEST_F(DebugRegisters, OneLoadMeetsEveryWatchpointThatItCovers) {
  Enable(0, kVariable, kReadOrWrite, kEightBytes);
  Enable(1, kVariable + 8, kWrite, kEightBytes);
  Enable(3, kVariable + 14, kReadOrWrite, kTwoBytes);
  movdqu(xmm0, ptr[At(kVariable)]);
  ASSERT_EQ(Finish(), kDb);
  EXPECT_EQ(met(), 0b1001);
}

TEST_F(DebugRegisters, AStoreAcrossPagesMeetsAWatchpointOnTheSecond) {
  const uint64_t page = Arena::kKernel + Arena::kData + kPageBytes;
  Enable(0, page + 2, kWrite);
  mov(byte[At(page)], 0);
  add(qword[At(page - 4)], 1);
  const uint64_t next = Here();
  ASSERT_EQ(Finish(), kDb);
  EXPECT_EQ(frame.rip, next);
}

TEST_F(DebugRegisters, ARepTrapsJustAfterTheElement) {
  Enable(0, kVariable, kWrite);
  mov(rdi, kVariable - 0x100);
  mov(ecx, 0x400);
  const uint64_t fill = Here();
  rep();
  stosb();
  ASSERT_EQ(FinishAlsoInPieces(), kDb);
  EXPECT_EQ(frame.rip, fill);
  EXPECT_EQ(cpu().gpr[kRdi], kVariable + 1);
}

TEST_F(DebugRegisters, AnInstructionThatFaultsMeetsNoWatchpoint) {
  Enable(0, kVariable, kReadOrWrite);
  mov(rsi, kVariable);
  mov(rdi, Arena::kWindow + Arena::kWindowPages * kPageBytes);
  movsb();
  ASSERT_EQ(Finish(), kPf);
  EXPECT_EQ(met(), 0);
}

TEST_F(DebugRegisters, AStepAndAWatchpointShareOneTrap) {
  Enable(1, kVariable, kWrite);
  const auto variable = At(kVariable);
  push(uint32_t{kTrapFlag});
  popf();
  inc(byte[variable]);
  ASSERT_EQ(Finish(), kDb);
  EXPECT_EQ(met(), 1 << 14 | 1 << 1);
}

TEST_F(DebugRegisters, ABreakpointFaultsBeforeItsInstruction) {
  inc(ebx);
  Enable(3, Here(), kFetch);
  inc(ebx);
  ASSERT_EQ(FinishAlsoInPieces(), kDb);
  EXPECT_EQ(frame.rip, system().breakpoints[3]);
  EXPECT_EQ(frame.rflags & kResumeFlag, 0);
  EXPECT_EQ(cpu().gpr[kRbx], 1);
  EXPECT_EQ(met(), 1 << 3);
}

TEST_F(DebugRegisters, TheResumeFlagPassesOneWholeInstruction) {
  CountTrapsAndResume();
  mov(ebx, 3);
  Xbyak::Label again;
  L(again);
  mov(rdi, kVariable);
  mov(ecx, 2 * kPageBytes);
  Enable(0, Here(), kFetch);
  rep();
  stosb();
  dec(ebx);
  jnz(again);
  Enable(1, Here() + 5, kFetch);
  mov(ecx, 4);
  Bytes({0xe2, 0xfe});  // A loop to itself.
  ASSERT_EQ(FinishAlsoInPieces(), kDone);
  EXPECT_EQ(cpu().gpr[kR14], 3 + 4);
}

TEST_F(DebugRegisters, CodeThatIsTranslatedAlreadyTrapsOnlyWhileDr7SaysSo) {
  CountTrapsAndResume();
  Xbyak::Label count_to_ten, start;
  jmp(start);
  L(count_to_ten);
  mov(ecx, 10);
  L("@@");
  inc(dword[At(kVariable)]);
  dec(ecx);
  jnz("@b");
  ret();
  L(start);
  SetDebug(0, kVariable);
  for (const uint64_t dr7 : {uint64_t{0}, Dr7For(0, kWrite, kFourBytes), uint64_t{0}}) {
    SetDebug(7, dr7);
    call(count_to_ten);
  }
  ASSERT_EQ(FinishAlsoInPieces(), kDone);
  EXPECT_EQ(cpu().gpr[kR14], 10);
  EXPECT_EQ(arena.Get(Arena::kData + 0x100), 30);
}

TEST_F(DebugRegisters, WhatIsSlowOnTheHostStallsTheGuest) {
  const auto cycles_for_ten_stores = [&] {
    const auto variable = At(kVariable);
    for (int i = 0; i < 10; ++i) mov(byte[variable], 1);
    rdtsc();
    EXPECT_EQ(Finish(), kDone);
    const uint64_t cycles = cpu().gpr[kRax];
    StartAgain();
    return cycles;
  };
  const uint64_t plain_cycles = cycles_for_ten_stores();
  Enable(0, kVariable + kPageBytes, kWrite);
  EXPECT_EQ(cycles_for_ten_stores(), plain_cycles);
  Enable(0, kVariable + 8, kWrite);
  EXPECT_EQ(cycles_for_ten_stores(), plain_cycles + 10 * 16);
  Enable(0, Here() + 2000, kFetch);
  EXPECT_EQ(cycles_for_ten_stores(), plain_cycles + 11 * 16);
}

TEST_F(DebugRegisters, NoneTrapsInVersion5) {
  arena.state.version = 5;
  Enable(0, kVariable, kWrite);
  Enable(1, Here(), kFetch);
  inc(byte[At(kVariable)]);
  EXPECT_EQ(Finish(), kDone);
}

}  // namespace
}  // namespace coppice::x86
