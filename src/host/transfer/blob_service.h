#pragma once

#include "host/rpc/rpc_server.h"
#include "host/transfer/cut_replicas.h"
#include "host/transfer/frame_cache.h"
#include "host/transfer/offer_surroundings.h"

namespace coppice {

// Serves this host's pages to its peers, as streams of patches or by hash: those in its store, and
// those of the cuts that it offers, straight from the engine's pool.
class BlobService {
 public:
  BlobService(AsyncStore& storage, const std::shared_ptr<EngineLink>& engine, CutOffers& offers,
              const OfferSurroundings& held, CutReplicas& replicas)
      : storage_(storage), engine_(engine), offers_(offers), held_(held), replicas_(replicas) {}

  absl::Status StreamCut(const peer::StreamCutRequest& request, const Writer<peer::CutPart>& write,
                         Call& call);

  // On a spare thread.
  absl::StatusOr<peer::Frames> Fetch(const peer::FetchRequest& request);
  // Frees what it keeps for the hosts of a group, once no cut is on offer.
  void Sweep();

 private:
  peer::Frames FetchAsDelta(std::span<const Hash> hashes, std::span<const Hash> bases);
  engine::Peeked Peek(std::span<const Hash> hashes);

  AsyncStore& storage_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  CutOffers& offers_;
  const OfferSurroundings& held_;
  CutReplicas& replicas_;
  FrameCache made_;
};

}  // namespace coppice
