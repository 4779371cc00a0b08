#pragma once

// The part of the journal that takes unused clusters out of the hosts' mirror, and puts them back.
//
//     base - start - a          becomes     base - start - 2*     and then     base - 1*
//                  \ b
//
// A cold cluster is one record that no host mirrors, and objects in the object store. Its place
// under its parent is taken by a stand-in: a pruned node that counts the cold children of one cut,
// and needs of the parent's history what they do. So the collector needs no other rule for them.
// These invariants hold:
// - A cluster is either in the mirror or cold, and one transaction moves it.
// - A cluster goes cold only after all its children, and comes back only with all its ancestors.
// - Nothing changes a cold cluster. Whoever would change it, or prune it, thaws it first.
// - A stub (splice.h) never goes cold, so the ids that it stands for can still be found.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tree/tree_view.h"

namespace coppice::tree {

// A cluster that is about to go cold.
struct Freezing {
  ClusterId id;
  int64_t revision = 0;  // Of its node, before the log was read.
  ColdLog log;
  std::string inputs_object;  // If set, it takes the place of the log's inputs.
};

// A cold cluster that is about to come back.
struct Thawing {
  ColdCluster record;
  ColdLog log;
};

class ColdStore : public virtual TreeView {
 public:
  // No input may enter a live cluster from before this call until Freeze has returned.
  absl::StatusOr<std::vector<ColdLog>> ReadLogs(std::span<const ClusterId> ids);
  // Returns how many went cold. It passes over one that has changed, that MayFreeze refuses, or
  // that does not hold all its objects whole (see archive_index.h).
  absl::StatusOr<size_t> Freeze(std::span<const Freezing> clusters);

  // Those that are cold, and their cold ancestors, parents first.
  absl::StatusOr<std::vector<ColdCluster>> FindColdLineages(std::span<const ClusterId> ids);
  // The cold descendants of any clusters, parents first. InvalidArgument if more
  // than `most` of them are live.
  absl::StatusOr<std::vector<ColdCluster>> FindColdDescendants(std::span<const ClusterId> ids,
                                                               size_t most);
  // Parents must come first. It passes over one that has come back already, and over one that has
  // also gone cold again. So look again afterwards.
  absl::Status Thaw(std::span<const Thawing> clusters);

  // A revision for the calls below, at which the tree is as it was after its change `changed`.
  absl::StatusOr<int64_t> RevisionToRead(int64_t changed);
  // Visits the live cold clusters that have all the labels, in no order. It reads a page at a time.
  absl::Status VisitCold(const LabelIndex::Labels& labels, int64_t revision,
                         absl::FunctionRef<void(const Node&)> visit);
  // The same for those with ids in (after, through]. An empty `through` has no end.
  absl::Status VisitColdBetween(const ClusterId& after, const ClusterId& through, int64_t revision,
                                absl::FunctionRef<void(const Node&)> visit);
  // Cold or not, and pruned or not. It leaves out those that do not exist.
  absl::StatusOr<std::vector<Node>> ReadNodes(std::span<const ClusterId> ids, int64_t revision);

 protected:
  ColdStore() = default;
  ~ColdStore() = default;

 private:
  // At the latest revision, unless it is told one.
  absl::StatusOr<std::vector<ColdCluster>> ReadCold(std::span<const ClusterId> ids,
                                                    int64_t revision = 0);
  absl::StatusOr<std::vector<ClusterId>> ListByLabel(const LabelIndex::Labels& labels,
                                                     int64_t revision);
};

}  // namespace coppice::tree
