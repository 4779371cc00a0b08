#include "host/placement/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"

namespace coppice {
namespace {

using testing::HasSubstr;

class Admission : public testing::Test {
 protected:
  Admission() {
    host.set_capacity_cores(8);
    host.set_free_memory_bytes(10_GiB);
    host.set_free_disk_bytes(4_GiB);
    host.set_held_disk_bytes(6_GiB);
    host.set_stored_ratio(0.25);
  }

  peer::Headroom host;
  AdmissionRequest group{.count = 48, .need_disk = true};
};

class AdmissionOfUsers : public Admission {
 protected:
  void AddClaim(const std::string& user, double cores, double share = 1) {
    host.set_claimed_cores(host.claimed_cores() + cores);
    (*host.mutable_users())[user].set_cores(cores);
    (*host.mutable_users())[user].set_share(share);
  }
  uint32_t CountFor(const std::string& user, double share = 1) const {
    return Admit(host, {.count = 100, .claimed_cores = 0.25, .user = user, .share = share}).count;
  }
};

TEST_F(AdmissionOfUsers, WhatNobodyClaimsGoesToWhoeverAsks) {
  AddClaim("ada", 1, /*share=*/100);
  AddClaim("flooder", 5);
  EXPECT_EQ(CountFor("flooder"), 8);
}

TEST_F(AdmissionOfUsers, AFullHostAdmitsAUserUpToItsShare) {
  AddClaim("flooder", 12);
  EXPECT_EQ(CountFor("flooder"), 0);
  EXPECT_EQ(CountFor("ada"), 16);
  EXPECT_EQ(CountFor("ada", /*share=*/3), 24);
  AddClaim("ada", 3);
  EXPECT_EQ(CountFor("ada"), 4);
}

TEST_F(AdmissionOfUsers, WhatAUserLeavesOfItsShareIsDividedAmongTheRest) {
  AddClaim("flooder", 12);
  AddClaim("bob", 1);
  AddClaim("eve", 1);
  EXPECT_EQ(CountFor("ada"), 12);
}

TEST_F(Admission, WhatMemoryHoldsNeedsNoDisk) {
  group.each.set_bytes(200_MiB);
  host.set_free_disk_bytes(100_MiB);
  EXPECT_EQ(Admit(host, group).count, 48);
}

TEST_F(Admission, WhatMemoryDoesNotHoldMustFitOnTheDisk) {
  group.each.set_bytes(1_GiB);
  const Verdict verdict = Admit(host, group);
  EXPECT_EQ(verdict.count, 26) << "10 in memory, and 16 at a quarter of their size";
  EXPECT_EQ(verdict.count_if_empty, 50);
  EXPECT_FALSE(verdict.overloaded);
  EXPECT_THAT(verdict.refusal, HasSubstr("48 are expected to write 9.5 GiB to its disk"));
}

TEST_F(Admission, ClustersThatWereAdmittedHaveTheDiskFirst) {
  group.each.set_disk_bytes(64_MiB);
  ASSERT_EQ(Admit(host, group).count, 48);
  Claim(host, group, 48);
  const Verdict verdict = Admit(host, group);
  EXPECT_EQ(verdict.count, 16);
  EXPECT_TRUE(verdict.overloaded);
  EXPECT_THAT(verdict.refusal, HasSubstr("3 GiB still to write"));
}

TEST_F(Admission, AFullDiskAdmitsOnlyThoseThatCannotBeRefused) {
  host.set_free_disk_bytes(0);
  EXPECT_EQ(Admit(host, group).count, 0);
  group.need_disk = false;
  EXPECT_EQ(Admit(host, group).count, 48);
}

TEST_F(Admission, TheScarcerOfCoresAndDiskGivesTheReason) {
  group.claimed_cores = 0.5;
  EXPECT_THAT(Admit(host, group).refusal, HasSubstr("cores each"));
  EXPECT_TRUE(Admit(host, group).overloaded);
  group.each.set_disk_bytes(1_GiB);
  EXPECT_THAT(Admit(host, group).refusal, HasSubstr("to its disk"));
  EXPECT_EQ(Admit(host, group).count, 4);
}

}  // namespace
}  // namespace coppice
