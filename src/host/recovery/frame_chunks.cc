#include "host/recovery/frame_chunks.h"

#include <algorithm>

#include "base/units.h"

namespace coppice {
namespace {

constexpr uint64_t kMaxReachBytes = 4_MiB;

uint64_t HeldBytes(const peer::FrameChunk& chunk) { return sizeof(chunk) + chunk.log().size(); }

}  // namespace

void FrameChunks::Add(peer::FrameChunk chunk) {
  if (chunk.to_ns() <= chunk.from_ns()) return;
  if (!chunks_.empty() && chunks_.back().epoch() > chunk.epoch()) return;
  for (; !chunks_.empty() && chunks_.back().from_ns() >= chunk.from_ns(); chunks_.pop_back()) {
    bytes_ -= HeldBytes(chunks_.back());
  }
  if (!chunks_.empty() && chunks_.back().to_ns() > chunk.from_ns()) {
    chunks_.back().set_to_ns(chunk.from_ns());
  }
  bytes_ += HeldBytes(chunks_.emplace_back(std::move(chunk)));
}

void FrameChunks::DropUpTo(uint64_t instant_ns) {
  const auto kept = std::ranges::upper_bound(chunks_, instant_ns, {}, &peer::FrameChunk::to_ns);
  for (auto chunk = chunks_.begin(); chunk != kept; ++chunk) bytes_ -= HeldBytes(*chunk);
  chunks_.erase(chunks_.begin(), kept);
}

std::vector<const peer::FrameChunk*> FrameChunks::Between(uint64_t from_ns, uint64_t to_ns) const {
  std::vector<const peer::FrameChunk*> found;
  for (auto chunk = std::ranges::upper_bound(chunks_, from_ns, {}, &peer::FrameChunk::to_ns);
       chunk != chunks_.end() && chunk->from_ns() < to_ns; ++chunk) {
    found.push_back(&*chunk);
  }
  return found;
}

uint64_t FrameChunks::ReachFrom(uint64_t from_ns, uint64_t cpu_ns) const {
  uint64_t cost_ns = 0;
  uint64_t bytes = 0;
  for (const peer::FrameChunk* chunk : Between(from_ns, UINT64_MAX)) {
    if (chunk->from_ns() > from_ns || cost_ns >= cpu_ns || bytes >= kMaxReachBytes) break;
    from_ns = chunk->to_ns();
    cost_ns += chunk->cpu_ns();
    bytes += chunk->log().size();
  }
  return from_ns;
}

}  // namespace coppice
