// Debian on one machine: it runs what users run, and has one future however it is run.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "base/temporary_folder.h"
#include "base/test_architecture.h"
#include "base/test_seed.h"
#include "driver/guest.h"
#include "environment/environment.h"
#include "image/image.h"
#include "machine/code_cache.h"
#include "pages/hash.h"
#include "pages/pager.h"
#include "store/store.h"

namespace coppice {
namespace {

using testing::HasSubstr;

constexpr char kAwaitServices[] = "systemctl is-system-running --wait";
constexpr char kRunContainer[] = R"(
  mkdir -p /run/image/bin && cp /usr/bin/busybox /run/image/bin
  tar -cC /run/image . | docker import - small >/dev/null
  docker run --rm --hostname inside small busybox sh -c 'echo $$ $(busybox hostname)'
)";

class LinuxTest : public testing::Test {
 protected:
  // The Swarm's image, since other tests need that one anyway.
  static Image ImageIn(Pool& pool) {
    const Environment swarm = ReadEnvironment(FindEnvironment("swarm").value()).value();
    return LoadImage(pool, ImageSpec{swarm.packages, TestArchitecture()}).value();
  }

  MachineState PoweredOn() { return PowerOn(image_, Guest::DefaultConfig()).value(); }

  static void AwaitAgent(Guest& guest) {
    const int before = guest.agent().greetings();
    EXPECT_TRUE(guest.RunUntil([&] { return guest.agent().greetings() > before; }))
        << guest.console();
  }

  static std::string OutputOf(Guest& guest, const std::string& script) {
    const Reply reply = guest.Exec("set -e\n" + script);
    EXPECT_EQ(reply.exit_code(), 0) << script << "\n" << reply.output << reply.error;
    return reply.output;
  }

  // Boots, runs a container, and returns the digest of the machine and of all that it said.
  static std::string BootAndWork(Guest& guest) {
    AwaitAgent(guest);
    std::string said = OutputOf(guest, kAwaitServices);
    said += OutputOf(guest, kRunContainer);
    said += OutputOf(guest, "python3 -c 'import math, random; print(math.sin(random.random()))'");
    StateFiles files = {{"said", said}, {"console", guest.console()}};
    AddStateFiles(guest.machine().Clone(), "", files);
    return ToHex(Digest(files));
  }

  // The same, while its memory is saved now and then, and another thread keeps evicting it.
  std::string BootAndWorkWhilePaging() {
    const TemporaryFolder folder;
    const std::unique_ptr<Store> store = Store::Open(folder.path() / "store").value();
    Pool pool;
    Pager pager(pool, *store);
    const std::jthread evictor([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
        pager.Tick();
        pager.Evict(4_MiB);
      }
    });
    Guest guest(PowerOn(ImageIn(pool), Guest::DefaultConfig()).value(), code_cache_.get());
    guest.run = [&, steps = 0](Machine& machine, GuestTime limit) mutable {
      if (++steps % 2000 == 0) {
        EXPECT_TRUE(pager.Save({{"memory", machine.Clone().memory}}).ok());
      }
      return machine.RunUntil(limit);
    };
    std::string digest = BootAndWork(guest);
    EXPECT_GT(pager.counts().fetched_pages, 10'000);
    return digest;
  }

  Pool pool_;
  Image image_ = ImageIn(pool_);
  const std::unique_ptr<CodeCache> code_cache_ = CodeCache::Create({});
};

// Stands in for Machine::RunUntil. At each of `instructions`, it replaces the machine with a clone
// that has no caches of its own, and one of `code_caches`.
struct Cloner {
  Stop operator()(Machine& machine, GuestTime limit) {
    while (!instructions.empty()) {
      if (const uint64_t left = instructions.back() - machine.instructions_retired(); left != 0) {
        const Stop stop = machine.RunUntil(std::min(limit, machine.now() + GuestDuration(left)));
        if (stop != Stop::kReachedLimit || machine.now() == limit) return stop;
        continue;
      }
      Machine clone(machine.Clone(), code_caches[instructions.size() % code_caches.size()]);
      clone.outbox() = std::move(machine.outbox());
      original = machine.Clone();  // It keeps every page shared, so the clone must copy them.
      machine = std::move(clone);
      instructions.pop_back();
    }
    return machine.RunUntil(limit);
  }

