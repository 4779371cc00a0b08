#pragma once

#include <map>
#include <memory>
#include <string>

#include "host/recovery/cluster_table.h"
#include "host/rpc/peers.h"
#include "tree/input_log.h"

namespace coppice {

// Replays the clusters that this host would inherit from a silent one, while that host's lease runs
// out. The recovery that follows an adoption then has little or nothing left to replay.
//
// A speculative replay writes nothing to the journal and answers nobody. It stops at the recorded
// horizon, so it stays part of the cluster's history whatever the owner does next. It is dropped if
// the silent host answers again.
class SpeculativeReplay {
 public:
  SpeculativeReplay(tree::InputLog& journal, Peers& peers, Replayer& replayer,
                    ClusterTable& cluster_table, const std::shared_ptr<EngineLink>& engine)
      : journal_(journal),
        peers_(peers),
        replayer_(replayer),
        cluster_table_(cluster_table),
        engine_(engine) {}

  // It does not wait. A second warning of the same silence is ignored.
  void Begin(const peer::Warning& warning);
  // The host that was told to replay the cluster of this owner. Empty if there is none.
  std::string HeirOf(const tree::Node& node) const;

  uint64_t replayed() const { return replayed_; }

 private:
  void Follow(const peer::Warning& warning);
  void AwaitEndOfSilence(const std::string& host);
  // Whether the cluster is still the silent host's, or is this host's and has yet to be recovered.
  bool IsPending(const tree::ClusterId& id, const std::string& silent) const;
  absl::Status Replay(const tree::ClusterId& id, const std::function<bool()>& still_wanted);

  tree::InputLog& journal_;
  Peers& peers_;
  Replayer& replayer_;
  ClusterTable& cluster_table_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.

  std::map<std::string, peer::Warning> warnings_;  // By silent host.
  uint64_t replayed_ = 0;
};

}  // namespace coppice
