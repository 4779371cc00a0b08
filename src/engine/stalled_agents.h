#pragma once

#include <array>
#include <optional>

#include "cluster/cluster.h"
#include "coppice/engine.pb.h"

namespace coppice {

// Finds the agents that are down in a cluster of machine version 2, whose channel does not ask
// them. Asking would change that cluster's future, so this only looks, at each whole second of
// guest time: at whether an agent has its port open, and reads what was delivered to it.
//
// None of this is in the cut. The daemon ends the commands with inputs, which are recorded.
class StalledAgents {
 public:
  static constexpr GuestDuration kLookEvery = std::chrono::seconds(1);
  static constexpr GuestDuration kLongestStall = std::chrono::seconds(20);
  static constexpr GuestDuration kLongestBoot = std::chrono::seconds(60);

  // The cluster's clock must stop here, so that siblings are looked at at the same instants.
  static GuestTime NextLook(GuestTime now);
  static bool AnyIsStalled(const Cluster& cluster);

  // Adds to `event` the commands of agents that have stalled for too long, if a look is due.
  void Look(const Cluster& cluster, engine::Event& event);
  // Its machine has been reset.
  void Forget(uint32_t member) { stalls_[member % kMaxMembers].reset(); }
  // Whether a command that was reported has yet to be ended. The clock must wait for that.
  bool AwaitsDaemon(const Cluster& cluster);

 private:
  struct Stall {
    uint64_t place;
    GuestTime since;
  };

  GuestTime next_look_;
  std::array<std::optional<Stall>, kMaxMembers> stalls_;
  std::vector<engine::Event::Unanswered> reported_;
};

}  // namespace coppice
