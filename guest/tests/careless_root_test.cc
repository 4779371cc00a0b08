#include <csignal>

#include "booted_guest.h"

namespace coppice {
namespace {

class CarelessRoot : public BootedGuest {
 protected:
  // The same agent as before still runs commands and moves files.
  void ExpectUnharmed() {
    EXPECT_EQ(Output("echo alive"), "alive\n");
    EXPECT_THAT(Write("/run/probe", "alive"), Succeeded());
    EXPECT_EQ(Read("/run/probe").output, "alive");
    EXPECT_EQ(agent.greetings(), 1);
  }
};

TEST_F(CarelessRoot, ShutsOffTheNetwork) {
  Output(R"(nft 'flush ruleset; add table inet t
                 add chain inet t i { type filter hook input priority 0; policy drop; }
                 add chain inet t o { type filter hook output priority 0; policy drop; }')");
  ExpectUnharmed();
  Output("ip link set eth0 down && ip link set lo down && rmmod virtio_net");
  ExpectUnharmed();
}

TEST_F(CarelessRoot, FillsTheDisk) {
  EXPECT_THAT(guest.Exec("fallocate -l 1G /a; cat /dev/zero >/b").error, HasSubstr("No space"));
  ExpectUnharmed();
  EXPECT_THAT(Write("/etc/passwd", std::string(1_MiB, 'x')), Ended(Outcome::kFailed, ENOSPC));
  EXPECT_THAT(Read("/etc/passwd").output, HasSubstr("root:"));

  Output("sync");
  guest.machine().Reset();
  AwaitGreetings(2);
  Output("rm /a /b && echo room >/c");
}

TEST_F(CarelessRoot, FillsMemoryWithAProcess) {
  const uint64_t bystander = StartScript("read line; echo $line", {.has_input = true});
  const uint64_t hog = guest.Start({{"tail", "/dev/zero"}});
  EXPECT_THAT(guest.Wait(hog), Ended(Outcome::kSignalled, SIGKILL));
  ExpectUnharmed();
  agent.Write(bystander, "spared\n", /*last=*/true);
  EXPECT_EQ(guest.Wait(bystander).output, "spared\n");
}

// No process is to blame for these pages, so the kernel kills every one that it may.
TEST_F(CarelessRoot, FillsMemoryWithFiles) {
  guest.Exec("mount -t tmpfs -o size=1G none /mnt; cat /dev/zero >/mnt/all", 20s);
  EXPECT_THAT(guest.console(), HasSubstr("Out of memory"));
  guest.RunFor(1s);
  EXPECT_THAT(Write("/mnt/all", ""), Succeeded());
  ExpectUnharmed();
}

// Whether the kernel would run out of processes to kill depends on the moment.
TEST_F(CarelessRoot, FillsMemoryWithFilesAtAnyMoment) {
  for (int moment = 0; moment < 12; ++moment) {
    guest.RunFor(7ms);
    Guest fork = guest.Fork();
    fork.Exec("mount -t tmpfs -o size=1G none /mnt; cat /dev/zero >/mnt/all", 20s);
    fork.RunFor(3s);
    ASSERT_THAT(fork.console(), HasSubstr("Out of memory"));
    ASSERT_THAT(fork.console(), testing::Not(HasSubstr("Kernel panic")));
  }
}

TEST_F(CarelessRoot, SetsOffAForkBomb) {
  const std::string group =
      Output("echo $$; perl -e 'fork, select undef, undef, undef, 0.5 while 1' &");
  const std::string limit = "/sys/fs/cgroup/system.slice/coppice-agent.service/pids.events";
  for (int second = 0; second < 30 && Read(limit).output == "max 0\n"; ++second) guest.RunFor(1s);
  ASSERT_NE(Read(limit).output, "max 0\n");
  ExpectUnharmed();
  Output("kill -9 -" + group);
  guest.RunFor(1s);
  EXPECT_EQ(guest.Exec("pgrep perl").exit_code(), 1);
}

TEST_F(CarelessRoot, SetsOffTheShellsForkBomb) {
  guest.Wait(guest.Start({{"bash", "-c", ":(){ :|:& };:"}}));
  guest.RunFor(3s);
  guest.Exec("kill -9 -1");
  AwaitGreetings(2);
  EXPECT_EQ(Output("pgrep -c bash || true"), "0\n");
}

TEST_F(CarelessRoot, SignalsEveryProcess) {
  for (const std::string signal : {"TERM", "HUP", "INT", "STOP"}) Output("kill -" + signal + " -1");
  ExpectUnharmed();
}

TEST_F(CarelessRoot, KillsEveryProcessAgainAndAgain) {
  for (int greetings = 2; greetings < 10; ++greetings) {
    // The agent dies with frames half sent in both directions.
    const uint64_t busy = StartScript("cat", {.has_input = true});
    agent.Write(busy, std::string(8_MiB, 'x'), /*last=*/true);
    AwaitOutput(busy, "x");
    EXPECT_THAT(guest.Exec("kill -9 -1"), Ended(Outcome::kFailed, ECONNRESET));
    EXPECT_THAT(guest.Wait(busy), Ended(Outcome::kFailed, ECONNRESET));
    EXPECT_EQ(Output("echo alive"), "alive\n");
    EXPECT_EQ(agent.greetings(), greetings);
  }
}

// The host reports such a command as lost, so it must not run.
TEST_F(CarelessRoot, KillsTheAgentJustBeforeACommand) {
  StartScript("kill -9 $PPID");
  guest.RunFor(50ms);
  EXPECT_THAT(guest.Exec("touch /tmp/ran"), Ended(Outcome::kFailed, ECONNRESET));
  EXPECT_EQ(Output("sleep 1; ls /tmp"), "");
}

TEST_F(CarelessRoot, StopsTheAgentsService) {
  EXPECT_NE(guest.Exec("systemctl stop coppice-agent").exit_code(), 0);
  Output(
      "systemctl isolate sysinit.target; systemctl isolate rescue.target; systemctl daemon-reexec");
  ExpectUnharmed();
}

TEST_F(CarelessRoot, RemovesTheAgentAndKillsIt) {
  Output("setsid sleep 100 &");
  guest.Exec("rm -rf /run/coppice /run/systemd/system/*; kill -9 $PPID");
  AwaitGreetings(2);
  Output("pgrep sleep");
}

TEST_F(CarelessRoot, RemovesEverything) {
  guest.Exec("rm -rf /*");
  EXPECT_THAT(guest.Exec("true"), Ended(Outcome::kFailed, ENOENT));
  EXPECT_THAT(Write("/etc/again", "alive"), Succeeded());
  EXPECT_EQ(Read("/etc/again").output, "alive");
}

}  // namespace
}  // namespace coppice
