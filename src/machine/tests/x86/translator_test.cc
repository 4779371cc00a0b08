// What translated code remembers or guesses, changed under its feet. Finish compares it with the
// interpreter. These are the cases that random programs seldom reach.

#include <xmmintrin.h>

#include <functional>
#include <set>

#include "machine/tests/x86/fixture.h"
#include "machine/x86/cpu/fault.h"

namespace coppice::x86 {
namespace {

class Translator : public ArenaTest {
 protected:
  static constexpr uint64_t kPage = Arena::kKernel + Arena::kData;

  // Runs `body` three times, with ebp counting down, so that it runs with everything cached.
  void Repeat(auto body) {
    mov(ebp, 3);
    const Xbyak::Label again = L();
    body();
    dec(ebp);
    jnz(again);
  }
};

// No two of these sums have the same flags, and the last would hide them all.
TEST_F(Translator, AFaultShowsFlagsThatNoInstructionReads) {
  const std::function<void()> sums[] = {
      [&] { add(r9b, 0x7f); },  [&] { sub(ebx, r9d); }, [&] { cmp(bx, -3); },
      [&] { test(r9b, 0x80); }, [&] { xor_(r9, r9); },  [&] { add(r9, r10), mov(r10, rbx); }};
  std::set<uint64_t> seen;
  for (const auto& sum : sums) {
    StartAgain();
    mov(r9d, 0x81), mov(r10, INT64_MAX), mov(ebx, 0x7fff);
    sum();
    mov(rsi, 2 * Arena::kWindow);
    mov(rax, ptr[rsi]);
    add(eax, 1);
    ASSERT_EQ(Finish(), kPf);
    seen.insert(frame.rflags);
  }
  EXPECT_EQ(seen.size(), std::size(sums));
}

// A trace checks its budget once, for all of its blocks, and an x87 stall then uses some of that.
TEST_F(Translator, AnX87StallLeavesTimeForTheRestOfItsTrace) {
  Xbyak::Label never;
  fld1();
  mov(ebp, 1);
  const Xbyak::Label again = L();
  fmul(st0, st0);
  for (int block = 0; block < 4; ++block) {
    for (int i = 0; i < 20; ++i) inc(rbx);
    test(ebp, ebp);
    jz(never, T_NEAR);
  }
  jmp(again, T_NEAR);
  L(never);
  arena.Put(Arena::kCode, *this);
  const auto cache = CodeCache::Create({.capacity_bytes = 4_MiB, .eager = true});
  Machine machine(arena.state), translated(arena.state, cache.get());
  for (int step_ns = 1; step_ns < 600; ++step_ns) {
    const GuestTime limit = machine.now() + std::chrono::nanoseconds(step_ns);
    ASSERT_EQ(translated.RunUntil(limit), machine.RunUntil(limit));
    ASSERT_EQ(translated.fingerprint(), machine.fingerprint()) << "in a step of " << step_ns;
  }
  EXPECT_GT(std::get<Registers>(machine.Clone().registers).cpu.gpr[kRbx], 50'000);
}

TEST_F(Translator, AReturnToAddressOneMatchesNoCall) {
  arena.Put(1, 0xcd | kDone << 8);  // int
  push(rax);
  pop(rax);
  push(1);
  ret();
  EXPECT_EQ(Finish(), kDone);
  EXPECT_EQ(frame.rip, 3);
}

TEST_F(Translator, AnInstructionAcrossPagesBecomesAnother) {
  arena.Put(Arena::kData + kPageBytes - 1, 0xc3'0f'e3'80);  // and bl, 15; ret
  mov(rsi, kPage + kPageBytes - 1);
  Repeat([&] { call(rsi); });
  mov(byte[rsi + 1], 0xc3);  // add bl, 15
  Repeat([&] {
    mov(ebx, 0x79);
    call(rsi);
    pushf();
    pop(r8);
  });
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kRbx], 0x88);
  EXPECT_EQ(cpu().gpr[kR8] & (kAuxiliaryFlag | kOverflowFlag), kAuxiliaryFlag | kOverflowFlag);
}

// Each has a guard for its bytes on the second page, which fails the first time, and then another.
TEST_F(Translator, AnInstructionAcrossPagesKeepsTheUpperHalvesOfVectors) {
  const std::function<void(CodeGenerator&)> crossings[] = {
      [&](CodeGenerator& code) { code.call(rbx); },
      [&](CodeGenerator& code) { code.jmp(ptr[rsp]); },
      [&](CodeGenerator& code) { code.push(qword[rsp]); },
      [&](CodeGenerator& code) { code.rep(), code.ret(); }};
  for (const auto& cross : crossings) {
    StartAgain();
    CodeGenerator code(kPageBytes, Xbyak::DontSetProtectRWE);
    code.vpcmpeqb(ymm1, ymm1, ymm1);
    const uint64_t offset = kPageBytes - 1 - code.getSize();
    cross(code);
    mov(rbx, kPage + offset + code.getSize());
    code.int_(kDone);
    arena.Put(Arena::kData + offset, code);
    push(rbx);
    mov(rsi, kPage + offset);
    jmp(rsi);
    ASSERT_EQ(Finish(), kDone);
    EXPECT_EQ(cpu().ymm[1].words[3], UINT64_MAX);
  }
}

// rsp is on another page than the loads.
TEST_F(Translator, AFrameStaysOnItsPageThroughAStep) {
  mov(rsp, Arena::kWindow + kPageBytes);
  mov(qword[rsp], 1);
  mov(qword[rsp - 8], 2);
  mov(rdi, Arena::kData + 3 * kPageBytes - 4);
  Repeat([&] {
    add(r8, qword[rsp - 8]);
    mov(rax, qword[rdi]);  // It crosses pages, so it is a step.
    add(r8, qword[rsp - 8]);
  });
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kR8], 12);
}

