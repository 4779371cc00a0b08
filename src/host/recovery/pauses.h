#pragma once

#include <unordered_map>
#include <unordered_set>

#include "host/recovery/cluster_table.h"
#include "tree/tree_view.h"

namespace coppice {

// An owner's part in pausing or resuming clusters, which any host may record in the journal. That
// record is the decision: what could refuse it comes before, and the engine is made to agree after.
class Pauses {
 public:
  Pauses(tree::TreeView& journal, Recorder& recorder, ClusterTable& cluster_table)
      : journal_(journal), recorder_(recorder), cluster_table_(cluster_table) {}

  // To pause, stops them and records where. To resume, only reserves room for them to run.
  absl::Status Prepare(std::span<const tree::ClusterId> ids, bool paused);
  // Whether a pause has stopped it, and may yet be recorded or refused.
  bool IsUndecided(const tree::ClusterId& id) const;
  // Has them run or not, as the journal now says. It passes over those that are not in the engine.
  absl::Status Settle(std::span<const tree::ClusterId> ids);
  // The same for all, but for those lately prepared, in case whoever was to ask for it has died.
  absl::Status SettleTheRest();

 private:
  tree::TreeView& journal_;
  Recorder& recorder_;
  ClusterTable& cluster_table_;
  std::unordered_map<tree::ClusterId, WallClock::time_point> prepared_;
  std::unordered_set<tree::ClusterId> undecided_;  // Some of those.
  Rounds::Place place_;
};

}  // namespace coppice