  std::vector<uint64_t> instructions;  // In descending order.
  std::vector<CodeCache*> code_caches;
  std::optional<MachineState> original;
};

TEST_F(LinuxTest, EveryBootEndsWithTheSameDigest) {
  const auto start = [&](CodeCache* code_cache, Cloner cloner) {
    return std::async(std::launch::async, [=, state = PoweredOn()]() mutable {
      Guest guest(state, code_cache);
      guest.run = std::ref(cloner);
      const std::string digest = BootAndWork(guest);
      EXPECT_THAT(cloner.instructions, testing::IsEmpty());
      return digest;
    });
  };
  auto interpreted = start(nullptr, {});
  Guest first(PoweredOn(), code_cache_.get());
  const std::string digest = BootAndWork(first);
  fmt::print("{} instructions end in {}\n", first.machine().instructions_retired(), digest);

  std::mt19937_64 random(TestSeed());
  const auto at_random = [&] {
    std::vector<uint64_t> instructions(1000);
    for (uint64_t& count : instructions) count = random() % first.machine().instructions_retired();
    std::ranges::sort(instructions, std::greater());
    return instructions;
  };
  const auto cramped = CodeCache::Create({.capacity_bytes = 4_MiB});
  const auto eager = CodeCache::Create({.eager = true});
  auto again = start(code_cache_.get(), {});
  auto cloned = start(nullptr, {at_random(), {nullptr}});
  auto mixed =
      start(nullptr, {at_random(), {code_cache_.get(), cramped.get(), eager.get(), nullptr}});
  EXPECT_EQ(BootAndWorkWhilePaging(), digest);
  EXPECT_EQ(again.get(), digest);
  EXPECT_EQ(interpreted.get(), digest);
  EXPECT_EQ(cloned.get(), digest);
  EXPECT_EQ(mixed.get(), digest);
}

TEST_F(LinuxTest, RunsWhatUsersRun) {
  Guest guest(PoweredOn(), code_cache_.get());
  AwaitAgent(guest);
  EXPECT_EQ(OutputOf(guest, kAwaitServices), "running\n");
  EXPECT_GT(std::stoull(OutputOf(guest, "awk '/MemTotal/ {print $2}' /proc/meminfo")), 3'900'000);
  EXPECT_EQ(OutputOf(guest, kRunContainer), "1 inside\n");
  EXPECT_EQ(OutputOf(guest, "etcdctl put colour green; etcdctl get colour"), "OK\ncolour\ngreen\n");
  EXPECT_THAT(OutputOf(guest, "openssl speed -seconds 1 -bytes 1024 sha256"),
              testing::ContainsRegex("sha256 +[1-9][0-9]*\\.[0-9]+k"));
  EXPECT_EQ(OutputOf(guest, "python3 -c 'import math; print(math.gamma(0.5) ** 2, 3 ** 50)'"),
            "3.1415926535897927 717897987691852588770249\n");

  // A tunnel between two network namespaces, over the loopback.
  EXPECT_THAT(OutputOf(guest, R"(
    umask 077; cd /run; wg genkey >1; wg genkey >2
    for end in 1 2; do
      other=$((3 - end))
      ip netns add n$end; ip link add wg$end type wireguard
      wg set wg$end private-key $end listen-port 500$end peer $(wg pubkey <$other) \
        endpoint 127.0.0.1:500$other allowed-ips 10.9.0.$other
      ip link set wg$end netns n$end
      ip -n n$end address add 10.9.0.$end/24 dev wg$end; ip -n n$end link set wg$end up
    done
    ip netns exec n1 ping -c 3 10.9.0.2
  )"),
              HasSubstr("3 received"));
}

TEST_F(LinuxTest, EachWayOfStoppingIsReportedAndItComesBack) {
  Guest booted(PoweredOn(), code_cache_.get());
  AwaitAgent(booted);
  OutputOf(booted, "echo kept >/root/note; echo lost >/run/note; sync");

  const auto stop_by = [&](const char* script, Stop expected) {
    return std::async(std::launch::async, [=, guest = booted.Fork()]() mutable {
      SCOPED_TRACE(script);
      guest.Start({.arguments = {"sh", "-c", script}});
      guest.RunUntil([&] { return guest.last_power_event() != Stop::kReachedLimit; });
      ASSERT_EQ(guest.last_power_event(), expected) << guest.console();
      if (expected != Stop::kRebooted) guest.machine().Reset();
      AwaitAgent(guest);
      EXPECT_EQ(OutputOf(guest, "cat /root/note; test ! -e /run/note"), "kept\n");
    });
  };
  const std::future<void> all[] = {stop_by("reboot", Stop::kRebooted),
                                   stop_by("echo b >/proc/sysrq-trigger", Stop::kRebooted),
                                   stop_by("poweroff", Stop::kPoweredOff),
                                   stop_by("echo c >/proc/sysrq-trigger", Stop::kPanicked)};
}

TEST_F(LinuxTest, WrongDiskIsARescueBootThatSaysSo) {
  image_.disk = TreeOfBytes(pool_, std::string(1_MiB, 'x'));
  Guest guest(PoweredOn(), code_cache_.get());
  AwaitAgent(guest);
  EXPECT_THAT(OutputOf(guest, "echo $COPPICE_RESCUE"), HasSubstr("/dev/vda cannot be mounted"));
  EXPECT_THAT(guest.console(), HasSubstr("coppice-init: rescue boot"));
}

}  // namespace
}  // namespace coppice
