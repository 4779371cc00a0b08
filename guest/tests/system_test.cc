#include <sstream>

#include "booted_guest.h"
#include "pages/footprint.h"
#include "protocol/identity.h"

namespace coppice {
namespace {

using System = BootedGuest;

uint64_t BytesHeld(const PageTree& tree) { return ReachableBytes(std::array{&tree}); }

// A bound on how far CLOCK_REALTIME is from the epoch plus guest time. The guest reads it between
// two marks on the console, whose times we see to within microseconds. Each reading gives a bound,
// and one that nothing interrupted gives a tight one.
GuestDuration ClockError(Guest& guest, uint64_t epoch_seconds) {
  std::vector<GuestTime> marks;
  guest.run = [&](Machine& machine, GuestTime limit) {
    while (machine.now() < limit) {
      machine.RunUntil(std::min(limit, machine.now() + 5us));
      for (const char byte : std::exchange(machine.outbox().console, {})) {
        if (byte == '@') marks.push_back(machine.now());
      }
    }
    return Stop::kReachedLimit;
  };
  // An idle port is suspended, and holds back what it is given until it has been woken.
  const std::string script = R"(exec 3>/dev/console; echo >&3; sleep 0.05; for i in {1..8}; do
                                  printf @ >&3; t=$EPOCHREALTIME; printf @ >&3; echo ${t/./}; done)";
  std::istringstream readings(guest.Wait(guest.Start({{"bash", "-c", script}})).output);
  guest.run = nullptr;

  GuestDuration bound = GuestDuration::max();
  for (int64_t us = 0, mark = 0; readings >> us; mark += 2) {
    const GuestTime read(std::chrono::microseconds(us) - std::chrono::seconds(epoch_seconds));
    bound = std::min(bound, std::max(read - marks.at(mark), marks.at(mark + 1) - read));
  }
  fmt::print("the clock is within {} ns\n", bound.count());
  return bound;
}

TEST(Boot, GivesAMemberItsIdentityAndLeavesItSmallAndQuiet) {
  const protocol::Identity identity{
      .members = {"db", "web"}, .index = 1, .epoch_seconds = 2'000'000'000};
  MachineConfig config = Guest::DefaultConfig();
  config.kernel_arguments = protocol::KernelArguments(identity);
  Guest guest = BootTestImage(config);
  EXPECT_EQ(guest.Exec("hostname; hostname -I; getent hosts db | xargs").output,
            "web\n172.16.0.11 \n172.16.0.10 db\n");
  EXPECT_EQ(guest.Exec("df -BG --output=size / | xargs").output, "1G-blocks 16G\n");
  EXPECT_LT(ClockError(guest, identity.epoch_seconds), 200us);

  guest.RunFor(1min);
  const uint64_t instructions = guest.machine().instructions_retired();
  guest.RunFor(1000s);
  EXPECT_LT(guest.machine().instructions_retired() - instructions, 1000 * 200'000);
  EXPECT_LT(BytesHeld(guest.machine().Clone().memory), 250_MiB);
  EXPECT_LT(ClockError(guest, identity.epoch_seconds), 200us);
}

TEST_F(System, IsAWholeDebian) {
  EXPECT_EQ(Output("systemctl is-system-running; systemctl list-timers --no-legend"), "running\n");
  EXPECT_EQ(Output("dpkg --audit; find /etc -name '*.dpkg-*'"), "");
  EXPECT_EQ(Output("stat -c '%G %a' /usr/sbin/unix_chkpwd"), "shadow 2755\n");
  EXPECT_THAT(Output("systemd-run --wait -u probe echo logged; journalctl -u probe"),
              HasSubstr("logged"));
  Output("ping -c 1 m0 && modprobe -a wireguard overlay vxlan");
}

TEST_F(System, InstallsAndRemovesPackagesWithTheirTriggers) {
  Output(R"(set -e; mkdir -p p/DEBIAN
            printf 'Package: p1\nVersion: 1\nArchitecture: all\n' >p/DEBIAN/control
            echo 'activate-noawait ldconfig' >p/DEBIAN/triggers
            rm /etc/ld.so.cache; dpkg-deb -Znone -b p p1.deb; dpkg -i p1.deb; test -f /etc/ld.so.cache
            dpkg --purge nftables; test ! -e /usr/sbin/nft -a ! -e /etc/nftables.conf)");
}

TEST_F(System, GivesBackMemoryAndDiskThatItFrees) {
  const auto held = [&] {
    const MachineState state = guest.machine().Clone();
    return BytesHeld(state.memory) + BytesHeld(state.disk);
  };
  const uint64_t before = held();
  Output("perl -e 'print 1 x 2**20 for 1..100' | tee /dev/shm/a >/a; sync");
  EXPECT_GT(held(), before + 190_MiB);
  Output("rm /dev/shm/a /a; sync; sleep 60");
  EXPECT_LT(held(), before + 30_MiB);
}

TEST_F(System, DrawsTheSameRandomBytesAsItsTwinUntilReseeded) {
  const auto draw = [&](const std::string& seed) {
    Guest fork = guest.Fork();
    EXPECT_THAT(fork.Wait(fork.agent().Open(Type::kReseed, seed)), Succeeded());
    return fork.Exec("head -c 16 /dev/urandom").output;
  };
  guest.RunFor(130s);  // A young kernel reseeds by itself every few seconds.
  EXPECT_EQ(draw("a"), draw("a"));
  EXPECT_NE(draw("a"), draw("b"));
}

TEST_F(System, RebootsWithItsFilesAndItsClock) {
  const std::string machine_id = Output("echo '10.9.9.9 mine' >>/etc/hosts; cat /etc/machine-id");
  guest.Exec("reboot");
  AwaitGreetings(2);
  EXPECT_EQ(guest.last_power_event(), Stop::kRebooted);
  EXPECT_EQ(Output("grep -q mine /etc/hosts && cat /etc/machine-id"), machine_id);
  EXPECT_LT(ClockError(guest, protocol::Identity().epoch_seconds), 200us);
}

TEST_F(System, PowersOff) {
  StartScript("poweroff");
  guest.RunFor(30s);
  EXPECT_EQ(guest.last_power_event(), Stop::kPoweredOff);
}

}  // namespace
}  // namespace coppice
