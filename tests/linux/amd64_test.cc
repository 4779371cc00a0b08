// Debian's amd64 kernel and a shell, on the x86-64 machine. It boots once, and each test has a
// clone.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "image/image.h"
#include "image/shell.h"
#include "machine/code_cache.h"
#include "machine/machine.h"
#include "pages/hash.h"
#include "protocol/identity.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

StateFiles FilesOf(Machine& machine) {
  StateFiles files;
  AddStateFiles(machine.Clone(), "", files);
  return files;
}

CodeCache* SharedCodeCache() {
  static CodeCache* const cache = CodeCache::Create({}).release();
  return cache;
}

// A machine, driven through the shell on its agent's port.
class Shell {
 public:
  explicit Shell(MachineState state, CodeCache* code_cache = SharedCodeCache())
      : machine(std::move(state), code_cache), code_cache_(code_cache) {}

  // From now on its runs are broken off at random, and it is cloned, or saved and loaded.
  void Disturb(uint64_t seed) { dice_.emplace(seed); }

  // Returns what the script printed, or all so far if the machine stops or a minute passes.
  std::string Run(const std::string& script) {
    constexpr std::string_view kEnd = "[end]\n";
    input_ = script + "\necho '[end]'\n";
    power_event.reset();
    const GuestTime deadline = machine.now() + 1min;
    while (!output_.ends_with(kEnd) && !power_event && machine.now() < deadline) Step();
    if (output_.ends_with(kEnd)) output_.resize(output_.size() - kEnd.size());
    return std::exchange(output_, "");
  }

  void Step() {
    const GuestTime end = machine.now() + kStep;
    input_.erase(0, machine.DeliverToAgent(input_));
    while (machine.now() < end) dice_ ? RunDisturbed(end) : RunOnce(end, Machine::kNoPageLimit);
  }

  std::string Digest() { return ToHex(coppice::Digest(FilesOf(machine))); }

  Machine machine;
  std::string console;
  std::vector<std::string> frames;
  std::optional<Stop> power_event;

 private:
  static constexpr GuestDuration kStep = 1ms;

  void RunOnce(GuestTime limit, uint64_t page_allowance) {
    const Stop stop = machine.RunUntil(limit, page_allowance);
    if (stop >= Stop::kRebooted) power_event = stop;
    const Outbox outbox = std::exchange(machine.outbox(), {});
    console += outbox.console;
    output_ += outbox.agent;
    for (const Outbox::Frame& frame : outbox.frames) frames.push_back(frame.bytes);
  }

  void RunDisturbed(GuestTime end) {
    std::mt19937_64& dice = *dice_;
    const GuestDuration longest = GuestDuration(1 << dice() % 20);
    RunOnce(std::min(end, machine.now() + 1ns + GuestDuration(dice() % longest.count())),
            dice() % 2 == 0 ? 1 : Machine::kNoPageLimit);
    if (dice() % 4 == 0) clone_ = machine.Clone();
    if (dice() % 16 == 0)
      machine = Machine(MachineFromStateFiles(FilesOf(machine), "").value(), code_cache_);
  }

  CodeCache* code_cache_;
  std::string input_, output_;
  std::optional<std::mt19937_64> dice_;
  std::optional<MachineState> clone_;  // While it is held, each first store copies a page.
};

class Amd64 : public testing::Test {
 protected:
  struct Booted {
    Booted() {
      greeting = shell.Run("echo hello");
      fmt::print("booted in {} instructions and {} ms of guest time\n",
                 shell.machine.instructions_retired(), ToNs(shell.machine.now()) / 1'000'000);
    }

    Pool pool;
    const MachineState at_power_on =
        PowerOn(
            LoadImage(pool, image::BuildAmd64ShellImage().value(), Architecture::kAmd64).value(),
            {.memory_bytes = 256_MiB,
             .disk_bytes = 16_MiB,
             .mac = {2, 0, 0, 0, 0, 7},
             .kernel_arguments = protocol::KernelArguments({}) + " loglevel=7"})
            .value();
    Shell shell{at_power_on};
    std::string greeting;
  };

  static Booted& booted() {
    static Booted& booted = *new Booted;
    return booted;
  }
  static Shell Fork() { return Shell(booted().shell.machine.Clone()); }

  void SetUp() override { ASSERT_EQ(booted().greeting, "hello\n") << booted().shell.console; }
};

TEST_F(Amd64, TheKernelFindsTheBoardAndComplainsOfNothing) {
  for (const char* complaint :
       {"Call Trace", "WARNING", "unchecked MSR", "Firmware Bug", "ACPI Error", "ACPI BIOS"}) {
    EXPECT_THAT(booted().shell.console, Not(HasSubstr(complaint)));
  }
  Shell shell = Fork();
  EXPECT_EQ(shell.Run("uname -m"), "x86_64\n");
  EXPECT_EQ(shell.Run("grep -oE 'x2apic|tsc_deadline_timer|avx2' /proc/cpuinfo"),
            "x2apic\ntsc_deadline_timer\navx2\n");
  EXPECT_EQ(
      shell.Run("for it in /sys/bus/virtio/devices/*; do basename $(readlink $it/driver); done"),
      "virtio_blk\nvirtio_net\nvirtio_rng\nvirtio_balloon\nvirtio_console\n");
}

