#include "host/blobs/racks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tree/keys.h"

namespace coppice {
namespace {

using testing::ElementsAre;
using Hosts = std::vector<std::string>;

// A host's rack is the letter that its name begins with, but for "x", which is none.
Racks RacksOf(const Hosts& names) {
  tree::Tree tree;
  for (const std::string& name : names) {
    tree::Host host;
    if (name[0] != 'x') host.set_rack(name.substr(0, 1));
    tree.Put(tree::keys::Of(tree::keys::kHosts, name), host.SerializeAsString(), 1);
  }
  return Racks(tree);
}

TEST(Racks, HostsOfOneRackSendToDifferentHostsOfTheNext) {
  Hosts hosts = {"a1", "a2", "b1", "b2", "c1", "c2"};
  RacksOf(hosts).Interleave(hosts, "b2");
  EXPECT_THAT(hosts, ElementsAre("b2", "c2", "a1", "b1", "c1", "a2"));
}

TEST(Racks, HostsThatNameNoneShareNoneAndGoByName) {
  Hosts hosts = {"x1", "x2", "x4"};
  const Racks racks = RacksOf(hosts);
  EXPECT_EQ(racks.Count(hosts), 3);
  racks.Interleave(hosts, "x3");
  EXPECT_THAT(hosts, ElementsAre("x4", "x1", "x2"));
}

TEST(Racks, ACopyStaysIfItIsAmongTheBestRankedOrItsRackIsNeeded) {
  const Hosts ranked = {"a1", "a2", "a3", "a4", "b1", "b2", "c1", "d1"};
  EXPECT_THAT(RacksOf(ranked).Surplus(ranked, 3), ElementsAre("a4", "b2", "d1"));
}

}  // namespace
}  // namespace coppice
