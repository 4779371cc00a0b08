#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "coppice/tree.pb.h"
#include "tls/credentials.h"
#include "tree/attempt.h"
#include "tree/life.h"
#include "tree/space.h"
#include "tree/tree.h"

namespace coppice::tree {

// These keep any one change within what a default etcd accepts in one transaction.
inline constexpr size_t kMaxGroupSize = 512;
inline constexpr size_t kMaxLabelBytes = 1_KiB;     // All of one cluster's keys and values.
inline constexpr size_t kMaxPayloadBytes = 64_KiB;  // Larger inputs go by `blob`.
inline constexpr size_t kMaxRequestIdBytes = 128;

// Random, so that hosts need not agree on them.
ClusterId NewClusterId();
bool IsClusterId(std::string_view text);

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
  Node node;              // With its new owner, or none for this host. Its lineage is ignored.
  Checkpoint checkpoint;  // It must be in the store already.
  bool idle = false;      // Its idle limit had stopped its clock there.
};

// The id of a request that gives inputs. See Group::INPUT.
struct InputClaim {
  std::string request_id;
  uint64_t request_digest = 0;
  std::vector<std::string> targets;  // Sorted.
  bool counts_pauses = false;        // Whether to fill in Group::pause_counts.
  bool was_refused = false;          // No cluster has had the request, so its repeat counts afresh.
};

struct Reassignment {
  ClusterId id;
  std::string heir;
};

struct OriginDigest {
  Life life;
  PagesDigest digest;
};

// How to rebuild a cluster: load the checkpoint, and play each segment in turn.
struct ReplayPlan {
  struct Segment {
    Life life;
    std::vector<Input> inputs;
    Position end;  // Run to here after the inputs, and check the fingerprint if there is one.
    std::optional<PagesDigest> digest;  // The cluster's latest, which may be outside the segment.
  };
  Checkpoint checkpoint;
  std::vector<Segment> segments;  // Oldest first. The last ends at the cluster's horizon.
};

// An input, and the cluster of a lineage that was given it.
struct GivenInput {
  ClusterId cluster;
  Input input;
};

// One host's handle on the durable record of the fork tree, of who owns each cluster, and of each
// cluster's inputs. It is thread-safe.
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
class Journal {
 public:
  // Registers the host under a new epoch, which deposes any earlier process of that name, and
  // loads the tree. Clusters that the name owned are still its own. DataLoss or
  // FailedPrecondition if etcd has lost writes (see RollbackDetector).
  static absl::StatusOr<std::unique_ptr<Journal>> Open(const JournalOptions& options);
  ~Journal();  // Gives up the lease. Call Sync first to keep what was appended.

  // Calls `read` with the tree, from memory and under a lock, and returns its result.
  template <typename Reader>
  auto Read(Reader read) const {
    Lock lock(tree_mutex());
    return read(tree());
  }
  // NotFound, with a message for the user, if it is unknown or pruned.
  absl::StatusOr<Node> Get(const ClusterId& id) const;
  absl::StatusOr<Node> Get(const Life& life) const;
  // Likewise. Ask it before taking anything from the cluster, and not afterwards.
  absl::StatusOr<Life> LifeNow(const ClusterId& id) const;
  // NotFound if the id has another life by now. If not, all that was read by id was of this one.
  absl::Status CheckNotReplaced(const Life& life) const;
  const Host& host() const;
  // Unavailable while etcd is out of reach. Check it before giving a cluster a new input.
  absl::Status Health() const;
  // Whether this host refuses etcd, for having lost writes (see RollbackDetector).
  bool HasEtcdLostWrites() const;
  // See receipts.h. Neither waits.
  std::string IssueReceipt() const;
  absl::Status CheckReceipt(std::string_view receipt) const;
  // The latest revision of etcd that this host has heard of. Inputs move it, unlike the tree's.
  int64_t latest_revision() const;
  // Those of Writer, by which a moment of this process is set against clients' revisions.
  uint64_t transactions() const;
  std::optional<int64_t> RevisionAfter(uint64_t transactions) const;
  // Waits until Read shows, and on_change has told of, every change that was committed before the
  // call. Without it, what other hosts have done may be missing, in reads and in refusals alike.
  absl::Status CatchUp();
  // Reads the fleet's random id from etcd. Empty if no host has yet been able to write one.
  absl::StatusOr<std::string> FleetId();
  // As of a moment ago. Without room, Create, Fork and Claim refuse what is not a retry.
  EtcdSpace space() const;
  int64_t revision() const;  // The one that Read shows.

