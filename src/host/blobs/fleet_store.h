#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>

#include "host/blobs/peer_blobs.h"
#include "store/delta.h"
#include "store/presence.h"
#include "store/store.h"

namespace coppice {

// How to pull an object from other hosts.
struct Pulling {
  std::string from;                    // A host that has it, if one is known.
  std::function<bool()> still_wanted;  // Asked before each batch.
  Hash base = kHoleHash;               // A similar object that both hosts have.
  size_t threads = 1;                  // Each has one batch under way, once the pull proves long.
  bool is_for_engine = false;          // A cluster in RAM ends if this fails.
  bool falls_back_on_ram = false;      // A blob that no host sends is taken from the engine's RAM.
};

// Whether a pull failed because no host sent some blob. It also knows the error once it has come
// from another host, of any release.
bool IsBlobUnheld(const absl::Status& pull);

// The whole fleet's blobs, as one host reads them: from its own store, or else from a peer.
//
// A blob crosses the network once, however many ask for it at the same time, since what arrives is
// added to the host's own store. Has and Put are about that store alone. Thread-safe, and blocking.
class FleetStore final : public BlobStore {
 public:
  // The most that one call asks of a peer. A fault may have to wait behind as much on the wire.
  static constexpr size_t kMaxBlobsPerFetch = 256;

  FleetStore(Store& own, Peers& peers) : own_(own), sources_(peers, traffic_) {}

  // These wait for a disk that fails to read a blob, here or on a peer, as for one that is slow.
  // They are UNAVAILABLE if the doubt does not end.
  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override {
    return GetNear(hashes, {});
  }
  absl::StatusOr<std::vector<std::string>> GetNear(std::span<const Hash> hashes,
                                                   std::span<const Hash> neighbours) override;
  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override;
  absl::StatusOr<std::vector<bool>> Gather(std::span<const Hash> hashes) override;
  absl::Status Put(std::span<const std::string> blobs) override {
    absl::Status written = own_.Put(blobs, Store::Room::kLeaveSomeForInputs);
    if (!blobs.empty()) is_failing_to_write_ = !written.ok() && !absl::IsResourceExhausted(written);
    return written;
  }
  // Whether the last Put failed for another reason than a full disk.
  bool is_failing_to_write() const { return is_failing_to_write_; }
  absl::StatusOr<std::vector<uint32_t>> StoredSizes(std::span<const Hash> hashes) override {
    return own_.StoredSizes(hashes);
  }

  // Makes the host's own store hold these and all that they lead to, and returns how many bytes
  // that fetched. DataLoss only if every living host has said that it lacks some blob.
  absl::StatusOr<uint64_t> Pull(std::span<const Hash> roots, const Pulling& how);
  // Whether Get would need no peer.
  bool Contains(const Hash& hash);
  // Takes blobs that a peer sent unasked.
  void Accept(std::vector<FramedBlob> blobs);
  // Writes what has arrived to disk. Nothing else waits for that, so call it now and then.
  absl::Status Flush();

  // For a peer: one frame for each hash, which is empty unless this host has it.
  Store::Reading OwnFrames(std::span<const Hash> hashes);
  Store::Reading OwnBlobs(std::span<const Hash> hashes);

  // `peek` gives, for each hash, the blob that the engine has in RAM, or else an empty one. It is
  // called off the loop. Set it before any read.
  using Peek = std::function<std::vector<std::string>(std::span<const Hash>)>;
  void MendWith(Peek peek) { peek_ = std::move(peek); }

  PeerBlobs& sources() { return sources_; }
  Traffic& traffic() { return traffic_; }

 private:
  class Puller;
  using Arrival = std::shared_ptr<const FramedBlob>;
  using Read = Store::Reading (Store::*)(std::span<const Hash>);

  struct Lacking {
    std::vector<Hash> hashes;
    absl::Status doubt;             // Why one of them may be readable soon.
    std::set<std::string> unheard;  // Living hosts that were asked for them, and did not answer.
  };
  // What came of asking peers. The blobs themselves have been accepted.
  struct Asking {
    PeerBlobs::Fetched fetched;
    uint64_t plain_bytes = 0;  // What it would have taken with no bases.
  };
  // Fetches those that are not here, up to kMaxBlobsPerFetch, or waits for whoever is doing so.
  Asking AskPeers(std::span<const Hash> hashes, const std::string& from,
                  const PeerBlobs::Bases* bases = nullptr);
  // Fills in those of `parts` that are empty and have arrived or are stored. Returns the rest.
  Lacking Fill(std::span<const Hash> hashes, Read read, std::string FramedBlob::*part,
               std::vector<std::string>& parts);
  // The same for blobs, after a fetch. Only the peers' answers to this caller show that they lack
  // one. So it asks again for any that another caller was fetching, or that the disk has refused.
  Lacking FillFetched(std::span<const Hash> hashes, PeerBlobs::Fetched fetched,
                      std::vector<std::string>& blobs);
  // Writes again, from the engine's RAM, whatever this host's disk has damaged. It comes before the
  // engine hears that a page is lost, since the replay that follows needs the cluster's checkpoint.
  absl::Status MendFromRam();
  // The engine's last resort, for blobs that this host's disk has lost and no peer has sent: a
  // cluster that misses a page is dropped from RAM, where its own pages may have their last copy.
  // Fills in those that the environment cache has.
  void FillFromCache(std::span<const Hash> hashes, std::vector<std::string>& blobs,
                     Lacking& lacking);
  // The same for those that the engine has in RAM.
  void FillFromRam(std::span<const Hash> hashes, std::vector<std::string>& blobs, Lacking& lacking);
  // Fills in those that are among `more`, and takes them out of `lacking`.
  void FillAndAccept(std::span<const Hash> hashes, std::vector<FramedBlob> more,
                     std::vector<std::string>& blobs, Lacking& lacking);
  // Waits, for a moment at most, while the engine's own batches are enough to fill the link.
  void YieldToEngine();
  // Whether enough has arrived for a pack. If so, the caller must FlushClaimed.
  bool ClaimFlush();
  absl::Status FlushClaimed();
  uint64_t arrived_bytes() const;

  Store& own_;
  Traffic traffic_;
  PeerBlobs sources_;

  std::atomic<bool> is_failing_to_write_ = false;

  Peek peek_;
  Mutex mending_;
  uint64_t mended_damage_ ABSL_GUARDED_BY(mending_) = 0;  // As in Store::Usage::damaged_blobs.

  Mutex flushing_;
  absl::Status last_write_ ABSL_GUARDED_BY(flushing_);  // Of blobs that had arrived.
  std::atomic<bool> flush_claimed_ = false;
  mutable Mutex mutex_;
  std::condition_variable landed_;
  absl::flat_hash_set<Hash> in_flight_ ABSL_GUARDED_BY(mutex_);
  int engine_batches_ ABSL_GUARDED_BY(mutex_) = 0;  // That are on their way from other hosts.
  // A blob leaves this only once the store has it.
  absl::flat_hash_map<Hash, Arrival> arrived_ ABSL_GUARDED_BY(mutex_);
  uint64_t arrived_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace coppice
