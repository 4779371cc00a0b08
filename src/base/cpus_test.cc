#include "base/cpus.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "base/temporary_folder.h"

namespace coppice {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void Write(const std::string& path, const std::string& text) {
    std::filesystem::create_directories((root_.path() / path).parent_path());
    std::ofstream(root_.path() / path) << text;
  }
  std::optional<double> Quota() const { return CpuQuota(root_.path()); }

  TemporaryFolder root_;
};

TEST_F(CpuQuotaTest, TheTightestGroupAboveTheProcessDecides) {
  EXPECT_EQ(Quota(), std::nullopt);
  Write("proc/self/cgroup", "0::/system.slice/coppice.service\n");
  Write("sys/fs/cgroup/system.slice/coppice.service/cpu.max", "max 100000\n");
  Write("sys/fs/cgroup/user.slice/cpu.max", "100000 100000\n");
  EXPECT_EQ(Quota(), std::nullopt);
  Write("sys/fs/cgroup/system.slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(Quota(), 2.5);
  Write("sys/fs/cgroup/system.slice/coppice.service/cpu.max", "800000 100000\n");
  EXPECT_EQ(Quota(), 2.5);
}

TEST_F(CpuQuotaTest, TimesAreOfTheCpusThatTheProcessMayUse) {
  EXPECT_EQ(ReadCpuTimes(root_.path()).busy_seconds, 0);
  const std::string ticks = " 100 100 100 9000 9000 100 100 250 0 0\n";
  Write("proc/stat",
        "cpu " + ticks + "cpu" + std::to_string(::sched_getcpu()) + ticks + "cpu9999" + ticks);
  EXPECT_EQ(ReadCpuTimes(root_.path()).busy_seconds, 5);
  EXPECT_EQ(ReadCpuTimes(root_.path()).stolen_seconds, 2.5);
}

TEST_F(CpuQuotaTest, AContainerOfVersionOneSeesItsGroupAtTheTop) {
  Write("proc/self/cgroup", "5:cpuset:/docker/1f\n4:cpu,cpuacct:/docker/1f\n");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "50000\n");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(Quota(), std::nullopt);
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "200000\n");
  EXPECT_EQ(Quota(), 4);
}

}  // namespace
}  // namespace coppice
