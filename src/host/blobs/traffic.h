#pragma once

#include <atomic>
#include <cstdint>

namespace coppice {

// What has passed between this host's store and its peers', since it started. Bytes are as sent:
// compressed, and without what TLS and gRPC add.
struct Traffic {
  std::atomic<uint64_t> sent_bytes{0};
  std::atomic<uint64_t> fetched_bytes{0};
  // The part of those that this host's own clusters needed, as opposed to copies that it keeps.
  std::atomic<uint64_t> inherited_bytes{0};
  std::atomic<uint64_t> demand_bytes{0};  // The part of those that the engine asked for.
  std::atomic<uint64_t> fetched_blobs{0};
  std::atomic<uint64_t> delta_blobs{0};     // Those of them that came compressed against a base.
  std::atomic<uint64_t> patched_nodes{0};   // Pages and branches that came in patches instead.
  std::atomic<uint64_t> rejected_blobs{0};  // They did not have the hash that was asked for.
  std::atomic<uint64_t> waits{0};           // Reads that had to wait for a peer.
};

}  // namespace coppice