TEST_F(Translator, AKeptWindowIsRemappedInsideATrace) {
  arena.Put(Arena::kData, 1);
  arena.Put(Arena::kData + kPageBytes, 10);
  mov(rbx, Arena::kWindow);
  mov(rsi, Arena::kWindowEntries[0]);
  Repeat([&] {
    add(r8, qword[rbx]);
    xor_(qword[rsi], kPageBytes);
    add(r9, r9);
    add(r9, qword[rbx]);
  });
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kR8], 1 + 10 + 1);
  EXPECT_EQ(cpu().gpr[kR9], 4 * 10 + 2 * 1 + 10);
}

TEST_F(Translator, AKeptWindowFollowsAPageThatIsCopiedOnWrite) {
  mov(rbx, kPage);
  Repeat([&] {
    lea(rsi, ptr[rbx + 8]);
    add(r8, qword[rbx]);
    mov(qword[rsi], 5);
    add(r8, qword[rbx + 8]);
    add(rbx, kPageBytes);
  });
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kR8], 15);
}

TEST_F(Translator, NarrowShiftsTakeEveryCount) {
  const std::function<void()> shifts[] = {[&] { shl(bl, cl); }, [&] { shr(bh, cl); },
                                          [&] { sar(bl, cl); }, [&] { shl(bx, cl); },
                                          [&] { shr(bx, cl); }, [&] { sar(bx, cl); }};
  mov(ecx, 63);
  const Xbyak::Label again = L();
  for (const auto& shift : shifts) {
    or_(ebx, -1);
    shift();
    adc(r8, 0);
  }
  dec(ecx);
  jns(again);
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kR8], 2 * (7 + 7 + 31 + 15 + 15 + 31));
}

TEST_F(Translator, TheStackIsRemappedInsideATrace) {
  arena.Put(Arena::kData + 8, 1);
  arena.Put(Arena::kData + kPageBytes + 8, 10);
  mov(rsp, Arena::kWindow + 64);
  mov(rsi, Arena::kWindowEntries[0]);
  Repeat([&] {
    mov(qword[rsp], 0);
    add(r8, qword[rsp - 56]);
    xor_(qword[rsi], kPageBytes);
    add(r9, qword[rsp - 56]);
  });
  mov(rsp, Arena::kStack);
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().gpr[kR8], 12);
  EXPECT_EQ(cpu().gpr[kR9], 21);
}

TEST_F(Translator, NoDivisionFaultsTheHost) {
  for (const int64_t divisor : {0, -1}) {
    for (const int bits : {32, 64}) {
      StartAgain();
      mov(rax, uint64_t{1} << (bits - 1));
      mov(rdx, -1);
      mov(rcx, divisor);
      idiv(rcx.changeBit(bits));
      EXPECT_EQ(Finish(), kDe);
    }
  }
}

TEST_F(Translator, VectorsStopWhileTheirUnitIsOff) {
  arena.Put(Arena::kData, 0xc3'c1'fe'0f'66);  // paddd xmm0, xmm1; ret
  mov(rsi, kPage);
  Repeat([&] { call(rsi); });
  SetControl(0, cpu().cr0 | kCr0TaskSwitched);
  call(rsi);
  EXPECT_EQ(Finish(), static_cast<uint8_t>(Exception::kDeviceNotAvailable));
  EXPECT_EQ(frame.rip, kPage);
}

// The clone is made before its parent has run an instruction with the unit off.
TEST_F(Translator, ACloneInheritsNoCodeOfAnotherMode) {
  arena.Put(Arena::kData, 0xc3'c1'fe'0f'66);  // paddd xmm0, xmm1; ret
  mov(rsi, kPage);
  Repeat([&] { call(rsi); });
  SetControl(0, cpu().cr0 | kCr0TaskSwitched);
  const uint64_t after_the_switch = Here();
  call(rsi);
  int_(kDone);
  arena.Put(Arena::kCode, *this);

  const auto cache = CodeCache::Create({.capacity_bytes = 4_MiB, .eager = true});
  Machine parent(arena.state, cache.get());
  while (std::get<Registers>(parent.state().registers).cpu.rip != after_the_switch)
    parent.RunUntil(parent.now() + GuestDuration(1));
  Machine clone(parent.Clone(), cache.get(), parent.ListKernelCode());
  for (Machine* machine : {&parent, &clone}) machine->RunUntil(GuestTimeFromNs(1000));
  EXPECT_EQ(std::get<Registers>(clone.state().registers).cpu.gpr[kR15],
            static_cast<uint8_t>(Exception::kDeviceNotAvailable));
  EXPECT_EQ(clone.fingerprint(), parent.fingerprint());
}

TEST_F(Translator, TheHostsMxcsrIsItsOwnAgain) {
  const uint32_t before = _mm_getcsr();
  cpu().mxcsr |= 0xe040;  // Toward zero, and no denormals.
  Repeat([&] { divsd(xmm0, xmm1); });
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(cpu().mxcsr & 1, 1) << "0 / 0 is invalid";
  EXPECT_EQ(_mm_getcsr() | 0x20, before | 0x20);  // The host's own sums may be inexact.
}

}  // namespace
}  // namespace coppice::x86
