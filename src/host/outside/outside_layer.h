#pragma once

#include "host/cluster/cluster_layer.h"
#include "host/outside/recorded_downloads.h"
#include "host/outside/shared_pieces.h"

namespace coppice {

// Answers the guests' requests to the outside that no client serves: with a recorded download, or
// with a refusal.
//
// A download enters its cluster a piece at a time, so no size takes more memory than another. Each
// answer but the last has a sequel: the same request, with a header that names the next piece.
// The engine says which requests are sequels, so a guest cannot forge one.
class OutsideLayer final : public Layer {
 public:
  OutsideLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster, Reach reach)
      : journal_(rpc.journal),
        storage_(blobs.storage),
        recorder_(cluster.recorder),
        downloads_(rpc, blobs, std::move(reach)) {}

  void StartJobs(Jobs& jobs) override;
  void AddCounters(Counters& counters) override;
  const Reach& reach() const { return downloads_.reach(); }

  // Begins to answer those of the cluster's held requests. It does not wait.
  void AnswerUnserved(LoadedCluster& cluster);

 private:
  using Asker = std::weak_ptr<LoadedCluster>;

  struct Piece {
    std::string name;  // Its answer's.
    RecordedDownloads::Found found;
    int index = 0;
  };

  absl::Status CheckRules(const HeldRequest& request, const tree::RecordedAnswer& answer) const;
  // These wait for the fleet, and the first for the server too.
  absl::StatusOr<Piece> FindFirst(const Asker& to, const HeldRequest& request);
  absl::StatusOr<Piece> FindNext(const HeldRequest& request);
  // Nothing if it has been pruned.
  std::optional<std::string> UserOfRecordings(const LoadedCluster& cluster) const;
  // These wait until the cluster has the answer, or needs it no longer.
  void Answer(const Asker& to, const HeldRequest& request);
  void GivePiece(const Asker& to, const HeldRequest& request, const Piece& given);
  // `stored_as` is as in Recorder::Delivery.
  void Give(const Asker& to, const Input& answer, const std::string& stored_as = "");

  const tree::TreeView& journal_;
  AsyncStore& storage_;
  Recorder& recorder_;
  RecordedDownloads downloads_;
  SharedPieces pieces_{storage_};
  Semaphore large_pieces_{16};  // Those that are in memory, on their way to the engine.
};

}  // namespace coppice
