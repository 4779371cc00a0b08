#pragma once

#include <array>
#include <optional>

#include "cluster/cluster.h"
#include "coppice/engine.pb.h"

namespace coppice {

// Finds the agents that are down in a cluster of machine version 2, whose channel does not ask
// them. Asking would change that cluster's future, so this only looks, at each whole second of
// guest time: at whether an agent has its port open, and reads what was delivered to it. An agent
// that has commands and nothing to read is asked in a copy of its machine, which is thrown away.
// If such copies stay too busy to tell, one is run for seconds, while the cluster's clock waits.
//
// None of this is in the cut. The daemon ends the commands with inputs, which are recorded, and
// journals the stalls, so that a move or a recovery goes on from them.
class StalledAgents {
 public:
  static constexpr GuestDuration kLookEvery = std::chrono::seconds(1);
  static constexpr GuestDuration kTryEvery = std::chrono::seconds(5);  // Until it seems deaf.
  static constexpr GuestDuration kLongestStall = std::chrono::seconds(20);
  // Linux gives an ordinary process some time in each second, even beside a real-time loop.
  static constexpr GuestDuration kLongTrial = std::chrono::seconds(5);
  static constexpr GuestDuration kLongestBoot = std::chrono::seconds(60);

  // The cluster's clock must stop here, so that siblings are looked at at the same instants.
  static GuestTime NextLook(GuestTime now);
  static bool AnyIsStalled(const Cluster& cluster);

  // Adds to `event` the commands of agents that have stalled for too long, if a look is due.
  void Look(Cluster& cluster, engine::Event& event);
  // Adds the stalls to `event`, if they have changed since the last call.
  void AddNews(const Cluster& cluster, engine::Event& event);
  // What a copy of the cluster needs for Restore, to find the same agents down at the same
  // instants.
  engine::AgentStalls Save(const Cluster& cluster);
  // For a cluster that has come back at `now`.
  void Restore(const engine::AgentStalls& saved, GuestTime now);
  // Its machine has been reset.
  void Forget(uint32_t member);
  // The clock must wait while there is one.
  bool has_long_trial() const { return !long_trials_.empty(); }
  // Runs one for a few milliseconds, and may add to `event`. Returns the pages that it allocated.
  uint64_t ContinueLongTrial(const Cluster& cluster, CodeCache* code_cache, uint64_t page_allowance,
                             engine::Event& event);
  // Those of the copies that are being tried.
  std::vector<const PageTree*> trees() const;
  // Whether a command that was reported has yet to be ended. The clock must wait for that.
  bool AwaitsDaemon(const Cluster& cluster);

 private:
  struct Stall {
    uint64_t place;
    GuestTime since;
    bool is_in_doubt = false;  // A copy was too busy to tell.
  };

  // Between turns the copy is bare, so that its pages can be spilled as a cut's are.
  struct LongTrial {
    int member;
    MachineState copy;
    GuestTime end;
  };

  void Report(const Cluster& cluster, int member, engine::Event& event);

  GuestTime next_look_;
  std::array<std::optional<Stall>, kMaxMembers> stalls_;
  std::vector<LongTrial> long_trials_;
  std::vector<engine::Event::Unanswered> reported_;
  std::string last_news_;  // Serialized.
};

}  // namespace coppice
