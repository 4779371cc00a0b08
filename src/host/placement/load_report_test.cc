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

TEST_F(LoadReport, FollowsTheClustersThatHaveComeOrGone) {
  peer::Demand per_machine;
  per_machine.set_cores(0.1);
  EXPECT_DOUBLE_EQ(Extrapolate(report, 110, per_machine).demand().cores(), 3);
  EXPECT_DOUBLE_EQ(Extrapolate(report, 25, per_machine).demand().cores(), 0.5);
  EXPECT_DOUBLE_EQ(Extrapolate(EmptyReport(host), 10, per_machine).demand().cores(), 1);
}

TEST_F(LoadReport, WhatWasPromisedIsStillToComeUntilTheTreeShowsIt) {
  report.mutable_headroom()->set_machines(70);
  EXPECT_EQ(MachinesStillToCome(report, 70), 30);
  EXPECT_EQ(MachinesStillToCome(report, 50), 30) << "others have been pruned";
  EXPECT_EQ(MachinesStillToCome(report, 90), 10);
  EXPECT_EQ(MachinesStillToCome(report, 120), 0);
}

}  // namespace
}  // namespace coppice
