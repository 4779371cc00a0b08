#include "booted_guest.h"

namespace coppice {
namespace {

using Files = BootedGuest;

TEST_F(Files, ComeBackAsTheyWereWritten) {
  for (const size_t size : {0_KiB, 3_MiB + 5}) {
    const std::string bytes = RandomBytes(size);
    EXPECT_THAT(Write("/new/folder/file", bytes, 0750), Succeeded());
    const Reply reply = Read("/new/folder/file");
    EXPECT_THAT(reply, Ended(Outcome::kCompleted, 0750));
    EXPECT_TRUE(reply.output == bytes);
  }
}

TEST_F(Files, KeepTheirOwnerAndTheLinksToThem) {
  Output("echo old >file; chown 7:8 file; ln -s file link");
  EXPECT_THAT(Write("link", "new\n"), Succeeded());
  EXPECT_EQ(Output("cat file; stat -c %u:%g file; readlink link"), "new\n7:8\nfile\n");
}

TEST_F(Files, OfTheKernelAreWrittenInPlace) {
  EXPECT_THAT(Write("/proc/sys/vm/swappiness", "33"), Succeeded());
  EXPECT_EQ(Read("/proc/sys/vm/swappiness").output, "33\n");
  EXPECT_THAT(Write("/dev/null", "gone"), Succeeded());
  Output("test -c /dev/null");
}

TEST_F(Files, ThatAreCancelledLeaveTheOldContent) {
  Output("mkdir /a; echo old >/a/file");
  const uint64_t id = agent.Open(Type::kWriteFile, Encode(protocol::FileTarget{"/a/file"}));
  agent.Write(id, "half", /*last=*/false);
  agent.Send(Type::kCancel, id);
  EXPECT_THAT(guest.Wait(id), Ended(Outcome::kCancelled, 0));
  EXPECT_EQ(Output("ls -A /a; cat /a/file"), "file\nold\n");
}

TEST_F(Files, ThatCannotBeOpenedSayWhy) {
  EXPECT_THAT(Read("/nowhere"), Ended(Outcome::kFailed, ENOENT));
  EXPECT_THAT(Read("/etc"), Ended(Outcome::kFailed, EISDIR));
  EXPECT_THAT(Write("/etc", "x"), Ended(Outcome::kFailed, EISDIR));
  EXPECT_THAT(Write("/etc/passwd/file", "x"), Ended(Outcome::kFailed, ENOTDIR));
}

class Connection : public BootedGuest {
 protected:
  // Serves one client with `script`, at that address.
  void Listen(const std::string& address, const std::string& script) {
    const std::string server = R"(
      $listener = IO::Socket::INET->new(LocalAddr => $ARGV[0], Listen => 1) or die;
      syswrite STDOUT, "listening";
      $client = $listener->accept;
      open STDIN, "<&", $client; open STDOUT, ">&", $client; exec $ARGV[1])";
    AwaitOutput(guest.Start({{"perl", "-MIO::Socket::INET", "-e", server, address, script}}),
                "listening");
  }
  uint64_t Connect(protocol::Count port) {
    return agent.Open(Type::kConnect, protocol::Encode(port));
  }
};

TEST_F(Connection, CarriesManyWindowsBothWays) {
  Listen("127.0.0.1:80", "cat; echo end");
  const std::string bytes = RandomBytes(3_MiB);
  const uint64_t id = Connect(80);
  agent.Write(id, bytes, /*last=*/true);
  const Reply reply = guest.Wait(id);
  EXPECT_THAT(reply, Succeeded());
  EXPECT_TRUE(reply.output == bytes + "end\n");
}

TEST_F(Connection, FindsAServerOnEth0AndHearsItClose) {
  Listen("m0:80", "echo hello");
  const uint64_t id = Connect(80);
  ASSERT_TRUE(guest.RunUntil([&] { return agent.reply(id).output_ended; }));
  agent.Write(id, "", /*last=*/true);
  EXPECT_EQ(guest.Wait(id).output, "hello\n");
}

TEST_F(Connection, ToAClosedPortIsRefused) {
  EXPECT_THAT(guest.Wait(Connect(81)), Ended(Outcome::kFailed, ECONNREFUSED));
}

}  // namespace
}  // namespace coppice
