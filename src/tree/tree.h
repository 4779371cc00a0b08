#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "coppice/tree.pb.h"
#include "tree/change_log.h"
#include "tree/indexes.h"
#include "tree/store_roots.h"
#include "tree/usage.h"

namespace coppice::tree {

inline PositionKey KeyOfDigest(const PagesDigest& digest) {
  return {digest.instant_ns(), digest.inputs()};
}

// This host's wall clock, in the unit of the journal's records.
int64_t NowUnixMs();

// The stored objects that it names.
std::vector<std::string> RootsOf(const Checkpoint& checkpoint);

// Whether a request could be the one that `first` records. A digest of zero matches any.
bool IsRetryOf(const Group& first, Group::Kind kind, uint64_t request_digest);
bool DigestsMatch(uint64_t a, uint64_t b);
absl::Status RequestIdReused(const std::string& request_id);
// The NotFound of a cluster that is not live. `node` is its record, if it still has one.
absl::Status UnknownOrPruned(const ClusterId& id, const Node* node = nullptr);

// Of "CLUSTER" or "CLUSTER/MACHINE".
ClusterId ClusterOfTarget(const std::string& target);
// The clusters for whose sake a request is remembered: those that it made, or that it claims.
std::vector<ClusterId> ClustersKeeping(const Group& request);

// The descendants of one root are a family. Roots, and clusters of earlier releases, are family 0.
inline uint64_t FamilyOf(const Settings& settings) { return settings.expected().family(); }
// What a cluster takes of etcd beside its node's value: keys, a horizon and etcd's own bookkeeping.
inline constexpr uint64_t kNodeOverheadBytes = 384;

// Greater than that of any node that its host had seen, even if a wall clock has been set back.
inline int64_t BirthOrderOf(const Node& node) {
  return node.created_unix_ms() + node.order_shift_ms();
}

// Whether it is no cluster, but stands for cold ones (see cold_store.h). It counts as pruned.
inline bool IsStandIn(const Node& node) { return node.has_stands_for(); }

// The journal as it stood at one etcd revision, in memory, without the input logs. Forks wait while
// it is read, so work that recurs should use its indexes, and not go through all of `nodes()`.
class Tree {
 public:
  Tree() = default;
  Tree(const Tree&) = delete;  // Its indexes point into it.
  Tree& operator=(const Tree&) = delete;

  // Null if there is none. A pruned node is found while it has descendants, until it is spliced
  // out.
  const Node* Find(const ClusterId& id) const;
  // NotFound, with a message for the user, if it is unknown or pruned.
  absl::StatusOr<const Node*> FindLive(const ClusterId& id) const;
  // When the node was first recorded. Zero if it was restored, so that sorting by this and then by
  // BirthOrderOf gives the oldest first, whatever the hosts' clocks.
  int64_t BirthRevisionOf(const Node& node) const;
  // When it last entered the mirror, by its birth or a thaw. Zero if it is not there.
  int64_t EntryRevisionOf(const ClusterId& id) const;
  uint64_t PauseCountOf(const ClusterId& id) const;  // Zero if the cluster is unknown.
  // A claim (Group::INPUT) lapses, and is not found, once none of its clusters is live.
  const Group* FindRequest(const std::string& request_id) const;
  const ForgottenRequests& forgotten_requests() const { return forgotten_requests_; }
  const std::string& restores() const { return restores_; }  // The value of keys::kRestores.
  // What claims and refusals take of etcd: all of them, or those whose first cluster is this one.
  uint64_t claim_bytes() const { return claim_bytes_; }
  uint64_t ClaimBytesOf(const ClusterId& id) const;
  // What nodes take of it: all of them, pruned or not, or the live ones of one family.
  uint64_t node_bytes() const { return node_bytes_; }
  uint64_t NodeBytesOf(uint64_t family) const;
  const Environment* FindEnvironment(const std::string& key) const;
  const User* FindUser(const std::string& name) const;
  const std::map<std::string, User>& users() const { return users_; }
  // Of the live clusters. Those that are cold are counted, and charged nothing.
  Usage UsageBy(const std::string& user) const;

