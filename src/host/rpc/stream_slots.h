#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <list>

#include "host/rpc/rpc_server.h"

namespace coppice {

// Lets only so many calls do something at once, where each goes at the pace of its client. A client
// may stall for as long as it likes, unless that keeps another call waiting: then it is cut off.
class StreamSlots {
 public:
  explicit StreamSlots(size_t count) : count_(count) {}

  // Waits for a slot, which lasts as long as the result. It returns with none if the call is
  // abandoned first, so the caller must check for that.
  [[nodiscard]] auto Take(Call& call) {
    const auto has_room = [this] { return holders_.size() < count_; };
    while (!call.Await(freed_, has_room, kLookEvery) && !call.abandoned()) CutOffStalled();
    if (has_room()) holders_.push_back(&call);
    return absl::Cleanup([this, &call] {
      holders_.remove(&call);
      freed_.Notify();
    });
  }

 private:
  static constexpr std::chrono::seconds kLookEvery{1};
  static constexpr std::chrono::seconds kLongestStall{20};

  void CutOffStalled() {
    Call& longest = *std::ranges::max(holders_, {}, &Call::stalled_for);
    if (longest.stalled_for() > kLongestStall) longest.CutOff();
  }

  const size_t count_;
  std::list<Call*> holders_;
  Condition freed_;
};

}  // namespace coppice
