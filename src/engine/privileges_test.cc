// A real engine, as the kernel describes it. These hold for root and for an ordinary user.

#include "engine/privileges.h"

#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/resource.h>

#include <set>

#include "base/file.h"
#include "base/thread_role.h"
#include "engine/testing/test_engine.h"
#include "engine/wire.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

// Returns its folder of /proc, once it has started threads of every role.
fs::path AtWork(TestEngine& engine) {
  const uint64_t cut = engine.BootBareMetal("errand_guest", 1);
  const uint64_t loaded = engine.Load(OrDie(engine.Save(cut)));
  EXPECT_TRUE(engine.Run(engine.Start(loaded, 1, engine::CLOCK_LIVE), "spin 1"));
  return fmt::format("/proc/{}", engine.process().pid());
}

std::string OwnField(const std::string& name) {
  const std::string status = OrDie(ReadFile("/proc/self/status"));
  const size_t at = status.find(name + ":\t") + name.size() + 2;
  return status.substr(at, status.find('\n', at) - at);
}

TEST(Privileges, NoThreadHasAny) {
  TestEngine engine({});
  const fs::path process = AtWork(engine);
  constexpr uint64_t kNeeded =
      1 << CAP_SETUID | 1 << CAP_SETGID | 1 << CAP_KILL | 1 << CAP_SYS_PTRACE;
  const bool can_become_nobody =
      ::geteuid() == 0 && (std::stoull(OwnField("CapEff"), nullptr, 16) & kNeeded) == kNeeded &&
      OrDie(ReadFile("/proc/self/uid_map")).ends_with(" 4294967295\n");

  for (const auto& thread : fs::directory_iterator(process / "task")) {
    const std::string status = ReadFile(thread.path() / "status").value_or("");
    if (status.empty() && thread.path().filename() != process.filename())
      continue;  // It has ended.
    for (const char* set : {"CapInh", "CapPrm", "CapEff", "CapAmb"}) {
      EXPECT_THAT(status, HasSubstr(fmt::format("{}:\t0000000000000000", set)));
    }
    EXPECT_THAT(status, HasSubstr("NoNewPrivs:\t1"));
    if (!can_become_nobody) continue;
    EXPECT_THAT(status, HasSubstr(fmt::format("Uid:\t{0}\t{0}\t{0}\t{0}\n", kNobody)));
    EXPECT_THAT(status, HasSubstr(fmt::format("Gid:\t{0}\t{0}\t{0}\t{0}\n", kNobody)));
    EXPECT_THAT(status, ContainsRegex("Groups:\\s*\n"));
  }
  EXPECT_THAT(OrDie(ReadFile(process / "limits")), ContainsRegex("core file size +0 +0 "));
}

TEST(Privileges, ItHasNothingOfTheDaemonsButItsSockets) {
  ::setenv("COPPICE_TEST_TOKEN", "a secret", 1);
  TestEngine engine({});
  const fs::path process = AtWork(engine);
  EXPECT_THAT(OrDie(ReadFile(process / "environ")), Not(HasSubstr("a secret")));

  std::multiset<std::string> open;
  for (const auto& each : fs::directory_iterator(process / "fd")) {
    const fs::path target = fs::read_symlink(each);
    open.insert(target.string().starts_with("socket:") ? "socket" : target.filename().string());
  }
  std::multiset<std::string> expected = {"null", "null", "statm", "statm"};
  for (int i = STDERR_FILENO; i < kFirstBlobSocket + kBlobSockets; ++i) expected.insert("socket");
  EXPECT_EQ(open, expected);
}

TEST(Privileges, ThreadsThatStartLaterStillHaveThePriorityOfTheirRole) {
  const int ordinary = ::getpriority(PRIO_PROCESS, 0);
  int prompt = 0;
  std::thread([&] {
    TakeRole(ThreadRole::kPrompt);
    prompt = ::getpriority(PRIO_PROCESS, 0);
  }).join();

  TestEngine engine({});
  const fs::path process = AtWork(engine);
  // A thread is named just before it takes its role.
  EXPECT_TRUE(Eventually([&] {
    return std::ranges::all_of(fs::directory_iterator(process / "task"), [&](const auto& thread) {
      const std::string name = ReadFile(thread.path() / "comm").value_or("");
      const int nice = ::getpriority(PRIO_PROCESS, std::stoi(thread.path().filename()));
      return nice == (name == "guests\n" || name == "background\n" ? ordinary : prompt);
    });
  }));
}

}  // namespace
}  // namespace coppice
