#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "cluster/switch.h"
#include "cluster/testing/clusters.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

class FaultyLink : public testing::Test {
 protected:
  // Frames to member 0, one nanosecond apart.
  void Send(int source, size_t count, uint64_t seed = 0) {
    const MacAddress to = MemberMac(0);
    const auto bytes = std::make_shared<const std::string>(std::string(to.begin(), to.end()) +
                                                           std::string(54, '\0'));
    std::vector<Frame> frames(count);
    for (Frame& frame : frames) frame = {now_ += 1ns, source, bytes};
    SwitchFrames(frames, all_, seed);
  }

  // Of the link from member 1 to member 0.
  void Set(const std::function<void(Input::SetLinks&)>& change) {
    Input::SetLinks links;
    for (const uint32_t targets : {0, 1, 0}) links.add_targets(targets);
    change(links);
    ASSERT_TRUE(SetLinks(links, all_).ok());
  }

  std::vector<GuestTime> SurvivorsOfLoss(uint64_t seed) {
    ports_ = {};
    now_ = {};
    Set([](auto& links) { links.set_loss_ppm(250'000); });
    Send(1, 2000, seed);
    std::vector<GuestTime> survivors;
    for (const Frame& frame : ports_[0].in_flight) survivors.push_back(frame.sent);
    return survivors;
  }

  GuestTime now_;
  std::array<Port, 3> ports_;
  const std::array<Port*, 3> all_ = {ports_.data(), &ports_[1], &ports_[2]};
};

TEST_F(FaultyLink, APartitionDropsWhatIsSentUntilItIsHealed) {
  Send(1, 1);
  Set([](auto& links) { links.set_partition(true); });
  Send(1, 10);
  Send(2, 100);
  Set([](auto& links) { links.set_heal(true); });
  Send(1, 1000);
  EXPECT_EQ(ports_[0].dropped_from, Port::Counts({0, 10, 0}));
  EXPECT_EQ(ports_[0].in_flight.size(), 1101);
}

TEST_F(FaultyLink, LossFollowsItsRateAndItsSeed) {
  const std::vector<GuestTime> survivors = SurvivorsOfLoss(1);
  EXPECT_NEAR(survivors.size(), 1500, 80);
  EXPECT_EQ(ports_[0].dropped_from[1], 2000 - survivors.size());
  EXPECT_EQ(SurvivorsOfLoss(1), survivors);
  EXPECT_NE(SurvivorsOfLoss(2), survivors);
}

TEST_F(FaultyLink, AFloodedSlowLinkIsOvertakenAndLeavesRoomForOthers) {
  Set([](auto& links) { links.set_delay_ns(1'000'000); });
  Send(1, kMaxQueuedFrames);
  Send(2, 1000);
  EXPECT_EQ(ports_[0].dropped_from, Port::Counts({0, kMaxQueuedFrames / 2, 0}));
  EXPECT_EQ(ports_[0].in_flight.front().source, 2);
  EXPECT_TRUE(std::ranges::is_sorted(ports_[0].in_flight, {}, &Frame::released));
}

Input RandomFault(std::mt19937_64& random, int members) {
  Input input;
  input.set_machine(random() % members);
  Input::SetLinks& links = *input.mutable_set_links();
  for (int i = 0; i < members; ++i) links.add_targets(random());
  switch (random() % 10) {
    case 0: input.mutable_crash(); break;
    case 1:
    case 2: input.mutable_reset(); break;
    case 3: links.set_partition(true); break;
    case 4: links.set_loss_ppm(random() % LinkFault::kAllLost); break;
    case 5:
    case 6: links.set_heal(true); break;
    default: links.set_delay_ns(random() % 5'000'000);
  }
  return input;
}

// Every cut also checks that the links' counters add up.
TEST(Faults, AreAllInTheCutAndReplayAlike) {
  constexpr int kMembers = 4;
  Pool pool;
  std::mt19937_64 random(TestSeed());
  const Cut start = PowerOnBareCluster(pool, "restless_guest", kMembers, random());
  Cluster cluster(start);
  Cluster replay(start);
  for (int i = 0; i < 150; ++i) {
    const GuestTime until = cluster.now() + GuestDuration(random() % 2'000'000);
    while (cluster.now() < until) RunStep(cluster, until, cluster.window());
    if (!cluster.at_rest()) cluster.RunUntil(until + cluster.window());
    Input input = RandomFault(random, kMembers);
    input.set_instant_ns(ToNs(cluster.now()));
    ASSERT_TRUE(cluster.Apply(input).ok());
    ASSERT_TRUE(replay.Schedule(input).ok());
    cluster = Cluster(CutFromStateFiles(ToStateFiles(cluster.TakeCut().value())).value());
  }
  cluster.RunUntil(cluster.now() + 10ms);
  replay.RunUntil(cluster.now());
  EXPECT_TRUE(replay.replay_status().ok());
  EXPECT_EQ(DigestOf(replay), DigestOf(cluster));
}

}  // namespace
}  // namespace coppice
