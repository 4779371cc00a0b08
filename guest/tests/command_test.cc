#include <csignal>

#include "booted_guest.h"

namespace coppice {
namespace {

using Command = BootedGuest;

TEST_F(Command, KeepsItsStreamsApartAndGivesItsExitCode) {
  const Reply reply = guest.Exec("cat; echo out; echo err >&2; exit 3");
  EXPECT_THAT(reply, Ended(Outcome::kCompleted, 3));
  EXPECT_EQ(reply.output, "out\n");
  EXPECT_EQ(reply.error, "err\n");
  EXPECT_THAT(guest.Exec("kill -SEGV $$"), Ended(Outcome::kSignalled, SIGSEGV));
}

TEST_F(Command, GetsItsEnvironmentAndDirectory) {
  EXPECT_EQ(Output("pwd; id -u; echo $HOME"), "/root\n0\n/root\n");
  const uint64_t id =
      StartScript("pwd; echo $A $HOME", {.environment = {"A=b", "HOME=/x"}, .directory = "/etc"});
  EXPECT_EQ(guest.Wait(id).output, "/etc\nb /x\n");
}

TEST_F(Command, InheritsNothingFromTheAgent) {
  EXPECT_EQ(Output("nice; cat /proc/self/oom_score_adj; ls /proc/self/fd | xargs"),
            "0\n0\n0 1 2 3\n");
  const Reply signals =
      guest.Wait(guest.Start({{"grep", "-cE", "^Sig(Blk|Ign):\t0+$", "/proc/self/status"}}));
  EXPECT_EQ(signals.output, "2\n");
}

TEST_F(Command, ThatCannotStartSaysWhy) {
  Reply reply = guest.Wait(guest.Start({{"no-such-program"}}));
  EXPECT_THAT(reply, Ended(Outcome::kFailed, ENOENT));
  EXPECT_THAT(reply.result->message, HasSubstr("run no-such-program"));
  reply = guest.Wait(StartScript("true", {.directory = "/nowhere"}));
  EXPECT_EQ(reply.exit_code(), 126);
  EXPECT_THAT(reply.error, HasSubstr("enter /nowhere"));
  EXPECT_THAT(guest.Wait(guest.Start({})), Ended(Outcome::kFailed, EINVAL));
  EXPECT_THAT(guest.Wait(agent.Open(Type::kExec, "junk")), Ended(Outcome::kFailed, EINVAL));
}

TEST_F(Command, StreamsManyWindowsBothWays) {
  const std::string bytes = RandomBytes(5_MiB + 1);
  const uint64_t id = StartScript("cat", {.has_input = true});
  agent.Write(id, bytes, /*last=*/true);
  EXPECT_TRUE(guest.Wait(id).output == bytes);
}

TEST_F(Command, MayLeaveItsInputUnread) {
  const uint64_t id = StartScript("head -c 1; exec <&-; sleep 1", {.has_input = true});
  agent.Write(id, std::string(2_MiB, 'x'), /*last=*/true);
  EXPECT_EQ(guest.Wait(id).output, "x");
}

TEST_F(Command, ThatIsStalledHoldsUpNoOtherAndLosesNothing) {
  const size_t size = protocol::kWindowBytes + 50'000;  // The rest waits in the pipe as it exits.
  const uint64_t id = StartScript(fmt::format("head -c {} /dev/zero", size));
  agent.Hold(id, true);
  EXPECT_EQ(Output("sleep 1; echo alive"), "alive\n");
  EXPECT_EQ(agent.reply(id).output.size(), protocol::kWindowBytes);
  agent.Hold(id, false);
  EXPECT_EQ(guest.Wait(id).output.size(), size);
}

TEST_F(Command, TimesOutInGuestTimeWithItsWholeGroup) {
  const GuestTime start = guest.machine().now();
  const Reply reply = guest.Exec("echo early; sleep 100 | sleep 100", 2s);
  EXPECT_THAT(reply, Ended(Outcome::kTimedOut, 0));
  EXPECT_EQ(reply.output, "early\n");
  EXPECT_GE(guest.machine().now() - start, 2s);
  EXPECT_LT(guest.machine().now() - start, 2020ms);
  EXPECT_EQ(guest.Exec("pgrep -r S sleep").exit_code(), 1);
}

TEST_F(Command, CanBeSignalledAndCancelled) {
  uint64_t id = StartScript("trap 'exit 7' TERM; echo ready; sleep 100");
  AwaitOutput(id, "ready");
  guest.RunFor(100ms);
  agent.Send(Type::kSignal, id, protocol::Encode(protocol::Count{SIGTERM}));
  EXPECT_THAT(guest.Wait(id, 1s), Ended(Outcome::kCompleted, 7));

  id = StartScript("yes");
  AwaitOutput(id, "y");
  agent.Hold(id, true);
  agent.Send(Type::kCancel, id);
  EXPECT_THAT(guest.Wait(id), Ended(Outcome::kCancelled, 0));
  EXPECT_EQ(guest.Exec("sleep 0.1; pgrep yes").exit_code(), 1);
}

TEST_F(Command, LeavesItsBackgroundProcessesRunningAndWriting) {
  EXPECT_EQ(Output("(sleep 1; seq 100000 && seq 100000 >&2 && touch /tmp/lived) & echo done"),
            "done\n");
  EXPECT_EQ(Output("ls /tmp; sleep 2; ls /tmp"), "lived\n");
  EXPECT_THAT(guest.Exec("yes & sleep 0.05", 1s), Succeeded());
}

TEST_F(Command, RunsAmongHundredsAndLeaksNothing) {
  const std::string census = "ls /proc/$PPID/fd | wc -l; pgrep -c -P $PPID";
  const std::string before = Output(census);
  std::vector<uint64_t> ids;
  for (int i = 0; i < 300; ++i) ids.push_back(StartScript(fmt::format("sleep 5; echo {}", i)));
  const GuestTime start = guest.machine().now();
  for (int i = 0; i < 300; ++i) EXPECT_EQ(guest.Wait(ids[i]).output, fmt::format("{}\n", i));
  EXPECT_LT(guest.machine().now() - start, 10s);
  EXPECT_EQ(Output(census), before);
}

TEST_F(Command, RunsOnATerminal) {
  const uint64_t id = StartScript("stty size </dev/tty; read line; stty size; echo got $line; cat",
                                  {.terminal = {24, 80}});
  AwaitOutput(id, "24 80\r\n");
  agent.Send(Type::kResize, id, protocol::Encode(protocol::TerminalSize{50, 132}));
  agent.Write(id, "hello\r", /*last=*/false);
  AwaitOutput(id, "50 132\r\ngot hello\r\n");
  // A shell that is interrupted while it starts a program waits for that program. So wait for cat.
  agent.Write(id, "again\r", /*last=*/false);
  AwaitOutput(id, "again\r\nagain\r\n");
  agent.Write(id, "\x03", /*last=*/false);
  EXPECT_THAT(guest.Wait(id), Ended(Outcome::kSignalled, SIGINT));

  const uint64_t ended = StartScript("cat; seq 20000", {.terminal = {24, 80}});
  agent.Write(ended, "", /*last=*/true);
  EXPECT_THAT(guest.Wait(ended).output, ::testing::EndsWith("19999\r\n20000\r\n"));
}

}  // namespace
}  // namespace coppice
