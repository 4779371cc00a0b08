#pragma once

#include <list>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "host/blobs/replicator.h"
#include "host/cluster/commit_delay.h"
#include "host/cluster/input_order.h"
#include "host/cluster/loaded_cluster.h"
#include "host/rpc/coalesced_call.h"
#include "host/rpc/right_of_way.h"
#include "tree/input_log.h"

namespace coppice {

// tree::Forgotten if the cluster does not know the request, and may have had it all the same.
absl::Status CheckNotForgotten(const tree::TreeView& journal, LoadedCluster& cluster,
                               const std::string& request_id, const tree::Attempt& attempt);

// Keeps the rule "journal before you answer": inputs enter clusters through Give, and nothing that
// a cluster did leaves the host before Confirm.
class Recorder {
 public:
  struct Delivery {
    LoadedClusterPtr to;
    std::string request_id;  // Empty if a retry can be told by other means.
    Input input;
    uint64_t request_digest = 0;
    // If the caller has stored BlobOf(input) already, and has a hold on it: its hash.
    std::string stored_as;
  };

  Recorder(tree::InputLog& journal, AsyncStore& storage, Replicator& replicator)
      : journal_(journal), storage_(storage), replicator_(replicator) {}

  // Gives each input to its cluster, unless that has had its request id before. Returns, for each,
  // whether the cluster took it. The caller must hold the request's turn. If a cluster has had an
  // id with another digest, that refuses them all. A live cluster that is behind the wall clock
  // has up to `longest_wait` to catch up first. If they are a client's `attempt`, and that has been
  // overtaken, none is given.
  absl::StatusOr<std::vector<absl::Status>> Give(std::vector<Delivery> deliveries,
                                                 const tree::Attempt* attempt = nullptr,
                                                 std::chrono::nanoseconds longest_wait = {});
  // The same for one cluster, and any refusal is the result.
  absl::Status Give(const LoadedClusterPtr& to, const std::string& request_id, Input input,
                    uint64_t request_digest = 0);

  // Waits until the clusters' inputs so far, and the instants that they have reached, are durable.
  absl::Status Confirm(std::span<const LoadedClusterPtr> clusters);
  absl::Status Confirm(const LoadedClusterPtr& cluster) { return Confirm({&cluster, 1}); }
  // The same for an answer to a client, which waits for no unrecorded cluster's inputs.
  absl::Status ConfirmAnswer(std::span<const LoadedClusterPtr> clusters);
  // The same, for a piece of a stream.
  absl::Status ConfirmForStream(const LoadedClusterPtr& cluster);
  // The clusters for which that, the copying of a large piece or the start of a connection has been
  // waiting for longer than `limit`, and those whose last large piece has just been refused for
  // want of hosts.
  std::set<const LoadedCluster*> ListHeldUpStreams(WallClock::duration limit);
  // The same for one cluster, counting only the waits that began before `time`.
  bool HasStreamHeldUpSince(const LoadedCluster& cluster, WallClock::time_point time) const;

  // Waits until all that is queued for the journal is durable. Callers share writes, and a thread.
  absl::Status Sync() { return syncing_.Run(); }

  void OnChange(const tree::NodeChange& change) { order_.OnChange(change); }

 private:
  using StreamWaits = std::list<std::pair<const LoadedCluster*, WallClock::time_point>>;
  class StreamWait;  // Is among those while it exists.

  // Once it has found the attempt in order it does not wait, so the inputs can be offered before
  // any other.
  absl::Status TakePlaceInOrder(const std::vector<Delivery>& deliveries,
                                const tree::Attempt& attempt);
  // `ids` are the clusters that have not had the request.
  absl::Status CheckOrder(const std::vector<Delivery>& deliveries, RightOfWay::Ids ids,
                          const tree::Attempt& attempt);
  absl::Status CheckStillOwn(std::span<const LoadedClusterPtr> clusters) const;
  // Refuses them all if one would take its cluster over its share of etcd.
  absl::Status CheckRoom(const std::vector<Delivery>& deliveries);
  bool IsLarge(const Delivery& delivery);
  // For each, the hash under which it was stored, or nothing if it is small.
  absl::StatusOr<std::vector<std::string>> StoreLarge(const std::vector<Delivery>& deliveries,
                                                      const std::vector<bool>& large);

  tree::InputLog& journal_;
  AsyncStore& storage_;
  Replicator& replicator_;

  StreamWaits streams_waiting_since_;
  std::map<const LoadedCluster*, WallClock::time_point> streams_refused_at_;
  InputOrder order_{journal_};
  RightOfWay right_of_way_;
  CoalescedCall syncing_{[this] { return journal_.Sync(); }};
  CoalescedCall catching_up_{[this] { return journal_.CatchUp(); }};
  CommitDelay commit_delay_{[this] { return Sync(); }, {}};
};

}  // namespace coppice
