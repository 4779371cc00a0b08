// Clusters whose CPUs run several instructions in each nanosecond.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "machine/testing/bare_metal.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class CpuSpeed : public testing::Test {
 protected:
  absl::StatusOr<Cut> PowerOnAt(uint32_t gigahertz, const std::string& arguments = "",
                                MachineVersion version = kNewestMachineVersion) {
    ClusterConfig config = BareClusterConfig(3, 1, arguments);
    config.set_cpu_gigahertz(gigahertz);
    config.set_machine_version(version);
    return PowerOn(BareMetalImage(pool_, "restless_guest"), config);
  }

  Pool pool_;
};

TEST_F(CpuSpeed, IsTheNumberOfInstructionsInANanosecond) {
  for (uint32_t gigahertz = 1; gigahertz <= kMaxCpuGigahertz; ++gigahertz) {
    Machine machine(PowerOnAt(gigahertz)->members[0].machine);
    machine.RunUntil(GuestTime(7ns));
    EXPECT_EQ(machine.now(), GuestTime(7ns));
    EXPECT_EQ(machine.instructions_retired(), 7 * gigahertz);
  }
}

// A page allowance breaks a run off between two instructions of one nanosecond.
TEST_F(CpuSpeed, HowARunIsDividedAndSavedChangesNothing) {
  constexpr GuestTime kEnd(20ms);
  const Cut start = PowerOnAt(3).value();
  Cluster plain(start);
  plain.RunUntil(kEnd);
  ASSERT_GT(plain.port(0).delivered_from[1], 0);

  std::mt19937_64 random(TestSeed());
  const std::unique_ptr<CodeCache> code_cache = CodeCache::Create({.eager = true});
  Cluster divided(start, code_cache.get());
  while (divided.now() < kEnd) {
    for (const int member : divided.BeginStep(kEnd, 1ns * (1 + random() % 100'000))) {
      while (!divided.RunMember(member, 1)) continue;
    }
    divided.EndWindow();
    if (!divided.at_rest() || random() % 4 != 0) continue;
    const StateFiles files = ToStateFiles(divided.TakeCut().value());
    divided = Cluster(CutFromStateFiles(files).value(), code_cache.get());
  }
  EXPECT_EQ(DigestOf(divided), DigestOf(plain));
}

TEST_F(CpuSpeed, TheClockStopsBeforeItsCyclesOverflow) {
  Cluster cluster(PowerOnAt(4, "then=sleep").value());
  cluster.RunUntil(GuestTime(1ms));
  EXPECT_EQ(cluster.next_activity(), GuestTime::max());
  cluster.RunUntil(kEndOfTime);
  EXPECT_EQ(ToNs(cluster.end_of_time()), ToNs(kEndOfTime) / 4);
  EXPECT_LT(cluster.end_of_time() - cluster.now(), cluster.window());
  EXPECT_EQ(CutFromStateFiles(ToStateFiles(cluster.TakeCut().value()))->instant, cluster.now());
}

TEST_F(CpuSpeed, WhatNoHostCouldRunAlikeIsRefused) {
  EXPECT_THAT(PowerOnAt(2, "", 3).status().ToString(), HasSubstr("needs machine version 4"));
  EXPECT_THAT(PowerOnAt(5).status().ToString(), HasSubstr("1 to 4 GHz"));

  StateFiles mixed = ToStateFiles(PowerOnAt(2).value());
  mixed["m1/registers"] = ToStateFiles(PowerOnAt(4).value()).at("m1/registers");
  EXPECT_THAT(CutFromStateFiles(mixed).status().ToString(), HasSubstr("another speed"));
}

}  // namespace
}  // namespace coppice
