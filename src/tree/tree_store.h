#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "tree/tree_view.h"

namespace coppice::tree {

// These keep any one change within what a default etcd accepts in one transaction.
inline constexpr size_t kMaxGroupSize = 512;
inline constexpr size_t kMaxForksTogether = 48;
inline constexpr size_t kMaxLabelBytes = 1_KiB;  // All of one cluster's keys and values.
inline constexpr size_t kMaxRequestIdBytes = 128;

// Random, so that hosts need not agree on them.
ClusterId NewClusterId();
bool IsClusterId(std::string_view text);

struct ForkRequest {
  struct Member {
    ClusterId id;
    std::string owner;  // Empty for this host.
  };
  std::string request_id;  // Empty if it will never be retried.
  Life parent;
  Position cut;
  std::vector<Member> members;
  Settings settings;
  uint64_t frames_in_flight = 0;
  uint64_t request_digest = 0;  // See Group.
  Attempt attempt;
  std::vector<uint64_t> parent_requests;  // See Group.
};

struct CreateRequest {
  std::string request_id;
  ClusterId id;
  Environment from;  // Its checkpoint must be in the store already. An import needs no key.
  Settings settings;
  uint64_t memory_bytes = 0;
  std::string owner;  // Empty for this host.
  uint64_t request_digest = 0;
  uint64_t folder_digest = 0;
  Attempt attempt;
  uint64_t contents_digest = 0;
};

// A cluster from a backup.
struct RestoreRequest {
  Node node;                   // With its new owner, or none for this host. Its lineage is ignored.
  Checkpoint checkpoint;       // It must be in the store already.
  bool idle = false;           // Its idle limit had stopped its clock there.
  bool is_from_backup = true;  // Otherwise it is from a host's notes (see journal_notes.h).
};

// The id of a request that gives inputs. See Group::INPUT.
struct InputClaim {
  std::string request_id;
  uint64_t request_digest = 0;
  std::vector<std::string> targets;  // Sorted.
  bool counts_pauses = false;        // Whether to fill in Group::pause_counts.
  bool was_refused = false;          // No cluster has had the request, so its repeat counts afresh.
};

// The part of the journal that changes the tree of clusters. A write that is made for a client
// takes its Attempt, and is Unavailable if that is void.
class TreeStore : public virtual TreeView {
 public:
  // Both record a whole group in one transaction. If the request id is known, they record nothing
  // and return the first request's group: compare its members with your own. Here and below, an id
  // that is known from a different request is InvalidArgument.
  absl::StatusOr<Group> Create(const CreateRequest& request);
  // The parent's inputs up to the cut must have been appended; they and the cut's instant become
  // durable too. Aborted if a later checkpoint has made that point's history garbage: cut again.
  absl::StatusOr<Group> Fork(const ForkRequest& request);
  // Records forks of one cut in one transaction, all or none. If there are several, one whose
  // request id is known refuses them all.
  absl::StatusOr<std::vector<Group>> ForkTogether(std::span<const ForkRequest> requests);
  // Records a root with the saved id, unless that root is there already.
  absl::Status Restore(const RestoreRequest& request, const Attempt& attempt);
  // Sets these, if there are any, and returns all (see backup_marks.h).
  absl::StatusOr<std::map<std::string, int64_t>> SetBackupMarks(std::span<const std::string> names);

  // Changes the settings of all of them or none. `edit` must not call the journal.
  absl::Status Update(std::span<const ClusterId> ids, const std::function<void(Settings&)>& edit,
                      const std::string& request_id = "", uint64_t request_digest = 0,
                      const Attempt& attempt = {});
  // The same, for what a host has concluded from one life.
  absl::Status UpdateLife(const Life& life, const std::function<void(Settings&)>& edit);
  // Gives the amd64 clusters that have `signature` the signature of `host`, and returns them. If
  // they need several transactions, those before a failure stand.
  absl::StatusOr<std::vector<ClusterId>> Rebind(const std::string& signature,
                                                const std::string& host, const Attempt& attempt);

  struct PruneOptions {
    bool force = false;              // Without it, one protected cluster refuses the whole request.
    bool recursive = false;          // Also their descendants.
    bool missing_ok = true;          // Whether to pass over ids that are already gone.
    bool only_unrecorded = false;    // Whether to pass over all others.
    std::vector<ClusterId> protect;  // Others, to protect in the same transaction.
    std::optional<std::string> user;  // If set, other users' clusters are passed over.
    std::string request_id;
    uint64_t request_digest = 0;
    Attempt attempt;
  };
  // Returns those that it pruned.
  absl::StatusOr<std::vector<ClusterId>> Prune(std::span<const ClusterId> ids,
                                               const PruneOptions& how);
  // Prunes this host's unprotected clusters whose time to live is over. The host that does the
  // upkeep also prunes those whose owner is down.
  absl::StatusOr<std::vector<ClusterId>> PruneExpired();

  // Keeps the id from every different request. A retry may name fewer targets, but no others.
  absl::Status Claim(const InputClaim& claim);
  // Makes the other attempts at this one's request void. See PlanRefusal.
  absl::Status RecordRefusal(const Attempt& attempt);
  // See receipts.h. None of these waits.
  std::string IssueReceipt() const;
  std::string ProcessToken() const;
  std::optional<absl::Status> CheckOwnReceipt(std::string_view receipt) const;

  // Collects and splices now instead of within `collect_every`.
  absl::Status Collect();
  // Reads all of etcd afresh and describes whatever is inconsistent, missing or leaked.
  absl::StatusOr<std::vector<std::string>> Check();

 protected:
  TreeStore() = default;
  ~TreeStore() = default;
};

}  // namespace coppice::tree
