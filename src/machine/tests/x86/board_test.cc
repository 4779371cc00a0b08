// Power, the console, and the files that a machine is made from.

#include <gmock/gmock.h>

#include <numeric>

#include "base/test_seed.h"
#include "machine/tests/dice.h"
#include "machine/tests/x86/fixture.h"
#include "machine/x86/acpi.h"

namespace coppice::x86 {
namespace {

using testing::HasSubstr;

class X86Board : public ArenaTest {
 protected:
  absl::StatusOr<MachineState> Boot(std::string_view kernel,
                                    const MachineConfig& config = {.memory_bytes = 4_MiB}) {
    return PowerOn({TreeOfBytes(pool, kernel), TreeOfBytes(pool, ""), TreeOfBytes(pool, ""),
                    Architecture::kAmd64},
                   config);
  }
};

TEST_F(X86Board, AStringGoesToTheConsole) {
  arena.state.memory.Write(Arena::kData, AsBytes("hello!"));
  mov(esi, Arena::kData);
  mov(ecx, 5);
  mov(edx, kUartPorts.base);
  rep();
  outsb();
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(console, "hello");
}

TEST_F(X86Board, ARebootRunsTheKernelAgainInClearMemory) {
  mov(al, ptr[At(Arena::kData)]);
  add(al, 'a');
  mov(ptr[rbp], al);
  mov(edx, kUartPorts.base);
  out_(dx, al);
  mov(edx, kResetPort);
  mov(al, kResetValue);
  out_(dx, al);
  Machine machine(Boot(ElfKernelOf({getCode<const char*>(), getSize()}, 1_MiB)).value());
  for (int i = 0; i < 3; ++i) EXPECT_EQ(machine.RunUntil(GuestTimeFromNs(1000)), Stop::kRebooted);
  EXPECT_EQ(machine.outbox().console, "aaa");
}

TEST_F(X86Board, EveryAcpiTableSumsToZero) {
  const std::string tables = MakeAcpiTables(kFirmwareAddress, kNewestMachineVersion);
  const auto sum = [&](size_t start, size_t bytes) {
    return static_cast<uint8_t>(std::accumulate(&tables[start], &tables[start] + bytes, 0));
  };
  EXPECT_EQ(sum(0, 20), 0);
  EXPECT_EQ(sum(0, 36), 0);
  for (const char* signature : {"DSDT", "FACP", "APIC", "XSDT"}) {
    uint32_t bytes = 0;
    tables.copy(reinterpret_cast<char*>(&bytes), 4, tables.find(signature) + 4);
    EXPECT_EQ(sum(tables.find(signature), bytes), 0) << signature;
  }
}

TEST_F(X86Board, AWrongKernelIsRefusedWithItsReason) {
  const auto reason = [&](auto... arguments) { return Boot(arguments...).status().ToString(); };
  EXPECT_THAT(reason(""), HasSubstr("not an x86-64 ELF"));
  EXPECT_THAT(reason("MZ"), HasSubstr("not a bzImage"));
  EXPECT_THAT(reason(ElfKernelOf("\xf4", 0)), HasSubstr("between 1 MiB"));
  EXPECT_THAT(reason(ElfKernelOf("\xf4", 1_MiB).substr(0, 200)), HasSubstr("lie in its file"));
  EXPECT_THAT(reason(ElfKernelOf("\xf4", 16_MiB)), HasSubstr("need 16388 KiB"));
  EXPECT_THAT(
      reason(ElfKernelOf("\xf4", 1_MiB), MachineConfig{.memory_bytes = 4_MiB, .version = 3}),
      HasSubstr("version 4"));
}

TEST_F(X86Board, DamagedFilesAreRefusedOrRunAndSaveAgain) {
  Dice dice(TestSeed());
  const auto damage = [&](std::string& bytes, size_t span) {
    const uint64_t value = dice.Edgy();
    std::memcpy(&bytes[dice.Below(span / 8) * 8], &value, 8);
  };
  int refused = 0, ran = 0;
  for (int i = 0; i < 2000; ++i) {
    std::string kernel = ElfKernelOf("\xf4", 1_MiB);
    damage(kernel, 120);
    StateFiles files;
    AddStateFiles(arena.state, "", files);
    damage(std::get<std::string>(files["registers"]),
           8 + Registers::BytesOf(kNewestMachineVersion));
    const auto state = i % 4 == 0 ? Boot(kernel) : MachineFromStateFiles(files, "");
    ++(state.ok() ? ran : refused);
    if (!state.ok()) continue;

    Machine machine(*state);
    for (int boot = 0; boot < 2; ++boot) {
      machine.RunUntil(std::min(machine.now() + GuestDuration(200), state->end_of_time()));
      AddStateFiles(machine.Clone(), "", files);
      ASSERT_EQ(MachineFromStateFiles(files, "").status(), absl::OkStatus());
      machine.Reset();
    }
  }
  EXPECT_GT(refused, 100);
  EXPECT_GT(ran, 100);
}

TEST_F(X86Board, DamagedDataDisksAreRefusedOrRunAndSaveAgain) {
  const Image image = {TreeOfBytes(pool, ElfKernelOf("\xf4", 1_MiB)), TreeOfBytes(pool, ""),
                       TreeOfBytes(pool, ""), Architecture::kAmd64};
  MachineState start =
      PowerOn(image, {.memory_bytes = 4_MiB, .data_disks = {{"a", 1_MiB}, {"b", 2_MiB}}}).value();
  for (DataDisk& disk : start.data_disks().all) {
    disk.fault.delay_ns = disk.due_cycles = disk.due_requests = 10;
    disk.virtio.status = VirtioState::kDriverOk;
    disk.virtio.queues[0] = {2_MiB, 1_MiB - 2, 3_MiB, 256, /*ready=*/1};  // Its index is the `hlt`.
  }
  Dice dice(TestSeed());
  int refused = 0, ran = 0;
  for (int i = 0; i < 2000; ++i) {
    StateFiles files;
    AddStateFiles(start, "", files);
    std::string& bytes = std::get<std::string>(files["data-disks"]);
    const uint64_t value = dice.Edgy();
    std::memcpy(&bytes[dice.Below(bytes.size() / 8) * 8], &value, 8);
    if (i % 16 == 0) bytes.resize(dice.Below(bytes.size()));
    const auto state = MachineFromStateFiles(files, "");
    ++(state.ok() ? ran : refused);
    if (!state.ok()) continue;

    Machine whole(*state), in_steps(*state);
    whole.RunUntil(GuestTimeFromNs(60));
    for (int ns = 1; ns <= 60; ++ns) in_steps.RunUntil(GuestTimeFromNs(ns));
    ASSERT_EQ(whole.fingerprint(), in_steps.fingerprint());
    AddStateFiles(whole.Clone(), "", files);
    ASSERT_EQ(MachineFromStateFiles(files, "").status(), absl::OkStatus());
  }
  EXPECT_GT(refused, 100);
  EXPECT_GT(ran, 100);
}

}  // namespace
}  // namespace coppice::x86
