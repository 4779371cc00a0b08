#pragma once

#include "host/blobs/async_store.h"
#include "host/rpc/rpc_server.h"
#include "host/transfer/cut_offers.h"
#include "host/transfer/cut_replicas.h"
#include "host/transfer/frame_cache.h"

namespace coppice {

// Serves this host's pages to its peers, as streams of patches or by hash: those in its store, and
// those of the cuts that it offers, straight from the engine's pool.
class BlobService {
 public:
  BlobService(AsyncStore& storage, const std::shared_ptr<EngineLink>& engine, CutOffers& offers,
              CutReplicas& replicas)
      : storage_(storage), engine_(engine), offers_(offers), replicas_(replicas) {}

  absl::Status StreamCut(const peer::StreamCutRequest& request, const Writer<peer::CutPart>& write,
                         Call& call);

  // A cut whose blobs peers can fetch by hash for as long as this lasts. No client waits for it.
  struct Held {
    tree::Checkpoint record;  // Without its tasks.
    uint64_t replay_cost_ns = 0;
    std::shared_ptr<const void> open;
  };
  // With a `diff`, it is held as one, unless that cannot be made. Its holder need not be set. The
  // caller must keep the cut, and have an AsyncStore::Hold.
  absl::StatusOr<Held> Hold(const tree::ClusterId& id, const LoadedCut& cut,
                            const std::optional<engine::Share::Diff>& diff);

  // On a spare thread.
  absl::StatusOr<peer::Frames> Fetch(const peer::FetchRequest& request);
  // Frees what it keeps for the hosts of a group, once no cut is on offer.
  void Sweep();

 private:
  peer::Frames FetchFrames(std::span<const Hash> hashes);
  peer::Frames FetchAsDelta(std::span<const Hash> hashes, std::span<const Hash> bases);
  engine::Peeked Peek(std::span<const Hash> hashes);

  AsyncStore& storage_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  CutOffers& offers_;
  CutReplicas& replicas_;
  FrameCache made_;
  int held_cuts_ = 0;
};

}  // namespace coppice