  // These are the references to a node: its record stays until it is pruned and has none.
  const std::set<ClusterId>& Children(const ClusterId& id) const;
  const Brood& BroodOf(const ClusterId& id) const;  // The same nodes, indexed.
  // It and all its descendants, pruned or not, parents first.
  std::vector<const Node*> Subtree(const ClusterId& id) const;

  // The cluster's own latest checkpoint, or its latest that is not after `limit`.
  const Checkpoint* LatestCheckpoint(const ClusterId& id, PositionKey limit = {-1, -1}) const;
  const Standby* FindStandby(const ClusterId& id) const;
  // The manifests and blobs that the journal names, standbys apart. The store must keep these.
  const StoreRoots& store_roots() const { return store_roots_; }
  // Whether a record of this cluster names any of them.
  bool NamesStoreRoots(const ClusterId& id) const;
  // Visits those of the next few clusters, with the owner of the cluster that names each, pruned or
  // not, or "" if there is none. Owners that are not `wanted` cost nothing. Returns whether there
  // are more.
  using NamersPlace = std::pair<std::string, ClusterId>;
  bool VisitSomeStoreRoots(
      NamersPlace& place, absl::FunctionRef<bool(const std::string& owner)> wanted,
      absl::FunctionRef<void(const std::string& root, const std::string& owner)> visit) const;
  // The clusters that have a checkpoint which is short of copies, once for each such checkpoint.
  const std::multiset<ClusterId>& short_of_copies() const { return short_of_copies_; }
  // Those that a host holds.
  const std::unordered_set<const Standby*>& StandbysOn(const std::string& host) const;

  bool IsAlive(const std::string& host) const { return alive_.contains(host); }
  // The hosts that have yet to refute an accusation of silence.
  const std::set<std::string>& accused() const { return accused_; }
  // Whether a host has found that this etcd has lost writes.
  bool has_rollback_notice() const { return !rollback_notices_.empty(); }
  // It is to be given nothing new.
  bool IsDrained(const std::string& host) const;
  // It may vanish with its disk.
  bool IsEphemeral(const std::string& host) const;
  // It has had SIGTERM, and has not started since. Its disk may be about to go, or have gone.
  bool IsLeaving(const std::string& host) const;
  // Whether it is meant to have copies: it is known, and neither drained nor ephemeral. It may be
  // down, or leaving.
  bool KeepsCopies(const std::string& host) const;
  // It is drained, and a drain has also found that its disk is not needed.
  bool IsEvacuated(const std::string& host) const;
  // An earlier release drained it, which does not record whether the drain finished.
  bool IsDrainUnverified(const std::string& host) const;

  // The nodes that a host owns and that are not pruned.
  const OwnedNodes& OwnedBy(const std::string& host) const;
  // What a host owns that is neither paused nor pruned.
  struct Tally {
    int64_t machines = 0;
    int64_t memory_bytes = 0;
  };
  Tally RunningOn(const std::string& host) const;
  // The hosts that own a live node. One of them may have been forgotten meanwhile.
  std::vector<std::string> Owners() const;

  // The live clusters that come from environments of one name.
  struct Use {
    int64_t clusters = 0;
    int64_t running = 0;                 // Those that are not paused.
    int64_t latest_created_unix_ms = 0;  // That one may have been pruned since.
  };
  Use UseOf(const std::string& environment) const;
  const Node* FindAnyClusterOf(const std::string& environment) const;  // A live one, or null.
  const LabelIndex& labels() const { return labels_; }