TEST_F(Amd64, TheDiskKeepsWhatIsWritten) {
  std::string numbers;
  for (int i = 1; i <= 5000; ++i) numbers += fmt::format("{}\n", i);
  Shell shell = Fork();
  EXPECT_EQ(
      shell.Run(fmt::format("seq 5000 >/dev/vda; head -c {} /dev/vda | sha256sum", numbers.size())),
      ToHex(Sha256(AsBytes(numbers))) + "  -\n");
  std::string on_disk(numbers.size(), '\0');
  shell.machine.state().disk.Read(0, std::as_writable_bytes(std::span(on_disk)));
  EXPECT_EQ(on_disk, numbers);
}

TEST_F(Amd64, FramesAndTheConsoleLeaveTheMachine) {
  Shell shell = Fork();
  shell.Run("ip addr add 10.0.0.1/24 dev eth0; ip link set eth0 up; ping -c1 -W1 10.0.0.2");
  const std::string broadcast_arp("\xff\xff\xff\xff\xff\xff\2\0\0\0\0\7\x08\x06", 14);
  EXPECT_THAT(shell.frames, testing::Contains(testing::StartsWith(broadcast_arp)));

  // This is more than the UART's FIFO holds, so it needs the interrupt.
  shell.Run("seq 300 >/dev/console");
  EXPECT_THAT(shell.console, HasSubstr("299\r\n300\r\n"));
}

TEST_F(Amd64, SleepTakesGuestTimeAndFewInstructions) {
  Shell shell = Fork();
  const Machine& before = booted().shell.machine;
  shell.Run("sleep 10");
  EXPECT_GE(shell.machine.now() - before.now(), 10s);
  EXPECT_LT(shell.machine.now() - before.now(), 10s + 20ms);
  EXPECT_GT(shell.machine.idle_time() - before.idle_time(), 9900ms);
}

TEST_F(Amd64, APanicARebootAndAPowerOffAreToldApart) {
  for (const auto& [script, event] : {std::pair{"echo c >/proc/sysrq-trigger", Stop::kPanicked},
                                      {"reboot -f", Stop::kRebooted},
                                      {"poweroff -f", Stop::kPoweredOff}}) {
    Shell shell = Fork();
    shell.Run(script);
    EXPECT_EQ(shell.power_event, event) << script << shell.console;
  }
}

TEST_F(Amd64, ClonesAgreeWhereverTheirRunsAreBroken) {
  constexpr char kWork[] =
      "for i in 1 2 3; do (head -c 20000 /dev/urandom | gzip | tee /dev/vda | md5sum) & done; "
      "wait; sleep 0.02; cat /proc/uptime /proc/interrupts";
  Shell parent = Fork();
  parent.Run(kWork);
  Shell clone(parent.machine.Clone()), interpreted(parent.machine.Clone(), nullptr),
      broken(parent.machine.Clone()), other(parent.machine.Clone());
  const std::string output = parent.Run(kWork);
  ASSERT_THAT(output, HasSubstr("Local timer interrupts"));

  broken.Disturb(TestSeed());
  for (Shell* sibling : {&clone, &interpreted, &broken}) {
    EXPECT_EQ(sibling->Run(kWork), output);
    EXPECT_EQ(sibling->Digest(), parent.Digest());
  }
  other.Run(std::string(" ") + kWork);
  EXPECT_NE(other.Digest(), parent.Digest());
}

TEST_F(Amd64, AWholeBootIsTheSameOnTheInterpreter) {
  Shell interpreted(booted().at_power_on, nullptr);
  interpreted.Disturb(TestSeed());
  EXPECT_EQ(interpreted.Run("echo hello"), booted().greeting);
  EXPECT_EQ(interpreted.Digest(), booted().shell.Digest());
}

TEST_F(Amd64, AWholeBootIsTheSameIfTheHostsUndefinedResultsAreScrambled) {
  const PlantedBug scramble("x86.scramble");
  const auto code_cache = CodeCache::Create({});  // The shared one has plain translations.
  Shell scrambled(booted().at_power_on, code_cache.get());
  EXPECT_EQ(scrambled.Run("echo hello"), booted().greeting);
  EXPECT_EQ(scrambled.Digest(), booted().shell.Digest());
}

TEST_F(Amd64, AWholeBootIsTheSameWhereverItIsBroken) {
  Shell broken(booted().at_power_on);
  broken.Disturb(TestSeed());
  EXPECT_EQ(broken.Run("echo hello"), booted().greeting);
  EXPECT_EQ(broken.console, booted().shell.console);
  EXPECT_EQ(broken.Digest(), booted().shell.Digest());
}

}  // namespace
}  // namespace coppice
