#include "host/placement/load_report.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "host/placement/placement.h"

namespace coppice {
namespace {

class LoadReport : public testing::Test {
 protected:
  LoadReport() {
    host.set_cores(8);
    host.set_budget_bytes(32_GiB);
    report = EmptyReport(host);
    report.mutable_load()->mutable_demand()->set_cores(2);
    report.set_machines(running.machines);
  }

  tree::Host host;
  const tree::Tree::Tally running{.machines = 100, .memory_bytes = 400_GiB};
  peer::LoadReport report;
};

// What an earlier release computes is written out, since it can never change.
TEST_F(LoadReport, AnEarlierReleaseFindsTheSamePressure) {
  AddForEarlierReleases(report, host, running);
  peer::Demand excess;
  ASSERT_TRUE(excess.ParseFromString(report.SerializeAsString()));
  EXPECT_NEAR((100 * 0.1 + excess.cores()) / 8, Pressure(report.load()), 1e-9);
  EXPECT_NEAR(400_GiB * 0.05 + excess.bytes(), 0, 1);
}

TEST_F(LoadReport, AnEarlierReleasesExcessGivesItsLoad) {
  peer::Demand excess;
  excess.set_cores(-4);
  ASSERT_TRUE(report.ParseFromString(excess.SerializeAsString()));
  report = WithLoad(report, host, running);
  EXPECT_DOUBLE_EQ(Pressure(report.load()), 6.0 / 8);
  EXPECT_FALSE(report.has_headroom());
  EXPECT_GT(GroupReservation(report.load(), {}, 1), 0) << "its disk is unknown, and not full";
}

TEST_F(LoadReport, FollowsTheClustersThatHaveComeOrGone) {
  peer::Demand per_machine;
  per_machine.set_cores(0.1);
  EXPECT_DOUBLE_EQ(Extrapolate(report, 110, per_machine).demand().cores(), 3);
  EXPECT_DOUBLE_EQ(Extrapolate(report, 25, per_machine).demand().cores(), 0.5);
  EXPECT_DOUBLE_EQ(Extrapolate(EmptyReport(host), 10, per_machine).demand().cores(), 1);
}

}  // namespace
}  // namespace coppice
