// A machine as its host sees it: power, limits, what goes in and out, and bad input.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "machine/testing/bare_metal.h"
#include "machine/tests/trial.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

class MachineTest : public testing::Test {
 protected:
  ~MachineTest() override { EXPECT_EQ(pool_.used_bytes(), 0); }

  MachineState Case(const std::string& name) {
    return PowerOnBareMetal(pool_, "cases", "case=" + name);
  }

  std::string RandomBytes(size_t count) {
    std::string bytes(count, 0);
    for (char& byte : bytes) byte = static_cast<char>(dice_.Bits());
    return bytes;
  }

  Pool pool_;
  Dice dice_{TestSeed()};
};

TEST_F(MachineTest, ConsoleKeepsOrder) {
  Trial trial(Case("Greet"));
  EXPECT_EQ(trial.Finish(), Stop::kPoweredOff);
  EXPECT_EQ(trial.sent().console, "serial, firmware!");
}

TEST_F(MachineTest, EndIsReportedOnceAndTimeGoesOn) {
  for (const auto& [then, stop, power] : {std::tuple("off", Stop::kPoweredOff, Power::kOff),
                                          std::tuple("panic", Stop::kPanicked, Power::kPanicked)}) {
    Trial trial(Case(fmt::format("CountBoots then={}", then)));
    EXPECT_EQ(trial.Finish(), stop);
    const uint64_t retired = trial.machine().instructions_retired();
    EXPECT_EQ(Machine(trial.machine().Clone()).RunUntil(GuestTime(1s)), Stop::kReachedLimit);
    EXPECT_EQ(trial.RunUntil(GuestTime(1s)), Stop::kReachedLimit);
    EXPECT_EQ(trial.machine().power(), power);
    EXPECT_EQ(trial.machine().instructions_retired(), retired);
    EXPECT_EQ(trial.machine().DeliverFrame(RandomBytes(60)), Delivery::kNoBuffer);

    trial.machine().Reset();
    EXPECT_EQ(trial.machine().now(), GuestTime(1s));
    EXPECT_EQ(trial.Finish(), stop);
    EXPECT_EQ(trial.sent().console, "0x00x1");
  }
}

TEST_F(MachineTest, RebootKeepsTheDiskAndClearsMemory) {
  Trial plain(Case("CountBoots then=reboot"));
  for (int boot = 0; boot < 3; ++boot) EXPECT_EQ(plain.Finish(), Stop::kRebooted);
  EXPECT_EQ(plain.sent().console, "0x00x10x2");
  for (const Manner& manner : OtherManners(20, TestSeed())) {
    Trial other(Case("CountBoots then=reboot"), manner);
    for (int boot = 0; boot < 3; ++boot) EXPECT_EQ(other.Finish(), Stop::kRebooted);
    EXPECT_EQ(Differences(plain, other), "") << manner;
  }
}

TEST_F(MachineTest, StopsExactlyAtTheLimit) {
  for (const char* name : {"Echo", "TrapForever", "TangleMemory"}) {
    Trial plain(Case(name)), translated(Case(name), {Manner::kEager});
    for (int i = 0; i < 5000; ++i) {
      const GuestTime limit = plain.machine().now() + GuestDuration(dice_.Below(200));
      for (Trial* trial : {&plain, &translated}) {
        ASSERT_EQ(trial->machine().RunUntil(limit), Stop::kReachedLimit);
        ASSERT_EQ(trial->machine().now(), limit);
      }
      ASSERT_EQ(plain.machine().fingerprint(), translated.machine().fingerprint()) << name;
    }
  }
}

