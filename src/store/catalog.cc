#include "store/catalog.h"

namespace coppice {

void Catalog::Place(uint32_t pack, const PackEntry& placed, bool wanted) {
  Change(shards_[placed.hash.back()], [&](Map& entries) {
    Entry& entry = entries[placed.hash];
    entry.pack = pack;
    entry.offset_bytes = placed.offset_bytes;
    entry.size_bytes = placed.size_bytes;
    entry.is_leaf = placed.is_leaf;
    if (wanted) entry.wanted_at = now_;
  });
}

std::optional<Catalog::Entry> Catalog::Update(const Hash& hash,
                                              absl::FunctionRef<void(Entry&)> change) {
  Shard& shard = shards_[hash.back()];
  const Lock lock(shard.mutex);
  const auto found = shard.entries.find(hash);
  if (found == shard.entries.end()) return std::nullopt;
  change(found->second);
  return found->second;
}

bool Catalog::Forget(uint32_t pack, const PackEntry& forgotten) {
  bool there = false;
  Change(shards_[forgotten.hash.back()], [&](Map& entries) {
    const auto found = entries.find(forgotten.hash);
    there = found != entries.end() && found->second.IsAt(pack, forgotten);
    if (there) entries.erase(found);
  });
  return there;
}

// Nearly every look-up misses the CPU's caches, so several are kept under way.
std::vector<Catalog::Placed> Catalog::Mark(std::span<const Hash> hashes) {
  std::array<std::vector<Hash>, kShards> by_shard;
  for (const Hash& hash : hashes) by_shard[hash.back()].push_back(hash);
  std::vector<Placed> branches;
  for (size_t i = 0; i < kShards; ++i) {
    constexpr size_t kLookAhead = 8;
    const std::vector<Hash>& wanted = by_shard[i];
    const Lock lock(shards_[i].mutex);
    Map& entries = shards_[i].entries;
    for (size_t next = 0; next < wanted.size(); ++next) {
      if (next + kLookAhead < wanted.size()) entries.prefetch(wanted[next + kLookAhead]);
      const auto found = entries.find(wanted[next]);
      if (found == entries.end() || found->second.marked) continue;
      found->second.marked = true;
      if (!found->second.is_leaf) branches.emplace_back(*found);
    }
  }
  return branches;
}

void Catalog::Filter(absl::FunctionRef<bool(const Hash&, Entry&)> keep) {
  for (Shard& shard : shards_) {
    Change(shard, [&](Map& entries) {
      for (auto entry = entries.begin(); entry != entries.end();) {
        const auto current = entry++;
        if (!keep(current->first, current->second)) entries.erase(current);
      }
      if (entries.size() <= entries.capacity() / 4) entries.rehash(0);
    });
  }
}

void Catalog::Change(Shard& shard, absl::FunctionRef<void(Map&)> change) {
  const Lock lock(shard.mutex);
  const uint64_t size = shard.entries.size();
  const uint64_t capacity = shard.entries.capacity();
  change(shard.entries);
  size_ += shard.entries.size() - size;
  if (shard.entries.capacity() != capacity) capacity_ += shard.entries.capacity() - capacity;
}

Catalog::Hold Catalog::TakeHold() {
  const Lock lock(holds_mutex_);
  const uint32_t since = ++now_;
  holds_.insert(since);
  return {this, [since](Catalog* catalog) {
            const Lock lock(catalog->holds_mutex_);
            catalog->holds_.erase(since);
          }};
}

uint32_t Catalog::OldestHold() {
  const Lock lock(holds_mutex_);
  return holds_.empty() ? now_.load() : *holds_.begin();
}

}  // namespace coppice