  // The tree.

  // A write that is made for a client takes its Attempt, and is Unavailable if that is void.

  // One that arrives at this host now.
  Attempt NewAttempt() const;
  // The same check, by the mirror as it is, for an attempt whose effect is not in the tree.
  absl::Status CheckAttempt(const Attempt& attempt) const;
  // Makes the other attempts at its request void. See PlanRefusal.
  absl::Status RecordRefusal(const Attempt& attempt);

  // Both record a whole group in one transaction. If the request id is known, they record nothing
  // and return the first request's group: compare its members with your own. Here and below, an id
  // that is known from a different request is InvalidArgument.
  absl::StatusOr<Group> Create(const CreateRequest& request);
  // The parent's inputs up to the cut must have been appended; they and the cut's instant become
  // durable too. Aborted if a later checkpoint has made that point's history garbage: cut again.
  absl::StatusOr<Group> Fork(const ForkRequest& request);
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

  struct PruneOptions {
    bool force = false;              // Without it, one protected cluster refuses the whole request.
    bool recursive = false;          // Also their descendants.
    bool missing_ok = true;          // Whether to pass over ids that are already gone.
    std::vector<ClusterId> protect;  // Others, to protect in the same transaction.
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

  // Inputs. Append and Reveal only queue, and never block; Sync makes all that was queued before it
  // durable, in one write that it shares with other callers. So, before results leave the host:
  // Reveal each one's instant, then Sync once. What was queued is never dropped or reordered: if
  // Sync gives up (Unavailable), hold the results back and call it again.

  // `input.sequence` must be the next one. NotFound if the cluster was pruned.
  absl::Status Append(const Life& life, Input input);
  // Moves the horizon, the point that recovery runs to before it takes new inputs, up to `instant`.
  absl::Status Reveal(const Life& life, GuestTime instant);
  // The same, with a fingerprint for recovery to check.
  absl::Status Reveal(const Life& life, const Position& position);
  // Keeps the digest with the horizon, which must have reached it, unless a later one is there.
  absl::Status RecordDigest(const Life& life, const PagesDigest& digest);
  // Keeps the digest of each cluster's origin, whoever owns it. Those that are pruned are left out.
  absl::Status RecordOrigins(std::span<const OriginDigest> origins);
  // These are kept with the horizon too, and are queued as it is.
  absl::Status RecordTimers(const Life& life, const Timers& timers);
  absl::StatusOr<Timers> TimersOf(const ClusterId& id);
  absl::Status Sync();
  // Append cannot refuse an input that has entered its cluster, so ask this first.
  InputAccount AccountOf(const ClusterId& id);
  absl::StatusOr<Position> Horizon(const ClusterId& id);  // Includes what is still queued.
  // The same for any host's cluster, as etcd has it now. Its owner may yet move it further.
  absl::StatusOr<Position> RecordedHorizon(const ClusterId& id);

  // Recovery.

  // Reads inputs from etcd. `until`, if given, is an earlier point of the cluster's history that is
  // still kept, such as a child's origin. It goes round checkpoints whose manifests are
  // `damaged`. DataLoss if one of those, or a forgotten one, was the only way.
  absl::StatusOr<ReplayPlan> RecipeFor(const ClusterId& id, std::optional<Position> until = {},
                                       const std::set<std::string>& damaged = {});