TEST_F(MachineTest, CloningAndHashingLeaveBothSidesAlone) {
  const MachineState start = Case(fmt::format("TangleMemory seed={}", TestSeed()));
  Trial plain(start), parent(start, {Manner::kEager});
  std::vector<std::pair<MachineState, Hash>> clones;
  while (parent.RunFor(GuestDuration(dice_.Below(50'000))) == Stop::kReachedLimit) {
    MachineState clone = parent.machine().Clone();
    clones.emplace_back(clone, clone.memory.RootHash());
    if (dice_.OneIn(4)) parent.machine().DropCaches();
  }
  plain.Finish();
  EXPECT_EQ(Differences(plain, parent), "");
  for (size_t i = 0; i < clones.size(); i += 20) {
    // Hashes are remembered, so this hashes a copy of the bytes.
    std::string bytes(clones[i].first.memory.size_bytes(), 0);
    clones[i].first.memory.Read(0, std::as_writable_bytes(std::span(bytes)));
    EXPECT_EQ(TreeOfBytes(pool_, bytes).RootHash(), clones[i].second);
  }
}

TEST_F(MachineTest, ContinuesFromItsFiles) {
  Trial original(Case("DiskAgreesWithAnArray"));
  original.RunFor(1ms);
  Trial imported(MachineFromStateFiles(original.Record(), "").value());
  EXPECT_EQ(imported.machine().fingerprint(), original.machine().fingerprint());
  EXPECT_EQ(original.Finish(), Stop::kPoweredOff);
  EXPECT_EQ(imported.Finish(), Stop::kPoweredOff);
  EXPECT_EQ(Differences(original, imported), "");
}

TEST_F(MachineTest, DamagedRegistersAreRefusedOrHarmless) {
  Trial original(Case("Echo"));
  original.RunFor(1ms);
  const StateFiles good = original.Record();
  for (int i = 0; i < 3000; ++i) {
    StateFiles files = good;
    std::string& registers = std::get<std::string>(files.at("registers"));
    for (int j = dice_.Between(1, 20); j > 0; --j) {
      const uint64_t value = dice_.Edgy();
      std::memcpy(&registers[dice_.Below(registers.size() / 8) * 8], &value, 8);
    }
    auto state = MachineFromStateFiles(files, "");
    if (!state.ok()) continue;
    Trial trial(*std::move(state), {i % 2 == 0 ? Manner::kInterpreter : Manner::kEager});
    trial.machine().DeliverFrame("frame");
    trial.machine().DeliverToAgent("bytes");
    trial.RunFor(20us);
    if (i % 4 > 1) continue;
    trial.machine().Reset();
    trial.RunFor(20us);
  }
}

// The guest has no handler, so it prints where the interrupt came, and panics.
TEST_F(MachineTest, AnInterruptThatImportedRegistersNeverRoutedComesFirst) {
  for (const bool is_waiting : {false, true}) {
    Trial original(Case("Echo"));
    original.RunFor(1500us);
    MachineState state = original.machine().Clone();
    ASSERT_TRUE(std::exchange(state.riscv().hart.waiting, is_waiting));
    state.memory.Write(state.riscv().hart.pc - riscv::kRamBase, AsBytes("\x01\xa0"));  // c.j 0
    state.riscv().hart.sstatus |= riscv::kStatusSie;
    state.riscv().virtio[kNetSlot].interrupts = VirtioState::kBufferUsed;

    Trial whole(state), divided(state);
    divided.RunFor(1ns);
    for (Trial* trial : {&whole, &divided}) {
      EXPECT_EQ(trial->RunUntil(state.now() + 100us), Stop::kPanicked) << is_waiting;
    }
    EXPECT_EQ(Differences(whole, divided), "") << is_waiting;
  }
}

// Translated code takes the pc to be even, and indexes its tables by it.
TEST_F(MachineTest, ABootPlanThatIsNotAlignedIsRefused) {
  MachineState state = Case("Echo");
  state.riscv().boot.kernel.address += 1;
  StateFiles files;
  AddStateFiles(state, "", files);
  EXPECT_FALSE(MachineFromStateFiles(files, "").ok());
}

TEST_F(MachineTest, EchoesAllThatItAccepts) {
  Trial trial(Case("Echo"), {Manner::kEager, 20'000, TestSeed()});
  Machine& machine = trial.machine();
  EXPECT_EQ(machine.DeliverFrame(RandomBytes(60)), Delivery::kNoBuffer);
  EXPECT_EQ(machine.DeliverToAgent("early"), 0);
  std::vector<std::string> frames;
  std::string agent;
  for (int round = 0; round < 100; ++round) {
    trial.RunFor(GuestDuration(dice_.Below(300'000)));
    for (int i = dice_.Below(24); i > 0; --i) {
      const std::string frame = RandomBytes(dice_.Between(14, 1514));
      if (machine.DeliverFrame(frame) != Delivery::kNoBuffer) frames.push_back(frame);
    }
    const std::string bytes = RandomBytes(dice_.Below(50'000));
    agent += bytes.substr(0, machine.DeliverToAgent(bytes));
  }
  trial.RunFor(10ms);

  ASSERT_GT(std::min(frames.size(), agent.size()), 100);
  EXPECT_TRUE(std::ranges::equal(trial.sent().frames, frames, {}, &Outbox::Frame::bytes));
  EXPECT_TRUE(trial.sent().agent == agent);
}

TEST_F(MachineTest, DeliveryWakesAnIdleMachine) {
  Trial trial(Case("Echo"));
  trial.RunFor(500us);
  EXPECT_GT(trial.machine().next_activity(), trial.machine().now());
  ASSERT_EQ(trial.machine().DeliverFrame(RandomBytes(60)), Delivery::kDelivered);
  EXPECT_EQ(trial.machine().next_activity(), trial.machine().now());
  trial.RunFor(10us);
  ASSERT_EQ(trial.sent().frames.size(), 1);
  EXPECT_GT(trial.sent().frames[0].sent, GuestTime(500us));
}

TEST_F(MachineTest, OutboxIsBounded) {
  for (const char* way : {"net", "agent", "console"}) {
    const MachineState start = Case(fmt::format("Flood way={}", way));
    Machine machine(start);
    ASSERT_EQ(machine.RunUntil(GuestTime(100ms)), Stop::kOutboxFull) << way;
    const Outbox& outbox = machine.outbox();
    EXPECT_LT(1500 * outbox.frames.size() + outbox.agent.size() + outbox.console.size(), 16_MiB);

    // The guest cannot tell whether it had to wait for the outbox to be emptied.
    Trial rarely(start), often(start);
    const GuestTime end = machine.now() + machine.now().time_since_epoch() / 2;
    rarely.RunUntil(end);
    while (often.machine().now() < end) often.RunUntil(std::min(end, often.machine().now() + 1us));
    EXPECT_EQ(Differences(rarely, often), "") << way;
  }
}

TEST_F(MachineTest, PageAllowanceStopsItUnnoticed) {
  Trial plain(Case("DirtyThenFree")), rationed(Case("DirtyThenFree"), {Manner::kEager});
  const GuestTime end(500ms);
  plain.RunUntil(end);
  Machine& machine = rationed.machine();
  int stops = 0;
  for (Stop stop = Stop::kPageAllowance; stop == Stop::kPageAllowance; ++stops) {
    const uint64_t before = machine.pages_allocated();
    stop = machine.RunUntil(end, 100);
    EXPECT_LE(machine.pages_allocated() - before, 104);
  }
  EXPECT_GE(stops, 40);
  EXPECT_EQ(Differences(plain, rationed), "");
}

TEST_F(MachineTest, OneNotificationCannotTakeMuchMemory) {
  const MachineConfig config = {
      .memory_bytes = 64_MiB, .disk_bytes = 2_GiB, .kernel_arguments = "case=WriteAllAtOnce"};
  Machine machine(PowerOn(BareMetalImage(pool_, "cases"), config).value());
  EXPECT_EQ(machine.RunUntil(GuestTime(1s), 100), Stop::kPageAllowance);
  EXPECT_LT(pool_.used_bytes(), 32_MiB);
}

TEST_F(MachineTest, FreedPagesGoBackToThePool) {
  Trial trial(Case("DirtyThenFree"));
  trial.RunFor(500ms);
  EXPECT_GT(pool_.used_bytes(), 16_MiB);
  EXPECT_EQ(trial.Finish(), Stop::kPoweredOff);
  EXPECT_LT(pool_.used_bytes(), 512_KiB);
}

TEST_F(MachineTest, RandomNumbersFollowTheSeed) {
  const auto draw = [&](std::optional<uint64_t> seed) {
    Trial trial(Case("PrintRandom"));
    if (seed) trial.machine().Reseed(*seed);
    trial.Finish();
    return trial.sent().console;
  };
  EXPECT_EQ(draw({}), draw({}));
  EXPECT_EQ(draw(1), draw(1));
  EXPECT_NE(draw(1), draw({}));
  EXPECT_NE(draw(1), draw(2));
}

TEST_F(MachineTest, SurvivesAVandal) {
  for (uint64_t seed = TestSeed(); seed < TestSeed() + Rounds(30) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("COPPICE_SEED={}", seed));
    const MachineState start = Case(fmt::format("Vandalize seed={}", seed));
    const auto run = [&](Trial& trial) {
      Dice dice(seed);
      for (int i = 0; i < 1000; ++i) {
        trial.RunFor(3us);
        const std::string bytes(dice.Pick<size_t>({0, 1, 60, 9000, kMaxFrameBytes}), 'x');
        trial.machine().DeliverFrame(bytes);
        trial.machine().DeliverToAgent(bytes);
      }
    };
    Trial plain(start);
    run(plain);
    for (const Manner& manner : OtherManners(10'000, seed)) {
      Trial other(start, manner);
      run(other);
      EXPECT_EQ(Differences(plain, other), "") << manner;
    }
  }
}

TEST_F(MachineTest, WrongFilesAndSizesAreRefused) {
  const auto error = [&](auto spoil) {
    Image image = BareMetalImage(pool_, "cases");
    MachineConfig config = {.memory_bytes = 64_MiB};
    spoil(image, config);
    return std::string(PowerOn(image, config).status().message());
  };
  using testing::HasSubstr;
  for (const std::string& kernel : {std::string(), std::string("\177ELF"), RandomBytes(10'000)}) {
    EXPECT_THAT(error([&](Image& i, auto&) { i.kernel = TreeOfBytes(pool_, kernel); }),
                HasSubstr("kernel"));
  }
  for (uint64_t claimed_bytes : {64_MiB, -4_KiB, -2_MiB}) {
    const auto field = std::as_bytes(std::span(&claimed_bytes, 1));
    EXPECT_NE(error([&](Image& i, auto&) { i.kernel.Write(16, field); }), "");
  }
  EXPECT_NE(error([](Image& i, auto&) { i.kernel.Grow(PagesFor(64_MiB)); }), "");
  EXPECT_NE(error([](Image& i, auto&) { i.initramfs.Grow(PagesFor(64_MiB)); }), "");
  for (uint64_t bytes : {0_KiB, 1_MiB, 64_MiB + 1, -4_KiB}) {
    EXPECT_THAT(error([&](auto&, MachineConfig& c) { c.memory_bytes = bytes; }),
                HasSubstr("memory"));
  }
  EXPECT_THAT(error([](auto&, MachineConfig& c) { c.disk_bytes = -4_KiB; }), HasSubstr("disk"));
  EXPECT_NE(error([](auto&, MachineConfig& c) { c.kernel_arguments.assign(1_MiB, 'x'); }), "");
}

}  // namespace
}  // namespace coppice
