#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "host/blobs/location_hints.h"
#include "host/blobs/traffic.h"
#include "host/rpc/peers.h"
#include "store/frame.h"

namespace coppice {

// Finds blobs on other hosts. A hash says nothing about where its blob is, so it asks the host
// whose branch named it, those that were suggested or useful lately, and then everyone.
// Thread-safe, and Fetch blocks.
class PeerBlobs {
 public:
  PeerBlobs(Peers& peers, Traffic& traffic) : peers_(peers), traffic_(traffic) {}

  // Says that a host has something that is about to be needed.
  void Suggest(const std::string& host);
  std::vector<std::string> suggested() const;

  // Says that a host sent these, and so is likely to have all that they name.
  void NoteSender(std::span<const FramedBlob> blobs, const std::string& host);

  // For some of the blobs that are wanted, a similar one that this host has read.
  struct Base {
    Hash hash = kHoleHash;
    std::string blob;
  };
  using Bases = absl::flat_hash_map<Hash, Base>;
  static const Base& BaseOf(const Hash& hash, const Bases& bases);  // Empty if it has none.

  struct Fetched {
    std::vector<FramedBlob> blobs;
    uint64_t bytes = 0;  // As they were sent.
    std::vector<Hash> lacking;
    // The living hosts that may have some of those all the same.
    std::set<std::string> failing;  // Their disks fail to read.
    std::set<std::string> unheard;
  };
  // Those that anyone has, verified. It asks `first` first, if that is not empty. Bases save more
  // than half of the bytes, and cost both hosts CPU time, so give null if a machine is waiting.
  // A fetch that is given some, even an empty map, is bulk: it gives way to forks and to guests.
  Fetched Fetch(std::vector<Hash> hashes, const std::string& first, const Bases* bases = nullptr);

 private:
  // Moves what the host has from `wanted` to `found`. False if it did not answer.
  bool Ask(const std::string& host, WallClock::duration limit, const Bases* bases,
           std::vector<Hash>& wanted, Fetched& found);
  // These take the sound blobs of a reply. TakeDelta returns whether all in it were sound.
  void TakeFrames(peer::Frames& reply, std::vector<Hash>& wanted, Fetched& found);
  bool TakeDelta(const peer::Delta& delta, const Bases& bases, std::vector<Hash>& wanted,
                 Fetched& found);
  std::vector<std::string> Candidates(const std::string& first) const;
  bool WouldBeSilent(const std::string& host, WallClock::duration limit) const;

  Peers& peers_;
  Traffic& traffic_;
  LocationHints location_hints_;

  mutable Mutex mutex_;
  std::deque<std::string> suggested_ ABSL_GUARDED_BY(mutex_);  // The latest first.
};

}  // namespace coppice
