#include "host/fleet/failover_targets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tree/keys.h"

namespace coppice {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;

class HeirsTest : public testing::Test {
 protected:
  void Put(std::string_view prefix, const std::string& name, const std::string& value = "") {
    tree_.Put(tree::keys::Of(prefix, name), value, 1);
  }

  void AddHosts(int count) {
    tree::Host host;
    host.set_cores(8);
    for (int i = 0; i < count; ++i) {
      Put(tree::keys::kHosts, fmt::format("h{}", i), host.SerializeAsString());
      Put(tree::keys::kAlive, fmt::format("h{}", i));
    }
  }

  void AddSiblings(const std::string& owner, int count, uint64_t forked_at_ns = 0) {
    tree::Node node;
    node.mutable_origin()->set_instant_ns(forked_at_ns);
    node.set_parent_id("parent");
    node.set_owner(owner);
    for (int i = 0; i < count; ++i) {
      node.set_id(fmt::format("{}-{}", owner, i));
      Put(tree::keys::kNodes, node.id(), node.SerializeAsString());
    }
  }

  void AddStandby(const tree::ClusterId& id, const std::string& host) {
    tree::Standby standby;
    standby.set_host(host);
    Put(tree::keys::kStandbys, id, standby.SerializeAsString());
  }

  std::map<std::string, int> SharesOf(const std::string& owner) {
    FailoverTargets heirs(tree_, owner);
    std::map<std::string, int> shares;
    for (const auto& [id, node] : tree_.nodes()) {
      if (node.owner() == owner) ++shares[heirs.Choose(node).value_or("nobody")];
    }
    return shares;
  }

  tree::Tree tree_;
};

TEST_F(HeirsTest, NoneGetsMoreThanItCanReplayAtOnce) {
  AddHosts(30);
  AddSiblings("h0", 60);
  const std::map<std::string, int> shares = SharesOf("h0");
  EXPECT_THAT(shares, Each(Pair(testing::Ne("h0"), 4)));
}

TEST_F(HeirsTest, FewHostsShareEvenly) {
  AddHosts(4);
  AddSiblings("h0", 60);
  AddStandby("h0-7", "h3");
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("h1", 20), Pair("h2", 20), Pair("h3", 20)));
}

TEST_F(HeirsTest, ClustersGoToTheirSiblings) {
  AddHosts(30);
  AddSiblings("h0", 3);
  AddSiblings("h17", 3);
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("h17", 3)));
}

TEST_F(HeirsTest, ChildrenOfAnotherCutOfTheParentAreNoSiblings) {
  AddHosts(30);
  for (int i = 0; i < 30; ++i) AddSiblings(fmt::format("h{}", i), 3, i % 17);
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("h17", 3)));
  EXPECT_THAT(SharesOf("h1"), ElementsAre(Pair("h18", 3)));
}

TEST_F(HeirsTest, AStandbyDecidesUnlessItsHostIsLostOrDrained) {
  AddHosts(4);
  AddSiblings("h0", 1);
  AddSiblings("h1", 1);
  AddStandby("h0-0", "h2");
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("h2", 1)));
  tree_.Delete(tree::keys::Of(tree::keys::kAlive, "h2"));
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("h1", 1)));
  AddStandby("h0-0", "h3");
  Put(tree::keys::kDrained, "h3");
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("h1", 1)));
}

TEST_F(HeirsTest, AHostThatIsReplayingItAlreadyDecidesUnlessItIsLost) {
  AddHosts(4);
  AddSiblings("h0", 1);
  AddStandby("h0-0", "h2");
  EXPECT_EQ(FailoverTargets(tree_, "h0").Choose(*tree_.Find("h0-0"), "h3"), "h3");
  tree_.Delete(tree::keys::Of(tree::keys::kAlive, "h3"));
  EXPECT_EQ(FailoverTargets(tree_, "h0").Choose(*tree_.Find("h0-0"), "h3"), "h2");
}

TEST_F(HeirsTest, AHostThatIsAloneHasNone) {
  AddHosts(1);
  AddSiblings("h0", 2);
  EXPECT_THAT(SharesOf("h0"), ElementsAre(Pair("nobody", 2)));
}

}  // namespace
}  // namespace coppice
