#include "host/transfer/frame_cache.h"

#include <utility>

#include "base/units.h"

namespace coppice {
namespace {

constexpr uint64_t kMaxBytes = 24_MiB;  // Then it starts afresh.
constexpr uint64_t kEntryBytes = 192;   // Beside the frame.

}  // namespace

// It makes its own before it waits for others', so no two callers wait for each other.
std::vector<std::string> FrameCache::Get(std::span<const Hash> hashes, Make make) {
  std::vector<std::shared_future<std::string>> coming;
  std::vector<Hash> ours;
  std::vector<std::promise<std::string>> promised;
  {
    const Lock lock(mutex_);
    for (const Hash& hash : hashes) {
      const auto [entry, is_new] = frames_.try_emplace(hash);
      if (is_new) {
        entry->second = promised.emplace_back().get_future();
        ours.push_back(hash);
      }
      coming.push_back(entry->second);
    }
  }
  if (!ours.empty()) {
    std::vector<std::string> made = make(ours);
    made.resize(ours.size());
    decltype(frames_) outgrown;
    const Lock lock(mutex_);
    for (size_t i = 0; i < ours.size(); ++i) {
      if (made[i].empty()) frames_.erase(ours[i]);
      made[i].shrink_to_fit();
      bytes_ += made[i].size() + kEntryBytes;
      promised[i].set_value(std::move(made[i]));
    }
    if (bytes_ > kMaxBytes) {
      outgrown.swap(frames_);
      bytes_ = 0;
    }
  }
  std::vector<std::string> frames;
  frames.reserve(coming.size());
  for (const std::shared_future<std::string>& frame : coming) frames.push_back(frame.get());
  return frames;
}

void FrameCache::Clear() {
  decltype(frames_) old;
  const Lock lock(mutex_);
  old.swap(frames_);
  bytes_ = 0;
}

}  // namespace coppice
