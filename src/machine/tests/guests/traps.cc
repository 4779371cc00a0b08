// Exceptions, privilege, and the control and status registers.

#include "machine/tests/guests/attempt.h"
#include "machine/tests/guests/cases.h"

namespace bare {
namespace {

constexpr uint64_t kNowhere = 0x4000'0000;
constexpr uint64_t kRamEnd = kRam + (64 << 20);

bool IsIllegal(uint64_t code, uint64_t status = kAsSupervisor) {
  const Outcome outcome = Attempt(code, {kFreeMemory}, status);
  return outcome.cause == kIllegalInstruction && outcome.pc == code && outcome.a0 == kFreeMemory;
}

CASE(TrapRecordsWhereAndWhy) {
  const uint64_t code = CODE("li a0, 7\n .word 0xffffffff\n li a0, 8");
  const Outcome outcome = Attempt(code, {}, kAsSupervisor | kInterruptsWereOn);
  REQUIRE_TRAP(outcome, kIllegalInstruction, 0xffffffff);
  REQUIRE_EQ(outcome.pc, code + 4);
  REQUIRE_EQ(outcome.a0, 7);
  constexpr uint64_t kStack = kWasSupervisor | kInterruptsWereOn | kInterruptsOn;
  REQUIRE_EQ(outcome.status & kStack, kWasSupervisor | kInterruptsWereOn);
  REQUIRE_EQ(Attempt(code, {}, kAsUser).status & kStack, 0);
  REQUIRE_RESULT(Attempt(CODE("csrr a0, sstatus\n andi a0, a0, 0x122")), kInterruptsWereOn);
  REQUIRE_TRAP(Attempt(CODE(".half 0x8002, 0x1234")), kIllegalInstruction, 0x8002);
  REQUIRE_TRAP(Attempt(CODE("ecall"), {}, kAsUser), kUserCall, 0);
}

CASE(UserModeIsConfined) {
  for (uint64_t code : {CODE("sret"), CODE("wfi"), CODE("sfence.vma"), CODE("csrr a0, sstatus"),
                        CODE("csrw satp, a0"), CODE("csrr a0, 0x14d"), CODE("csrr a0, sscratch")}) {
    REQUIRE(IsIllegal(code, kAsUser));
  }
}

CASE(MachineModeDoesNotExist) {
  for (uint64_t code : {CODE("mret"), CODE("csrr a0, mstatus"), CODE("csrr a0, mhartid"),
                        CODE("csrw mtvec, a0"), CODE("csrr a0, 0x600"), CODE("csrr a0, 0x015")}) {
    REQUIRE(IsIllegal(code));
  }
}

CASE(CountersAreReadOnlyAndGuarded) {
  REQUIRE(IsIllegal(CODE("csrrw a0, time, zero")));
  REQUIRE(IsIllegal(CODE("csrrs a0, cycle, a1")));  // Though a1 is zero.
  REQUIRE(!IsIllegal(CODE("csrrci a0, instret, 0")));
  const uint64_t reads[] = {CODE("rdcycle a0"), CODE("rdtime a0"), CODE("rdinstret a0")};
  for (uint64_t allowed = 0; allowed < 8; ++allowed) {
    CSR_WRITE(scounteren, allowed);
    for (int i = 0; i < 3; ++i) REQUIRE_EQ(IsIllegal(reads[i], kAsUser), !(allowed >> i & 1));
  }
}

CASE(EachInstructionTakesOneNanosecond) {
  const uint64_t code = CODE(
      "rdtime a1\n 1: addi a0, a0, -1\n bnez a0, 1b\n rdtime a0\n"
      "sub a0, a0, a1");
  for (uint64_t laps : {1, 2, 1000, 100'000}) REQUIRE_RESULT(Attempt(code, {laps}), 2 * laps + 1);
  REQUIRE_RESULT(Attempt(CODE("rdinstret a1\n nop\n nop\n rdinstret a0\n sub a0, a0, a1")), 3);
}

CASE(FloatingPointCanBeOff) {
  for (uint64_t code : {CODE("fadd.d f0, f0, f0"), CODE("fld f0, (a0)"), CODE("fsw f0, (a0)"),
                        CODE("fmv.x.d a0, f0"), CODE("fmv.w.x f0, a0"), CODE("fclass.s a0, f0"),
                        CODE("fsgnj.d f0, f0, f0"), CODE("frflags a0"), CODE("fsrmi 0"),
                        CODE("fmadd.s f0, f0, f0, f0"), CODE(".half 0x2100, 1")}) {
    REQUIRE(!IsIllegal(code));
    REQUIRE(IsIllegal(code, kWasSupervisor));
  }
}

// Linux saves the registers only if they are marked dirty.
CASE(FloatingPointMarksItselfDirty) {
  constexpr uint64_t kClean = kWasSupervisor | 2 << 13;
  Attempt(CODE("fmv.d.x f1, a0"), {0x7ff0'0000'0000'0001});
  for (uint64_t code : {CODE("fadd.d f0, f0, f0"), CODE("fld f0, (a0)"), CODE("fmv.d.x f0, a0"),
                        CODE("fsgnj.s f0, f0, f0"), CODE("fsrmi 1"), CODE("fsflagsi 1"),
                        CODE("flt.d a0, f1, f1"), CODE("fcvt.w.d a0, f1")}) {
    CSR_WRITE(fcsr, 0);
    const uint64_t status = Attempt(code, {kFreeMemory}, kClean).status;
    REQUIRE_EQ(status & kFloatState, kFloatState);
    REQUIRE_EQ(status >> 63, 1);
  }
  REQUIRE_EQ(Attempt(CODE("nop"), {}, kClean).status >> 63, 0);
}

CASE(RoundingModeMustExist) {
  for (uint64_t mode = 0; mode < 8; ++mode) {
    CSR_WRITE(frm, mode);
    REQUIRE_EQ(IsIllegal(CODE("fadd.d f0, f0, f0, dyn")), mode > 4);
    REQUIRE_EQ(IsIllegal(CODE("fcvt.l.s a0, f0, dyn")), mode > 4);
    REQUIRE(!IsIllegal(CODE("fadd.d f0, f0, f0, rne")));
    REQUIRE(!IsIllegal(CODE("fmin.d f0, f0, f0")));
  }
}

CASE(RegistersKeepOnlyLegalValues) {
  constexpr uint64_t kOnes = ~uint64_t{0};
  REQUIRE_RESULT(Attempt(CODE("csrw sie, a0\n csrrw a0, sie, zero"), {kOnes}), 0x222);
  REQUIRE_RESULT(Attempt(CODE("csrw sip, a0\n csrrw a0, sip, zero"), {kOnes}), kSoftwareInterrupt);
  REQUIRE_RESULT(Attempt(CODE("csrw sepc, a0\n csrr a0, sepc"), {kOnes}), kOnes - 1);
  REQUIRE_RESULT(Attempt(CODE("csrw sstatus, a0\n csrr a0, sstatus"), {kOnes}),
                 0x8000'0002'000c'6122);
  // Linux looks for Sv57 and Sv48 like this.
  for (uint64_t mode : {9, 10, 1}) {
    REQUIRE_RESULT(Attempt(CODE("csrw satp, a0\n csrr a0, satp"), {mode << 60 | 0x80800}), 0);
  }
}

CASE(NothingIsThere) {
  for (uint64_t address : {uint64_t{0}, kNowhere, kRam - 8, kRamEnd, kRam << 1, -uint64_t{8},
                           kRam | uint64_t{1} << 40, kRam | uint64_t{1} << 63}) {
    REQUIRE_TRAP(Attempt(CODE("ld a0, (a0)"), {address}), kLoadAccessFault, address);
    REQUIRE_TRAP(Attempt(CODE("sd a0, (a0)"), {address}), kStoreAccessFault, address);
    REQUIRE_TRAP(Attempt(CODE("amoor.d a0, a0, (a0)"), {address}), kStoreAccessFault, address);
    REQUIRE_TRAP(Attempt(address), kFetchAccessFault, address);
  }
  REQUIRE_EQ(Attempt(CODE("ld zero, (a0)"), {kNowhere}).cause, kLoadAccessFault);
  REQUIRE_EQ(Attempt(CODE("ld a0, (a0)"), {kRamEnd - 4}).cause, kLoadAccessFault);
  REQUIRE_EQ(Attempt(CODE("sd a0, (a0)"), {kRamEnd - 4}).cause, kStoreAccessFault);
  REQUIRE_EQ(Attempt(kUart).cause, kFetchAccessFault);
  At<uint16_t>(kRamEnd - 2) = 0x0013;  // Half of a nop.
  REQUIRE_TRAP(Attempt(kRamEnd - 2), kFetchAccessFault, kRamEnd);
}

CASE(AtomicsMustBeAligned) {
  const uint64_t odd = kFreeMemory + 4;
  REQUIRE_TRAP(Attempt(CODE("lr.d a0, (a0)"), {odd}), kLoadMisaligned, odd);
  REQUIRE_TRAP(Attempt(CODE("amoadd.d a0, a0, (a0)"), {odd}), kStoreMisaligned, odd);
  REQUIRE_TRAP(Attempt(CODE("amoadd.w a0, a0, (a0)"), {odd + 2}), kStoreMisaligned, odd + 2);
  REQUIRE_EQ(At<uint64_t>(odd), 0);
}

// It is state, so it outlasts any number of clones.
CASE(ReservationLasts) {
  const uint64_t code =
      CODE("lr.d a2, (a0)\n 1: addi a1, a1, -1\n bnez a1, 1b\n sc.d a0, a0, (a0)");
  REQUIRE_RESULT(Attempt(code, {kFreeMemory, 50'000}), 0);
  REQUIRE_EQ(At<uint64_t>(kFreeMemory), kFreeMemory);
}

// The host has put a count at kFreeMemory, and that many words after it.
HOSTED_CASE(AllAreIllegal) {
  const uint64_t count = At<uint32_t>(kFreeMemory);
  REQUIRE(count != 0);
  for (uint64_t at = kFreeMemory + 4; at <= kFreeMemory + 4 * count; at += 4) {
    REQUIRE_TRAP(Attempt(at), kIllegalInstruction, At<uint32_t>(at));
  }
}

HOSTED_CASE(TrapForever) {
  CSR_WRITE(stvec, kNowhere);
  asm volatile("ebreak");
}

}  // namespace
}  // namespace bare
