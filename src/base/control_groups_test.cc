#include "base/control_groups.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_folder.h"

namespace coppice {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  void Write(const std::string& path, const std::string& text) {
    std::filesystem::create_directories((root_.path() / path).parent_path());
    std::ofstream(root_.path() / path) << text;
  }
  std::optional<uint64_t> Limit() const { return MemoryLimitBytes(root_.path()); }

  TemporaryFolder root_;
};

TEST_F(MemoryLimitTest, AJobsLimitHoldsForItsTasks) {
  Write("proc/self/cgroup", "0::/slurmstepd.scope/job_7/step_0/task_0\n");
  Write("sys/fs/cgroup/slurmstepd.scope/job_7/step_0/task_0/memory.max", "max\n");
  Write("sys/fs/cgroup/slurmstepd.scope/job_8/memory.max", "1000\n");
  EXPECT_EQ(Limit(), std::nullopt);
  Write("sys/fs/cgroup/memory.max", "9000\n");
  Write("sys/fs/cgroup/slurmstepd.scope/job_7/memory.max", "4000\n");
  Write("sys/fs/cgroup/slurmstepd.scope/job_7/step_0/memory.max", "6000\n");
  EXPECT_EQ(Limit(), 4000);
  Write("sys/fs/cgroup/slurmstepd.scope/job_7/memory.high", "3000\n");
  EXPECT_EQ(Limit(), 3000);
}

TEST_F(MemoryLimitTest, VersionOneHasATreeForMemory) {
  Write("proc/self/cgroup", "5:cpuset:/other\n4:memory:/slurm/uid_5/job_7/step_0\n0::/\n");
  Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  Write("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1000\n");
  Write("sys/fs/cgroup/memory/slurm/uid_5/job_7/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(Limit(), 4000);
}

}  // namespace
}  // namespace coppice
