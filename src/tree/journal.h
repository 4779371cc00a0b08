#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tls/credentials.h"
#include "tree/archive_index.h"
#include "tree/checkpoint_index.h"
#include "tree/cold_store.h"
#include "tree/input_log.h"
#include "tree/membership.h"
#include "tree/recordings.h"
#include "tree/tree_store.h"
#include "tree/users.h"

namespace coppice::tree {

struct JournalOptions {
  std::vector<std::string> etcd;  // Each is "address:port".
  Credentials credentials;        // Role::kEtcd.
  Host host;                      // This one. The journal sets its epoch.

  std::chrono::seconds lease{5};
  // How long etcd may be out of reach before calls fail with Unavailable instead of waiting.
  std::chrono::milliseconds patience{5000};
  std::chrono::milliseconds collect_every{1000};
  std::chrono::milliseconds compact_every{10'000};
  // A fleet of more hosts spares etcd: its members share the watches, and standbys reach the tree
  // in batches (see pending_standbys.h).
  size_t most_hosts_in_small_fleet = 64;
  std::chrono::milliseconds publish_standbys_every{250};
  // A request id is remembered while a member of its group is, and for at least this long.
  std::chrono::milliseconds remember_requests{600'000};
  // A pruned ancestor is spliced out no sooner than this, so that a checkpoint or a loan of its cut
  // that is under way can finish.
  std::chrono::milliseconds splice_after{30'000};
  // An environment without clusters, or a host that is drained and down, is removed after this.
  std::chrono::milliseconds forget_after = std::chrono::days(3);
  std::chrono::milliseconds forget_ephemeral_after{60'000};
  // Where the host notes what it has seen etcd confirm, so as to refuse an etcd that lacks it.
  std::filesystem::path witness_file;
  // An error while etcd is known not to keep what it confirms. No write is then sent or confirmed.
  std::function<absl::Status()> check_etcd = [] { return absl::OkStatus(); };

  // Whether clients can reach this host, to renew times to live. Only then does it move the clock
  // by which they run out. Any thread.
  std::function<bool()> is_serving = [] { return true; };
  // While it returns true the lease is not renewed, so that other hosts take over. Any thread.
  std::function<bool()> is_stuck = [] { return false; };

  // These run on the journal's threads, and may read the journal but not write to it.
  // Some host changed nodes. A transaction's changes all come in one call.
  std::function<void(std::vector<NodeChange> changes)> on_change;
  // The tree was loaded afresh at this revision, since etcd had compacted the changes that led to
  // it. The next on_change tells only of their net effect, in no order.
  std::function<void(int64_t revision)> on_gap;
  // Another process took this host's name or clusters. Every write now fails: drop all clusters.
  std::function<void()> on_deposed;
};

// One host's handle on the durable record of the fork tree, of who owns each cluster, and of each
// cluster's inputs. It is thread-safe.
//
// Name only the part that you need: TreeView to read, TreeStore, InputLog, CheckpointIndex,
// Membership, Users or Recordings. They share one queue of writes, so a fork or a checkpoint is
// never durable before the inputs that led to it.
//
// Any host may update or prune a cluster, but only its owner may add to its history or fork it
// (others get FailedPrecondition). Every write is conditional on this host's epoch, and on its
// having seen all that others did to its clusters. A write returns OK once it is durable and
// visible to Read. An error means that it did not happen and never will, so a write that was on its
// way when etcd went down blocks until etcd is back to say which. The one exception is a deposed or
// closing journal: it says Unavailable, and the next owner finds the outcome in etcd.
//
// Whatever adds to a history takes a Life, and is NotFound once the id has another.
//
// In the background it keeps the host's lease, deletes what no surviving cluster needs, and
// compacts etcd, or makes room in it if it is full.
class Journal final : public TreeStore,
                      public InputLog,
                      public CheckpointIndex,
                      public Membership,
                      public Users,
                      public Recordings,
                      public ArchiveIndex,
                      public ColdStore {
 public:
  // Registers the host under a new epoch, which deposes any earlier process of that name, and
  // loads the tree. Clusters that the name owned are still its own. DataLoss or
  // FailedPrecondition if etcd has lost writes (see RollbackDetector).
  static absl::StatusOr<std::unique_ptr<Journal>> Open(const JournalOptions& options);
  ~Journal() = default;  // Gives up the lease. Call Sync first to keep what was appended.

 private:
  explicit Journal(std::unique_ptr<JournalParts> parts);
};

}  // namespace coppice::tree
