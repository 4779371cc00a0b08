#include "etcd_supervisor/etcd_files.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "base/temporary_folder.h"

namespace coppice::tree {
namespace {

// A shell stands in for etcd, and draws out the moment between closing its files and ending.
TEST(EtcdFiles, DeletedFilesAreHeldWhileTheirProcessIsEnding) {
  const TemporaryFolder folder;
  const std::filesystem::path data = folder.path() / "member";
  for (const char* name : {"snap/db", "wal/0.wal"}) ASSERT_TRUE(WriteFile(data / name, name).ok());
  Daemon shell("shell", folder.path() / "pid", folder.path() / "log");
  constexpr char kScript[] = R"(cd "$0"; exec 3<member/snap/db 4<member/wal/0.wal; : >opened
      until [ -e close ]; do sleep 0.01; done; exec 3<&- 4<&-; : >closed; exec sleep 600)";
  ASSERT_TRUE(
      shell.Start({"sh", "-c", kScript, folder.path()}, Daemon::Lifetime::kDiesWithThisThread)
          .ok());
  const auto await_file = [&](const char* name) {
    const auto exists = [&] { return std::filesystem::exists(folder.path() / name); };
    ASSERT_TRUE(shell.AwaitServing(exists, std::chrono::minutes(2)).ok());
  };

  EtcdFiles files(shell, data);
  await_file("opened");
  files.Hold();
  std::filesystem::remove_all(data);
  files.Hold();
  ASSERT_TRUE(WriteFile(folder.path() / "close", "").ok());
  await_file("closed");
  files.Hold();
  shell.Kill();
  files.Hold();
  ASSERT_TRUE(files.CopyTo(folder.path() / "rescued").ok());
  EXPECT_EQ(ReadFile(folder.path() / "rescued/snap/db").value_or(""), "snap/db");
}

}  // namespace
}  // namespace coppice::tree
