#include <set>

#include "base/test_seed.h"
#include "machine/tests/dice.h"
#include "machine/tests/x86/fixture.h"

namespace coppice::x86 {
namespace {

// Every CPU runs the same code, with its number in r12 and a stack of its own.
class SeveralCpus : public ArenaTest {
 protected:
  static constexpr uint8_t kVector = 0x40;

  void Populate(uint64_t cpus) {
    Registers& all = arena.registers();
    all.local_apic.WriteMsr(0x80f, 0x1ff);
    all.Populate(cpus, kMinCpuSlice);
    all.turns.started = (1 << cpus) - 1;
    for (uint64_t id = 1; id < cpus; ++id) {
      all.parked[id] = {all.cpu, all.system, all.local_apic};
      all.parked[id].cpu.gpr[kR12] = id;
      all.parked[id].cpu.gpr[kRsp] -= id * 1024;
    }
  }

  const CpuState& CpuOf(uint64_t id) {
    return id == arena.registers().turns.current ? cpu() : arena.registers().parked[id].cpu;
  }

  uint64_t CountTwice(uint64_t seed, bool atomically) {
    StartAgain();
    Populate(2);
    arena.registers().random.seed = seed;
    const Xbyak::Address counter = qword[At(Arena::kData)];
    mov(ecx, 10'000);
    const Xbyak::Label again = L();
    atomically ? inc(counter) : (mov(rax, counter), inc(rax), mov(counter, rax));
    dec(ecx);
    jnz(again);
    Finish();
    return arena.Get(Arena::kData);
  }
};

TEST_F(SeveralCpus, TheSeedDecidesARace) {
  std::set<uint64_t> totals;
  for (uint64_t seed = 1; seed <= 8; ++seed) totals.insert(CountTwice(seed, false));
  EXPECT_GE(totals.size(), 6);
  EXPECT_LT(*totals.rbegin(), 20'000);
  EXPECT_EQ(CountTwice(1, false), CountTwice(1, false));
  EXPECT_EQ(CountTwice(1, true), 20'000);
}

TEST_F(SeveralCpus, AnInterruptWakesOnlyThoseThatItNames) {
  constexpr uint64_t kLogical = 1 << 11, kOthers = 3 << 18;
  for (const auto& [command, woken] : {std::pair(uint64_t{2} << 32, 0b0100),
                                       {uint64_t{0b1010} << 32 | kLogical, 0b1010},
                                       {kOthers, 0b1110}}) {
    StartAgain();
    Populate(4);
    Xbyak::Label wait;
    test(r12, r12);
    jnz(wait);
    SetMsr(LocalApic::kCommandMsr, command | kVector);
    L(wait);
    sti();
    hlt();
    Finish();
    for (int id = 0; id < 4; ++id) EXPECT_EQ(CpuOf(id).gpr[kR15], woken >> id & 1 ? kVector : 0);
  }
}

// Otherwise the interrupt would come before the halt, and leave the CPU asleep after it.
TEST_F(SeveralCpus, ATurnThatEndsAfterStiKeepsItsShadow) {
  Populate(2);
  arena.registers().local_apic.Request(kVector, /*level_triggered=*/false);
  arena.registers().turns.end_cycles = cpu().now_cycles + 1;
  sti();
  hlt();
  const uint64_t after_the_halt = Here();
  Finish();
  EXPECT_EQ(CpuOf(0).gpr[kR15], kVector);
  EXPECT_EQ(arena.Get(CpuOf(0).gpr[kRsp]), after_the_halt);
}

TEST_F(SeveralCpus, OneThatSpinsGivesUpItsTurn) {
  Populate(2);
  Xbyak::Label spin, release;
  const Xbyak::Address flag = qword[At(Arena::kData)];
  test(r12, r12);
  jnz(release);
  L(spin);
  inc(rbx);
  pause();
  cmp(flag, 0);
  jz(spin);
  L(release);
  inc(flag);
  Finish();
  EXPECT_EQ(CpuOf(0).gpr[kRbx], 1);
}

TEST_F(SeveralCpus, DamagedOnesAreRefusedOrRunAndSaveAgain) {
  Populate(3);
  const Xbyak::Label again = L();
  pause();
  jmp(again);
  arena.Put(Arena::kCode, *this);
  const size_t start = 8 + Registers::BytesOf(kNewestMachineVersion);
  Dice dice(TestSeed());
  int refused = 0, ran = 0;
  for (int i = 0; i < 3000; ++i) {
    StateFiles files;
    AddStateFiles(arena.state, "", files);
    std::string& bytes = std::get<std::string>(files["registers"]);
    const uint64_t value = dice.Edgy(), span = i % 4 == 0 ? sizeof(Turns) : bytes.size() - start;
    std::memcpy(&bytes[start + dice.Below(span / 8) * 8], &value, 8);
    if (i % 16 == 1) bytes.resize(start + dice.Below(10) * sizeof(ParkedCpu) + dice.Pick({0, 32}));
    const auto state = MachineFromStateFiles(files, "");
    ++(state.ok() ? ran : refused);
    if (!state.ok()) continue;

    Machine machine(*state);
    machine.RunUntil(machine.now() + GuestDuration(2000));
    AddStateFiles(machine.Clone(), "", files);
    ASSERT_EQ(MachineFromStateFiles(files, "").status(), absl::OkStatus());
  }
  EXPECT_GT(refused, 300);
  EXPECT_GT(ran, 300);

  StateFiles files;
  arena.state.version = 5;
  AddStateFiles(arena.state, "", files);
  EXPECT_FALSE(MachineFromStateFiles(files, "").ok());
}

}  // namespace
}  // namespace coppice::x86
