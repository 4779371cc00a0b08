#pragma once

#include <array>
#include <span>

#include "cluster/shape.h"
#include "engine/wall_clock.h"

namespace coppice {

// Chooses how much guest time a cluster's next step may take, so that a request never waits long
// for its members to come level. For one thread at a time.
//
// A member that runs alone can be stopped where it is. Once one of several has finished its step,
// the others must finish too, and a guest may begin to touch a new page with every few instructions
// at any moment. So a shared step is always short, and far shorter while such a storm is recent.
class StepSizer {
 public:
  // Each halving of the first costs a Swarm about 1% of CPU time.
  static constexpr GuestDuration kLongestSharedStep = std::chrono::microseconds(100);
  // For a stepped cluster, which seldom has a request while it runs. Its threads meet less often.
  static constexpr GuestDuration kLongestSharedStepIfStepped = std::chrono::microseconds(200);
  static constexpr GuestDuration kStepOnceStormed = std::chrono::microseconds(25);
  static constexpr GuestDuration kStormStep = std::chrono::microseconds(2);
  static constexpr GuestDuration kStormMemory = std::chrono::seconds(1);

  // One call of Cluster::RunMember.
  struct Run {
    GuestTime from;
    GuestTime to;
    WallDuration cost = {};
    uint64_t pages = 0;  // That it allocated.
  };

  // For Cluster::BeginStep.
  struct Limits {
    GuestDuration alone;
    GuestDuration shared;
  };

  void Note(int member, const Run& run);
  // After a cut, every page has to be copied before it is next written.
  void NoteVisit();
  Limits Next(GuestDuration window, bool is_live);

  // What each member has taken for the present step.
  std::span<const WallDuration> costs() const { return cost_; }
  // Whether a member has lately allocated pages faster than it could have filled them.
  bool is_stormy() const { return latest_ < stormy_until_; }

 private:
  GuestDuration longest_ = kMaxWindow;
  std::array<WallDuration, kMaxMembers> cost_ = {};     // Of the present step.
  std::array<uint64_t, kMaxMembers> storm_pages_ = {};  // Since the member last ran calmly.
  GuestTime latest_;
  GuestTime stormy_until_;
};

}  // namespace coppice