  // Reads from etcd the inputs from `first` up to `end` that led to a cluster of any host. If some
  // have been collected, it gives only those after the last of these.
  absl::StatusOr<std::vector<GivenInput>> ReadInputs(const ClusterId& id, uint64_t first,
                                                     uint64_t end);

  // The checkpoint must be durable in the store: what it replaces is collected soon afterwards.
  // Recording one at the same position again replaces it.
  absl::Status RecordCheckpoint(const Life& life, const Checkpoint& checkpoint);
  // It takes the place of the cluster's last. Its position must have been revealed and synced.
  // It returns once the tree has it. Unless it is `urgent`, that may wait for a batch.
  absl::Status RecordStandby(const Life& life, const Standby& standby, bool urgent = false);
  // Removes every record of a damaged checkpoint, so that recipes go round it if they can.
  absl::Status ForgetCheckpoint(const std::string& manifest);
  absl::Status RecordEnvironment(const Environment& environment);
  absl::Status ForgetEnvironment(const std::string& key);
  // Forgets all that have the name. NotFound if none has. Their clusters are not affected.
  absl::Status RemoveEnvironment(const std::string& name, const std::string& request_id = "",
                                 uint64_t request_digest = 0, const Attempt& attempt = {});

  // Ownership.

  // Marks a living host as silent. If it still runs and reaches etcd, it refutes that at once.
  // This and Expel return whether they took effect, which they do not while this host is accused.
  absl::StatusOr<bool> Accuse(const std::string& host);
  // Ends a host's lease, unless it has refuted the accusation that was made at `revision`.
  absl::StatusOr<bool> Expel(const std::string& host, int64_t revision);
  // Whether a host has shown life to etcd in the last `span`. Holding a lease does not tell: etcd
  // ends a dead host's some time after it has run out.
  absl::StatusOr<bool> HasRenewedWithin(const std::string& host, std::chrono::seconds span);
  // Deposes a host whose lease has lapsed, and gives its clusters to others. If they need several
  // transactions, those before a failure stand.
  // FailedPrecondition if the host is alive, or if someone else was first.
  absl::Status Adopt(const std::string& from_host, std::span<const Reassignment> reassignments);
  // Deposes the living hosts whose protocol (protocol.h) is earlier than this build's.
  absl::Status EvictOutdatedHosts();
  // Gives clusters to another host, after making their queued inputs durable. Stop them first.
  absl::Status HandOver(std::span<const ClusterId> ids, const std::string& to_host);
  absl::Status SetDrained(const std::string& host, bool drained, const Attempt& attempt = {});
  // Records that a drained host's disk is not needed. FailedPrecondition unless the drain is still
  // the one that Tree::RevisionOfDrain gave before the copies were counted.
  absl::Status FinishDrain(const std::string& host, int64_t drain_revision);
  // Gives the amd64 clusters that have `signature` the signature of `host`, and returns them. If
  // they need several transactions, those before a failure stand.
  absl::StatusOr<std::vector<ClusterId>> Rebind(const std::string& signature,
                                                const std::string& host, const Attempt& attempt);
  // Forgets a host that is drained and down and owns nothing. If it starts again, it is a new one.
  absl::Status RemoveHost(const std::string& name, const std::string& request_id = "",
                          uint64_t request_digest = 0, const Attempt& attempt = {});

  // Upkeep.

  // Collects and splices now instead of within `collect_every`.
  absl::Status Collect();
  // Reads all of etcd afresh and describes whatever is inconsistent, missing or leaked.
  absl::StatusOr<std::vector<std::string>> Check();

 private:
  struct Parts;
  explicit Journal(std::unique_ptr<Parts> parts);
  Mutex& tree_mutex() const;
  const Tree& tree() const;

  std::unique_ptr<Parts> parts_;
};

}  // namespace coppice::tree
