#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "host/fleet/peers.h"
#include "host/storage/traffic.h"
#include "host/storage/whereabouts.h"
#include "store/frame.h"

namespace coppice {

// Finds blobs on other hosts. A hash says nothing about where its blob is, so it asks the host
// whose branch named it, those that were suggested or useful lately, and then everyone.
// Thread-safe, and Fetch blocks.
class Sources {
 public:
  Sources(Peers& peers, Traffic& traffic) : peers_(peers), traffic_(traffic) {}

  // Says that a host has something that is about to be needed.
  void Suggest(const std::string& host);
  std::vector<std::string> suggested() const;

  // Says that a host sent these, and so is likely to have all that they name.
  void NoteSender(std::span<const FramedBlob> blobs, const std::string& host);

  // Those that anyone has, verified. It asks `first` first, if that is not empty.
  std::vector<FramedBlob> Fetch(std::vector<Hash> hashes, const std::string& first);

 private:
  // Moves what the host has from `wanted` to `found`. False if it did not answer.
  bool Ask(const std::string& host, WallClock::duration limit, std::vector<Hash>& wanted,
           std::vector<FramedBlob>& found);
  std::vector<std::string> Candidates(const std::string& first) const;

  // When each host last failed to answer in some time, and how long that was.
  struct Silence {
    WallClock::time_point at;
    WallClock::duration limit;
  };
  bool WouldBeSilent(const std::string& host, WallClock::duration limit) const;

  Peers& peers_;
  Traffic& traffic_;
  Whereabouts whereabouts_;

  mutable Mutex mutex_;
  std::deque<std::string> suggested_ ABSL_GUARDED_BY(mutex_);  // The latest first.
  std::map<std::string, Silence> silences_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
