// The timer, the interrupt controller and the SBI.

#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/virtio.h"
#include "machine/tests/guests/attempt.h"
#include "machine/tests/guests/cases.h"

namespace bare {
namespace {

constexpr uint64_t kInterruptible = kAsSupervisor | kInterruptsWereOn;
constexpr uint64_t kSbiBase = 0x10, kSbiTime = 0x54494d45, kSbiIpi = 0x735049;
constexpr uint64_t kSbiFence = 0x52464e43, kSbiReset = 0x53525354, kSbiConsole = 0x4442434e;
constexpr uint64_t kPlicPending = kPlic + 0x1000;

// Makes the serial port, which is always ready to send, raise its interrupt or lower it.
constexpr uint32_t kUartSource = 10;
void RaiseUart(bool raised) {
  At<uint32_t>(kPlic + 4 * kUartSource) = 1;
  At<uint32_t>(kPlicEnable) = At<uint32_t>(kPlicEnable) | 1 << kUartSource;
  At<uint8_t>(kUart + 1) = raised ? 2 : 0;
}

CASE(TimerFiresAtTheExactInstruction) {
  const uint64_t code = CODE(
      "rdtime a2\n add a2, a2, a1\n csrw 0x14d, a2\n"
      "1: .rept 9\n addi a0, a0, 1\n .endr\n j 1b");
  CSR_WRITE(sie, kTimerInterrupt);
  for (uint64_t delay = 3; delay < 100'000; delay += 1 + delay / 50) {
    SetTimer(kNever);
    const Outcome outcome = Attempt(code, {0, delay}, kInterruptible);
    const uint64_t in_loop = delay - 3;
    REQUIRE_TRAP(outcome, kTimer, 0);
    REQUIRE_EQ(outcome.a0, in_loop - in_loop / 10);
    REQUIRE_EQ(outcome.pc, code + 12 + 4 * (in_loop % 10));
  }
}

CASE(TimerIsPendingFromItsDeadline) {
  const uint64_t code = CODE("rdtime a2\n add a2, a2, a1\n csrw 0x14d, a2\n nop\n csrr a0, sip");
  REQUIRE_RESULT(Attempt(code, {0, 4}), kTimerInterrupt);
  REQUIRE_RESULT(Attempt(code, {0, 5}), 0);
  SetTimer(~uint64_t{0});
  REQUIRE_EQ(CSR_READ(sip), 0);
  REQUIRE_EQ(Sbi(kSbiTime, 0, 1).error, 0);
  REQUIRE_EQ(CSR_READ(sip), kTimerInterrupt);
}

CASE(InterruptIsTakenAsSoonAsItIsAllowed) {
  const auto taken_after = [](uint64_t code, uint64_t status, uint64_t a0 = 0, uint64_t a1 = 0) {
    const Outcome outcome = Attempt(code, {a0, a1}, status);
    return outcome.cause >> 63 ? (outcome.pc - code) / 4 : -1;
  };
  CSR_WRITE(sie, kSoftwareInterrupt);
  REQUIRE_EQ(taken_after(CODE("nop\n csrsi sip, 2\n nop"), kInterruptible), 2);
  REQUIRE_EQ(taken_after(CODE("nop\n csrsi sstatus, 2\n nop"), kAsSupervisor), 2);
  REQUIRE_EQ(taken_after(CODE("nop"), kAsSupervisor), -1);
  REQUIRE_EQ(taken_after(CODE("nop"), kInterruptible), 0);
  REQUIRE_EQ(taken_after(CODE("nop"), kAsUser), 0);
  CSR_WRITE(sie, 0);
  REQUIRE_EQ(taken_after(CODE("nop\n csrsi sie, 2\n nop"), kInterruptible), 2);

  CSR_WRITE(sie, kExternalInterrupt);
  RaiseUart(false);
  REQUIRE_EQ(taken_after(CODE("nop\n sb a1, 1(a0)\n nop"), kInterruptible, kUart, 2), 2);
}

CASE(InterruptsComeInOrder) {
  RaiseUart(true);
  SetTimer(0);
  CSR_SET(sip, kSoftwareInterrupt);
  CSR_WRITE(sie, ~0);
  for (uint64_t cause : {kExternal, kSoftware, kTimer}) {
    REQUIRE_EQ(Attempt(CODE("nop"), {}, kInterruptible).cause, cause);
    CSR_CLEAR(sie, 1 << (cause & 15));
  }
}

CASE(IdleTimeIsSkippedExactly) {
  const uint64_t code = CODE("csrw 0x14d, a1\n wfi\n rdtime a0");
  CSR_WRITE(sie, kTimerInterrupt);
  for (uint64_t delay : {10'000ULL, 1'000'003ULL, 3600'000'000'000ULL}) {
    const uint64_t retired = CSR_READ(instret);
    const uint64_t deadline = Now() + delay;
    REQUIRE_RESULT(Attempt(code, {0, deadline}), deadline);
    REQUIRE(CSR_READ(instret) - retired < 10'000);
  }
  SetTimer(kNever);
  const Outcome outcome = Attempt(code, {0, Now() + 100'000}, kInterruptible);
  REQUIRE_EQ(outcome.cause, kTimer);
  REQUIRE_EQ(outcome.pc, code + 8);
}

CASE(ControllerClaimsByPriority) {
  const Device random(Slot::kRandom);
  const uint32_t source = random.interrupt_source();
  auto& claim = At<uint32_t>(kPlicClaim);
  char byte;
  ReadRandom(&byte, 1);
  RaiseUart(true);
  REQUIRE_EQ(At<uint32_t>(kPlicPending), 1 << source | 1 << kUartSource);

  At<uint32_t>(kPlicThreshold) = 1;
  REQUIRE_EQ(CSR_READ(sip), 0);
  At<uint32_t>(kPlic + 4 * kUartSource) = 2;
  REQUIRE_EQ(CSR_READ(sip), kExternalInterrupt);
  At<uint32_t>(kPlicThreshold) = 0;
  REQUIRE_EQ(claim, kUartSource);
  REQUIRE_EQ(claim, source);
  REQUIRE_EQ(claim, 0);
  REQUIRE_EQ(CSR_READ(sip), 0);

  // A line that is still high interrupts again, and a tie goes to the lower number.
  claim = source;
  claim = kUartSource;
  At<uint32_t>(kPlic + 4 * kUartSource) = 1;
  REQUIRE_EQ(claim, source);
  random.AcknowledgeInterrupt();
  claim = source;
  At<uint32_t>(kPlicEnable) = 1 << source;
  REQUIRE_EQ(CSR_READ(sip), 0);
}

CASE(SbiSaysWhatItHas) {
  REQUIRE(Sbi(kSbiBase, 0).value >= 2 << 24);
  for (uint64_t extension : {kSbiBase, kSbiTime, kSbiIpi, kSbiFence, kSbiReset, kSbiConsole}) {
    REQUIRE(Sbi(kSbiBase, 3, extension).value != 0);
  }
  REQUIRE_EQ(Sbi(kSbiBase, 3, 0x12345).value, 0);
  REQUIRE_EQ(Sbi(0x12345, 0).error, -2);
  REQUIRE_EQ(Sbi(kSbiBase, 99).error, -2);
  REQUIRE_EQ(Sbi(kSbiFence, 0, 1, 0).error, 0);
  REQUIRE_EQ(Sbi(kSbiReset, 0, 77).error, -3);
}

CASE(SbiInterruptsOnlyThisHart) {
  Sbi(kSbiIpi, 0, 0b10, 0);
  REQUIRE_EQ(CSR_READ(sip), 0);
  REQUIRE_EQ(Sbi(kSbiIpi, 0, 0b1, 0).error, 0);
  REQUIRE_EQ(CSR_READ(sip), kSoftwareInterrupt);
}

CASE(SbiConsoleStaysInMemory) {
  REQUIRE(Sbi(kSbiConsole, 0, 16, kUart).error != 0);
  REQUIRE(Sbi(kSbiConsole, 0, 16, -8).error != 0);
  REQUIRE(Sbi(kSbiConsole, 0, 16, kRam + (64 << 20) - 8).error != 0);
  REQUIRE(Sbi(kSbiConsole, 0, -1, kRam).value <= 1 << 20);
}

HOSTED_CASE(Greet) {
  Print("serial, ");
  constexpr std::string_view kText = "firmware";
  REQUIRE_EQ(Sbi(kSbiConsole, 0, kText.size(), AddressOf(kText.data())).value, kText.size());
  Sbi(kSbiConsole, 2, '!');
}

}  // namespace
}  // namespace bare