  // The stub (splice.h) that lists this id, or null.
  const Node* FindStubFor(const ClusterId& spliced) const;
  // Whether each stub lists all the clusters that it stands for.
  bool stubs_list_all() const { return partial_stubs_.empty(); }
  // The records of a cluster's forks that have marks of its requests.
  const std::unordered_set<const Group*>& MarkingForksOf(const ClusterId& parent) const;

  // Empty unless the fleet has an object store.
  const std::string& objects_name() const { return objects_name_; }
  uint64_t cold_clusters() const { return cold_clusters_; }  // Those that are not pruned.
  uint64_t CountColdClustersOf(const std::string& user) const;
  // By holder (see archive_index.h). A cold cluster's is in its own record.
  const std::map<std::string, Holding>& holdings() const { return holdings_; }
  // The request that made a group, if its client chose the id. Otherwise null.
  const Group* FindChosenMakerOf(const std::string& group_id) const;

  // By host, the turns that have not been ended (see turns.h).
  const std::map<std::string, Turn>& turns() const { return turns_; }

  int64_t clock_ms() const { return clock_ms_; }
  int64_t clock_slack_ms() const { return clock_slack_ms_; }  // See Ticker::SlackOf.
  // The unprotected nodes that have a time to live, by `due_ms`.
  using ByDueTime = std::set<std::pair<int64_t, const Node*>>;
  const ByDueTime& expiring() const { return expiring_; }
  // When the last time to live runs out, counting those of protected clusters. Zero if none has
  // one.
  int64_t LatestDueMs() const;

  using Checkpoints = std::map<PositionKey, Checkpoint>;
  const std::unordered_map<ClusterId, Node>& nodes() const { return nodes_; }
  const std::unordered_map<ClusterId, Checkpoints>& checkpoints() const { return checkpoints_; }
  const std::unordered_map<ClusterId, Standby>& standbys() const { return standbys_; }
  const std::unordered_map<std::string, Group>& requests() const { return requests_; }
  const std::map<std::string, Environment>& environments() const { return environments_; }
  // By Recordings::NameOf.
  const std::map<std::string, RecordedAnswer>& recorded() const { return recorded_; }
  // The URLs for which a GET has succeeded, by origin.
  using UrlsByOrigin = std::map<std::string, std::multiset<std::string>>;
  const UrlsByOrigin& answered_urls() const { return answered_urls_; }
  const std::map<std::string, Host>& hosts() const { return hosts_; }  // Alive or not.

  // The next few nodes in order of id, from just after `after`. Work that must see every node takes
  // them in such slices, and lets go of the tree between two.
  static constexpr size_t kSlice = 256;
  std::vector<const Node*> SliceAfter(const ClusterId& after) const;
  // The clusters whose node, checkpoints or large inputs have changed.
  const ChangeLog& changed_clusters() const { return changed_clusters_; }
  // The sequence numbers of a cluster's own inputs that are in the store, in order.
  std::vector<uint64_t> LargeInputsOf(const ClusterId& id) const;

  // The greatest BirthOrderOf any node that it has had.
  int64_t latest_birth_order() const { return latest_birth_order_; }

  // Follow one change in etcd.
  void Put(const std::string& key, const std::string& value, int64_t revision,
           int64_t create_revision = 0);
  void Delete(const std::string& key);
  // The revision at which a key was last written, or zero if it is absent.
  int64_t RevisionOf(const std::string& key) const;
  int64_t RevisionOfNode(const ClusterId& id) const;
  // The same, but not counting the changes of owner that this Tree has followed.
  int64_t RevisionOfSettings(const ClusterId& id) const;
  int64_t RevisionOfDrain(const std::string& host) const;
  const std::unordered_map<std::string, int64_t>& revisions() const { return revisions_; }
  const std::map<std::string, std::string>& blobs() const { return blobs_; }  // By key.

