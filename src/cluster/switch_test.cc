#include "cluster/switch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coppice {
namespace {

using testing::ElementsAre;

class Switch : public testing::Test {
 protected:
  static Frame FrameTo(MacAddress to, int source, uint64_t sent_ns, size_t bytes = 60) {
    std::string content(to.begin(), to.end());
    content.resize(bytes);
    return {GuestTimeFromNs(sent_ns), source, std::make_shared<const std::string>(content)};
  }

  void Send(std::vector<Frame> frames) {
    SwitchFrames(frames, std::array{ports_.data(), &ports_[1], &ports_[2]});
  }

  std::vector<int> SourcesTo(int member) const {
    std::vector<int> sources;
    for (const Frame& frame : ports_[member].in_flight) sources.push_back(frame.source);
    return sources;
  }

  std::array<Port, 3> ports_;
};

TEST_F(Switch, OrdersByTimeThenSender) {
  Send({FrameTo(MemberMac(0), 2, 5), FrameTo(MemberMac(0), 2, 7), FrameTo(MemberMac(0), 1, 7)});
  EXPECT_THAT(SourcesTo(0), ElementsAre(2, 1, 2));
  EXPECT_THAT(SourcesTo(1), ElementsAre());
}

TEST_F(Switch, FloodsBroadcastsAndUnknownAddresses) {
  Send({FrameTo({0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, 0, 1), FrameTo(MemberMac(3), 1, 2)});
  EXPECT_THAT(SourcesTo(0), ElementsAre(1));
  EXPECT_THAT(SourcesTo(1), ElementsAre(0));
  EXPECT_THAT(SourcesTo(2), ElementsAre(0, 1));
}

TEST_F(Switch, LeavesRuntsAndFramesToSelfUnsent) {
  Send({FrameTo(MemberMac(1), 0, 1, 0), FrameTo(MemberMac(1), 0, 1, 13),
        FrameTo(MemberMac(0), 0, 1)});
  EXPECT_EQ(ports_[0].unsent, 3);
  EXPECT_EQ(ports_[0].sent_to, Port::Counts());
}

TEST_F(Switch, DropsAndCountsWhatAFullQueueCannotTake) {
  Send(std::vector(kMaxQueuedFrames + 3, FrameTo(MemberMac(1), 0, 1)));
  Send(std::vector(kMaxQueuedBytes / 64_KiB + 2, FrameTo(MemberMac(2), 0, 1, 64_KiB)));
  EXPECT_EQ(ports_[1].dropped_from[0], 3);
  EXPECT_EQ(ports_[2].dropped_from[0], 2);
  EXPECT_EQ(ports_[0].sent_to[1], ports_[1].in_flight.size() + 3);
}

}  // namespace
}  // namespace coppice
