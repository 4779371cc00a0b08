#include "engine/confinement.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/file.h"
#include "engine/testing/test_engine.h"

namespace coppice {
namespace {

// Exits with the number of the first thing that it should not have been able to do.
[[noreturn]] void TryToEscape() {
  const int parent = ::getppid();
  if (!Confine().ok()) std::_Exit(100);
  std::thread([parent] {
    int number = 0;
    for (const long result :
         {long{::open("/etc/passwd", O_RDONLY)}, long{::socket(AF_INET, SOCK_STREAM, 0)},
          long{::kill(parent, 0)}, long{::fork()}, long{::execl("/bin/false", "false", nullptr)},
          ::ptrace(PTRACE_SEIZE, parent, nullptr, nullptr), long{::prctl(PR_SET_PDEATHSIG, 0)},
          long{::mkdir("/tmp/coppice-escaped", 0700)}}) {
      if (++number, result >= 0) std::_Exit(number);
    }
  }).join();
  std::_Exit(0);
}

TEST(Confinement, ItCanMakeThreadsAndNothingElse) {
  EXPECT_EXIT(TryToEscape(), testing::ExitedWithCode(0), "");
}

TEST(Confinement, EveryThreadOfARealEngineIsConfinedAndItInheritsNoFile) {
  const FileDescriptor secret(::open("/etc/passwd", O_RDONLY));
  TestEngine engine({});
  ASSERT_TRUE(engine.Run(
      engine.Start(engine.BootBareMetal("errand_guest", 1), 1, engine::CLOCK_LIVE), "spin 1"));
  const std::filesystem::path process = fmt::format("/proc/{}", engine.process().pid());
  for (const auto& thread : std::filesystem::directory_iterator(process / "task")) {
    EXPECT_NE(ReadFile(thread.path() / "status")->find("Seccomp:\t2"), std::string::npos);
  }
  for (const auto& open : std::filesystem::directory_iterator(process / "fd")) {
    EXPECT_NE(std::filesystem::read_symlink(open), "/etc/passwd");
  }
}

// The engine is stopped first, so that only the kernel can end it.
TEST(Confinement, TheEngineDiesWithItsDaemon) {
  ASSERT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const TemporaryFolder folder;
  const int daemon = ::fork();
  if (daemon == 0) {
    ::setenv("TMPDIR", folder.path().c_str(), 1);
    TestEngine engine({});
    engine.status();
    ::kill(engine.process().pid(), SIGSTOP);
    ::raise(SIGKILL);
  }
  ASSERT_EQ(::waitpid(daemon, nullptr, 0), daemon);
  int status = 0;
  ASSERT_TRUE(Eventually([&] { return ::waitpid(-1, &status, WNOHANG) > 0; }));
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

}  // namespace
}  // namespace coppice