 private:
  // Adds the node to the indexes, or with a negative sign takes it out.
  void Index(const Node& node, int sign);
  // Likewise for the stored objects that the record of this key names, and for its cluster.
  void IndexRoots(const std::string& key, int sign);
  void IndexRecorded(const RecordedAnswer& answer, int sign);
  void IndexNamer(const ClusterId& id, int sign);
  void IndexChild(const Node& node, int sign);
  void IndexStub(const Node& node, int sign);
  void NoteWhetherPartial(const ClusterId& stub);
  void IndexRequest(const Group& request, int sign);
  void IndexSize(const Node& node, int sign);
  void SetColdCount(const std::string& key, uint64_t count);
  void LogChange(const std::string& key);
  void PutRecord(const std::string& key, const std::string& value);
  void PutNode(const std::string& key, const std::string& value);
  void DeleteRecord(const std::string& key);

  int64_t latest_birth_order_ = 0;
  std::unordered_map<std::string, int64_t> revisions_;
  std::unordered_map<ClusterId, Node> nodes_;
  absl::btree_set<std::string_view> ids_;  // The keys of `nodes_`.
  ChangeLog changed_clusters_;
  std::unordered_map<ClusterId, int64_t> birth_revisions_;
  std::unordered_map<ClusterId, int64_t> revisions_before_move_;  // If a move was the last change.
  std::unordered_map<ClusterId, std::set<ClusterId>> children_;
  std::unordered_map<ClusterId, Brood> broods_;
  LabelIndex labels_;
  absl::btree_set<std::pair<std::string_view, const Node*>> by_environment_;
  absl::btree_set<std::pair<std::string_view, const Node*>> stubs_by_spliced_id_;
  std::unordered_set<ClusterId> partial_stubs_;
  std::unordered_map<ClusterId, std::unordered_set<const Group*>> marking_forks_;
  std::multiset<ClusterId> short_of_copies_;
  std::unordered_map<ClusterId, Checkpoints> checkpoints_;
  std::unordered_map<ClusterId, Standby> standbys_;
  std::unordered_map<std::string, Group> requests_;
  int64_t claim_bytes_ = 0;
  std::unordered_map<ClusterId, int64_t> claim_bytes_by_cluster_;
  uint64_t node_bytes_ = 0;
  std::unordered_map<uint64_t, uint64_t> node_bytes_by_family_;
  std::map<std::string, Environment> environments_;
  std::map<std::string, RecordedAnswer> recorded_;
  UrlsByOrigin answered_urls_;
  std::map<std::string, std::string> blobs_;
  std::map<std::string, User> users_;
  std::unordered_map<std::string, Usage> usage_by_user_;
  std::map<std::string, Host> hosts_;
  std::set<std::string> alive_;
  std::set<std::string> accused_;
  std::set<std::string> rollback_notices_;
  std::map<std::string, std::string> drain_states_;  // By host.
  StoreRoots store_roots_;
  // By owner, the clusters that have checkpoints or blobs.
  absl::btree_set<std::pair<std::string, ClusterId>> namers_;
  std::unordered_map<std::string, std::unordered_set<const Standby*>> standbys_by_host_;
  ForgottenRequests forgotten_requests_;
  std::string restores_;
  std::string objects_name_;
  uint64_t cold_clusters_ = 0;
  std::unordered_map<std::string, uint64_t> cold_clusters_by_user_;
  std::map<std::string, Holding> holdings_;
  std::unordered_map<std::string, const Group*> chosen_makers_;  // By group.
  std::map<std::string, Turn> turns_;
  int64_t clock_ms_ = 0;
  int64_t clock_slack_ms_ = 0;
  ByDueTime expiring_;
  ByDueTime protected_from_expiry_;
  std::unordered_map<std::string, OwnedNodes> owned_;
  std::unordered_map<std::string, Use> uses_;
  std::unordered_map<std::string, Tally> running_;
};

// A node was added (there is no `before`), changed, or collected (there is no `after`).
struct NodeChange {
  std::optional<Node> before;
  std::optional<Node> after;
  int64_t revision = 0;
};

}  // namespace coppice::tree
