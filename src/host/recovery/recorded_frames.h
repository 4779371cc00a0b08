#pragma once

#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "host/cluster/loaded_cluster.h"
#include "host/recovery/frame_chunks.h"
#include "host/rpc/peers.h"
#include "tree/tree_view.h"

namespace coppice {

// Keeps the frames that each cluster's members send in the memory of one other host, so that a
// replay on any host can run the members in parallel. That holder is chosen by rendezvous hashing,
// so nothing records it.
//
// Frames are only a hint. They are sent once, and dropped when room is short. A replay checks them,
// and runs in lockstep wherever they are missing or wrong.
class RecordedFrames {
 public:
  RecordedFrames(const tree::TreeView& journal, Peers& peers, uint64_t limit_bytes)
      : journal_(journal), peers_(peers), limit_bytes_(limit_bytes) {}

  // Takes what the engine has recorded of these clusters, and starts sending it.
  absl::Status Send(EngineLink& engine, std::span<const LoadedClusterPtr> clusters);
  // What the likely holders have of a stretch of the cluster's own history. It suspends the fiber.
  FrameChunks Fetch(const tree::Life& life, uint64_t from_ns, uint64_t to_ns);

  // The holder's side.
  void Hold(const peer::FrameBatch& batch);
  peer::FrameBatch Read(const peer::ReadFramesRequest& request) const;
  // Drops the frames of clusters that have gone, and those before a checkpoint or a standby.
  void Sweep();

  uint64_t sent_bytes() const { return sent_bytes_; }
  uint64_t held_bytes() const { return held_bytes_; }

 private:
  // The first few living hosts in the cluster's order, but for suspects.
  std::vector<std::string> LikelyHolders(const tree::Tree& tree, const tree::Node& node) const;

  const tree::TreeView& journal_;
  Peers& peers_;
  const uint64_t limit_bytes_;

  std::unordered_map<tree::ClusterId, FrameChunks> held_;
  uint64_t held_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t unconfirmed_bytes_ = 0;
};

}  // namespace coppice
