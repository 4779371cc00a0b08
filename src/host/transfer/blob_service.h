#pragma once

#include "host/transfer/cut_offers.h"
#include "host/transfer/frame_cache.h"

namespace coppice {

// Serves this host's blobs to its peers, by hash: those in its store, and those of the cuts that it
// offers, straight from the engine's pool.
class BlobService {
 public:
  BlobService(AsyncStore& storage, const std::shared_ptr<EngineLink>& engine,
              const CutOffers& offers)
      : storage_(storage), engine_(engine), offers_(offers) {}

  // On a spare thread.
  absl::StatusOr<peer::Frames> Fetch(const peer::FetchRequest& request);
  // Frees what it keeps for the hosts of a group, once no cut is on offer.
  void Sweep();

 private:
  peer::Frames FetchAsDelta(std::span<const Hash> hashes, std::span<const Hash> bases);
  engine::Peeked Peek(std::span<const Hash> hashes);

  AsyncStore& storage_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  const CutOffers& offers_;
  FrameCache made_;
};

}  // namespace coppice
