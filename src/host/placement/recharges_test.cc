#include "host/placement/recharges.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coppice {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class RechargesTest : public testing::Test {
 protected:
  void NoteCores(const tree::ClusterId& id, const std::string& user, uint32_t recorded_millicores,
                 uint32_t measured_millicores, bool paused = false) {
    tree::Settings recorded;
    recorded.set_user(user);
    recorded.set_paused(paused);
    recorded.mutable_charge()->set_millicores(recorded_millicores);
    tree::Charge measured;
    measured.set_millicores(measured_millicores);
    recharges.Note(id, recorded, measured);
  }

  Recharges recharges;
};

TEST_F(RechargesTest, OnlyAChargeThatIsFarOffIsReplaced) {
  NoteCores("near", "ada", 1000, 1100);
  NoteCores("paused", "ada", 100, 1000, /*paused=*/true);
  NoteCores("far", "ada", 100, 1000);
  ASSERT_THAT(recharges.Due(), ElementsAre(Key("far")));
  EXPECT_EQ(recharges.Due().at("far").millicores(), 1000);
  NoteCores("far", "ada", 1000, 1000);
  EXPECT_THAT(recharges.Due(), IsEmpty());
}

TEST_F(RechargesTest, ErrorsCancelOutOnlyAmongOneUsersClusters) {
  NoteCores("busier", "ada", 100, 500);
  NoteCores("idler", "ada", 500, 100);
  NoteCores("his", "bob", 500, 100);
  EXPECT_THAT(recharges.Due(), ElementsAre(Key("his")));
  recharges.Forget("idler");
  EXPECT_THAT(recharges.Due(), ElementsAre(Key("busier"), Key("his")));
}

TEST_F(RechargesTest, SmallErrorsAddUp) {
  NoteCores("a", "ada", 10, 40);
  EXPECT_THAT(recharges.Due(), IsEmpty());
  NoteCores("b", "ada", 10, 40);
  EXPECT_EQ(recharges.Due().size(), 2);
}

}  // namespace
}  // namespace coppice
