#pragma once

// The rules of the fork tree. Each function looks at the tree, and either refuses a request or says
// what to write for it. None does any I/O.

#include <functional>
#include <span>
#include <string>

#include "tree/etcd.h"
#include "tree/journal.h"
#include "tree/tree.h"

namespace coppice::tree {

// A live cluster that `host` owns.
absl::StatusOr<const Node*> FindOwned(const Tree& tree, const std::string& host,
                                      const ClusterId& id);
absl::StatusOr<const Node*> FindOwned(const Tree& tree, const std::string& host, const Life& life);

// Whether it is a live root that a restore began with this state and these labels.
bool WasRestoredFrom(const Node& node, const RestoreRequest& saved);
// Whether two records from one fleet are of the same history. Earlier releases numbered no lives.
bool IsSameLife(const Node& a, const Node& b);

// Makes `writes` fail if another guarded write, which the tree does not show yet, came first.
void Guard(const Tree& tree, Writes& writes);

// Whether the host's drain has finished, and it is down and owns no cluster.
bool HasDeparted(const Tree& tree, const std::string& host);

// Bounds, by count and by bytes, the nodes that the fleet's own upkeep rewrites in one transaction.
class BatchLimit {
 public:
  // Whether this one still fits. The first always does.
  bool Admit(const Node* node);

 private:
  size_t count_ = 0;
  size_t bytes_ = 0;
};

// Who is planning, on what, and where the writes go.
struct Planner {
  absl::StatusOr<Group> Create(const CreateRequest& request);
  absl::Status Restore(const RestoreRequest& request);
  absl::StatusOr<Group> Fork(const ForkRequest& request);
  absl::StatusOr<Group> Update(std::span<const ClusterId> ids,
                               const std::function<void(Settings&)>& edit,
                               const std::string& request_id, uint64_t request_digest);
  absl::StatusOr<Group> Prune(std::span<const ClusterId> ids, const TreeStore::PruneOptions& how);
  absl::Status Claim(const InputClaim& claim);

  absl::Status RecordCheckpoint(const Life& life, const Checkpoint& checkpoint);
  absl::Status RegainCheckpoint(const Life& life, const Checkpoint& checkpoint);
  absl::Status GoForward(const Life& life, const Checkpoint& checkpoint);
  absl::Status GiveUpPast(const Life& life);
  void RecordOrigins(std::span<const OriginDigest> origins);
  void ForgetCheckpoint(const std::string& manifest);

  absl::Status Adopt(const std::string& from_host, std::span<const Reassignment> reassignments);
  absl::Status HandOver(std::span<const ClusterId> ids, const std::string& to_host);
  // Returns the nodes that fit in this transaction. Pruned ones count, since forks replay them.
  absl::StatusOr<std::vector<Node>> RebindSome(const std::string& signature,
                                               const std::string& to_host);
  absl::Status SetDrained(const std::string& name, bool drained);
  absl::Status FinishDrain(const std::string& name, int64_t drain_revision);

  absl::StatusOr<Group> UpdateUser(const std::string& name, const std::function<void(User&)>& edit,
                                   const std::string& request_id, uint64_t request_digest);
  absl::StatusOr<Group> RemoveRecording(const std::string& name, const std::string& request_id,
                                        uint64_t request_digest);
  absl::StatusOr<Group> RemoveEnvironment(const std::string& name, const std::string& request_id,
                                          uint64_t request_digest);
  absl::StatusOr<Group> RemoveHost(const std::string& name, const std::string& request_id,
                                   uint64_t request_digest);

  const std::string& host;
  const Tree& tree;
  Writes& writes;
  int64_t first_sent_revision = INT64_MAX;  // Of the client's attempt, if the plan is for one.
};

}  // namespace coppice::tree
