// Runs, fetches, faults and `rep`: what a comparison of single instructions cannot show.

#include <gtest/gtest.h>

#include "base/test_seed.h"
#include "machine/tests/dice.h"
#include "machine/x86/cpu/requirements.h"
#include "machine/x86/cpu/tests/flat_machine.h"

namespace coppice::x86 {
namespace {

using Bytes = std::vector<uint8_t>;

TEST(Cpu, AStoreToTheNextInstructionTakesEffectAtOnce) {
  for (const bool hits : {false, true}) {
    FlatMachine machine;
    machine.tlb_hits = [=] { return hits; };
    machine.Place({0xfe, 0x05, 2, 0, 0, 0,  // inc byte [the next immediate]
                   0x83, 0xc0, 0,           // add eax, 0
                   0xeb, 0xf5});            // jmp back
    EXPECT_EQ(machine.Run(30), std::nullopt);
    EXPECT_EQ(machine.state.gpr[kRax], 55);
  }
}

TEST(Cpu, CodeThatKeepsChangingOutlastsTheCache) {
  FlatMachine machine;
  machine.Place({0xff, 0x05, 2, 0, 0, 0,  // inc dword [the next immediate]
                 0x48, 0x05, 0, 0, 0, 0,  // add rax, 0
                 0xeb, 0xf2});            // jmp back
  constexpr uint64_t kRounds = 120'000;
  machine.Run(3 * kRounds);
  EXPECT_EQ(machine.state.gpr[kRax], kRounds * (kRounds + 1) / 2);
}

TEST(Cpu, FetchesAnInstructionAcrossPages) {
  FlatMachine machine;
  machine.state.rip += kPage - 3;
  machine.Place({0x90, 0xb8, 1, 2, 3, 4, 0xff, 0xc0});  // nop; mov eax, 0x04030201; inc eax
  EXPECT_EQ(machine.Run(3), std::nullopt);
  EXPECT_EQ(machine.state.gpr[kRax], 0x04030202);

  const uint64_t end = machine.code_address() + kRegionBytes;
  machine.state.rip = end - 3;
  machine.Place({0x90, 0xb8, 1});
  EXPECT_EQ(machine.Run(9), Exception::kPageFault);
  EXPECT_EQ(machine.cpu.fault().address, end);
  EXPECT_EQ(machine.state.rip, end - 2);
  EXPECT_EQ(machine.state.now_cycles, 5);
}

TEST(Cpu, RefusesAnInstructionOfSixteenBytes) {
  FlatMachine machine;
  Bytes bytes(15, 0x66);
  bytes.push_back(0x90);
  machine.Place(bytes);
  EXPECT_EQ(machine.Run(1), Exception::kGeneralProtection);
  ++machine.state.rip;
  EXPECT_EQ(machine.Run(1), std::nullopt);
}

TEST(Cpu, AYieldEndsTheRunAfterItsInstruction) {
  FlatMachine machine;
  machine.tlb_hits = [&] {
    machine.cpu.RequestYield();
    return false;
  };
  machine.state.gpr[kRax] = machine.data_address();
  machine.Place({0x90, 0x88, 0x00, 0x90, 0x90});  // nop; mov [rax], al; nop; nop
  EXPECT_EQ(machine.cpu.Run(4), Flow::kYield);
  EXPECT_EQ(machine.state.now_cycles, 2);
  EXPECT_EQ(machine.cpu.Run(4), Flow::kNext);
}

TEST(Cpu, AnAddressThatIsNotCanonicalFaultsByItsSegment) {
  const auto run = [](const Bytes& bytes) {
    FlatMachine machine;
    std::ranges::fill(machine.state.gpr, uint64_t{1} << 60);
    machine.Place(bytes);
    const auto exception = machine.Run(1);
    EXPECT_EQ(machine.state.rip, machine.code_address());
    return exception;
  };
  EXPECT_EQ(run({0x8b, 0x00}), Exception::kGeneralProtection);  // mov eax, [rax]
  EXPECT_EQ(run({0xff, 0xe0}), Exception::kGeneralProtection);  // jmp rax
  EXPECT_EQ(run({0xff, 0xd0}), Exception::kGeneralProtection);  // call rax
  EXPECT_EQ(run({0x8b, 0x45, 0}), Exception::kStackFault);      // mov eax, [rbp]
  EXPECT_EQ(run({0x50}), Exception::kStackFault);               // push rax
}

TEST(Cpu, AddsTheBaseOfFsToAccessesButNotToLea) {
  FlatMachine machine;
  machine.state.fs_base = machine.data_address();
  machine.data[8] = 42;
  machine.Place(
      {0x64, 0x8b, 0x48, 8, 0x64, 0x8d, 0x50, 8});  // mov ecx, fs:[rax + 8]; lea edx, same
  machine.Run(2);
  EXPECT_EQ(machine.state.gpr[kRcx], 42);
  EXPECT_EQ(machine.state.gpr[kRdx], 8);
}

TEST(Cpu, AUnitThatIsOffFaults) {
  const auto run = [](const Bytes& bytes, uint64_t CpuState::*field, uint64_t flipped) {
    FlatMachine machine;
    machine.state.gpr[kRbx] = machine.data_address();
    machine.state.*field ^= flipped;
    machine.Place(bytes);
    return machine.Run(1);
  };
  const Bytes fld1 = {0xd9, 0xe8}, mmx = {0x0f, 0xef, 0xc0}, sse = {0x0f, 0x57, 0xc0};
  const Bytes avx = {0xc5, 0xf8, 0x77}, xsave = {0x0f, 0xae, 0x23}, fwait = {0x9b};
  for (const Bytes& bytes : {fld1, mmx, sse, avx, xsave, fwait}) {
    EXPECT_EQ(run(bytes, &CpuState::cr0, kCr0TaskSwitched), Exception::kDeviceNotAvailable);
  }
  EXPECT_EQ(run(fld1, &CpuState::cr0, kCr0Emulation), Exception::kDeviceNotAvailable);
  EXPECT_EQ(run(mmx, &CpuState::cr0, kCr0Emulation), Exception::kInvalidOpcode);
  EXPECT_EQ(run(sse, &CpuState::cr4, kCr4OsFxsr), Exception::kInvalidOpcode);
  EXPECT_EQ(run(avx, &CpuState::xcr0, kXcr0Avx), Exception::kInvalidOpcode);
  EXPECT_EQ(run(xsave, &CpuState::cr4, kCr4OsXsave), Exception::kInvalidOpcode);
  EXPECT_EQ(run(sse, &CpuState::cr4, kCr4OsXsave), std::nullopt);
}

TEST(Cpu, RepTakesACycleForEachChunk) {
  FlatMachine machine;
  machine.state.gpr[kRdi] = machine.data_address();
  machine.state.gpr[kRcx] = kPage + 1;
  machine.Place({0xf3, 0xaa, 0xf4});  // rep stosb; hlt
  machine.Run(3);
  EXPECT_EQ(machine.state.gpr[kRcx], kPage + 1 - 3 * 64);
  EXPECT_EQ(machine.state.rip, machine.code_address());
  machine.Run(1000);
  EXPECT_EQ(machine.state.now_cycles, kPage / 64 + 2);
}

// The strings overlap, cross pages, run off the data, and overwrite their own instruction.
TEST(Cpu, NeitherTheTlbNorBreaksInARunAreVisible) {
  Dice dice(TestSeed());
  Region noise;
  for (uint8_t& byte : noise) byte = dice.Bits();
  for (int trial = 0; trial < 5000; ++trial) {
    FlatMachine whole, broken;
    whole.code = whole.data = broken.data = noise;
    whole.state.rip += dice.OneIn(4) ? kPage - dice.Below(4) : dice.Below(kPage);
    whole.Place({0xf3, dice.Pick<uint8_t>({0x40, 0x48, 0x66}),
                 dice.Pick<uint8_t>({0xa4, 0xa5, 0xa5, 0xa6, 0xaa, 0xab, 0xad})});
    uint64_t* gpr = whole.state.gpr;
    gpr[kRax] = dice.Edgy();
    gpr[kRcx] = dice.Below(2000);
    gpr[kRdi] = dice.OneIn(4) ? whole.state.rip - dice.Below(300)
                              : whole.data_address() + dice.Below(kRegionBytes);
    gpr[kRsi] = dice.OneIn(2) ? gpr[kRdi] + dice.Between(-99, 99)
                              : whole.data_address() + dice.Below(kRegionBytes);
    if (dice.OneIn(5)) whole.state.rflags |= kDirectionFlag;
    broken.state = whole.state;
    broken.code = whole.code;
    broken.tlb_hits = [&] { return dice.OneIn(2); };

    const uint64_t limit = 1 + dice.Below(150);
    const Flow expected = whole.cpu.Run(limit);
    Flow flow = Flow::kNext;
    while (flow == Flow::kNext && broken.state.now_cycles < limit) {
      flow = broken.cpu.Run(std::min(limit, broken.state.now_cycles + 1 + dice.Below(5)));
    }
    ASSERT_EQ(flow, expected);
    ASSERT_EQ(std::memcmp(&broken.state, &whole.state, sizeof(CpuState)), 0);
    ASSERT_TRUE(broken.data == whole.data && broken.code == whole.code);
  }
}

TEST(Cpu, AStateThatNoGuestCouldReachIsImpossible) {
  EXPECT_TRUE(IsPossible({}));
  EXPECT_FALSE(IsPossible({.rflags = kFixedFlag | 8}));
  EXPECT_FALSE(IsPossible({.mxcsr = 1 << 16}));
  EXPECT_FALSE(IsPossible({.x87 = {.status = 0x80}}));
}

}  // namespace
}  // namespace coppice::x86
