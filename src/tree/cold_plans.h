#pragma once

// The rules of cold_store.h. None does any I/O.

#include <map>
#include <set>
#include <string>

#include "tree/archive_index.h"
#include "tree/cold_store.h"
#include "tree/plans.h"

namespace coppice::tree {

// Whether the tree lets `host` make the node cold. A live one must also be unloaded there.
bool MayFreeze(const Tree& tree, const std::string& host, const Node& node);
// The stored objects that the cluster's records name, with or without copies on hosts.
std::set<std::string> ObjectsNamedBy(const Tree& tree, const ClusterId& id);
// Whether the cluster has been cold, and has not gone on since.
bool EndsWhereItWentCold(const Node& node, const Position& horizon);

// The error of a request that met a cluster while it was going cold. Its next attempt thaws it.
absl::Status WentCold(const ClusterId& id);
// For a plan that would take the lack of a node for proof that there is no such cluster. A client's
// attempt has thawed the clusters that it names, but one may have gone cold since it arrived.
absl::Status CheckNotGoneCold(const Tree& tree, const ClusterId& id, const Attempt& attempt);

// The prefixes of the keys that index cold clusters.
std::string ColdChildrenPrefix(const ClusterId& parent);
std::string ColdLabelPrefix(const std::string& key, const std::string& value);

// Plans one transaction that freezes some clusters, or one that thaws some.
class ColdPlan {
 public:
  explicit ColdPlan(const Planner& planner);

  // Returns false, and writes nothing, if the cluster must stay.
  bool Freeze(const Freezing& cluster, const ArchivedObjects& archived);
  // Its inputs from `first_input` on go along, as far as they fit. Returns how many have then been
  // written. Only if that is all of them has it come back.
  int Thaw(const Thawing& cluster, int first_input);
  // Whether the cluster's parent is in the mirror, or comes back in this transaction.
  bool CanThaw(const ColdCluster& record) const;
  bool is_full() const;
  void Finish();

 private:
  Node& StandIn(const ClusterId& id);
  ClusterId CountAsCold(const Node& node);
  void CountLive(const Node& node, int sign);
  std::string ChooseOwner(const Node& node) const;
  void RemoveFromMirror(const ColdCluster& record);

  const Planner& planner_;
  const Tree& tree_;
  Writes& writes_;
  std::set<ClusterId> thawed_;
  std::map<ClusterId, Node> stand_ins_;     // Those that change.
  std::map<std::string, Group> makers_;     // Likewise.
  std::map<std::string, uint64_t> counts_;  // Likewise, by user.
};

}  // namespace coppice::tree
