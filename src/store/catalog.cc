#include "store/catalog.h"

namespace coppice {

void Catalog::Place(uint32_t pack, const PackEntry& placed, bool wanted, Health health) {
  Change(shards_[placed.hash.back()], [&](Map& entries) {
    const auto [found, is_new] = entries.try_emplace(placed.hash);
    Entry& entry = found->second;
    if (wanted) entry.wanted_at = now_;
    const std::pair rank(health == Health::kSound, pack);
    if (!is_new && rank < std::pair(entry.is_sound(), entry.pack)) return;
    entry.pack = pack;
    entry.offset_bytes = placed.offset_bytes;
    entry.size_bytes = placed.size_bytes;
    entry.is_leaf = placed.is_leaf;
    entry.health = health;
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

std::optional<Catalog::Health> Catalog::SetHealth(uint32_t pack, const PackEntry& read,
                                                  Health health) {
  std::optional<Health> before;
  Update(read.hash, [&](Entry& entry) {
    if (!entry.IsAt(pack, read)) return;
    before = Health{entry.health};
    entry.health = health;
  });
  return before;
}

// Nearly every look-up misses the CPU's caches, so several are kept under way.
void Catalog::VisitEach(std::span<const Hash> hashes,
                        absl::FunctionRef<void(size_t, Entry*)> visit) {
  std::array<std::vector<uint32_t>, kShards> by_shard;
  for (size_t i = 0; i < hashes.size(); ++i) by_shard[hashes[i].back()].push_back(i);
  std::vector<Entry*> found;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::vector<uint32_t>& places = by_shard[shard];
    if (places.empty()) continue;
    const Lock lock(shards_[shard].mutex);
    Map& entries = shards_[shard].entries;
    for (const uint32_t i : places) entries.prefetch(hashes[i]);
    found.clear();
    for (const uint32_t i : places) {
      const auto entry = entries.find(hashes[i]);
      found.push_back(entry == entries.end() ? nullptr : &entry->second);
    }
    for (size_t next = 0; next < places.size(); ++next) visit(places[next], found[next]);
  }
}

std::vector<std::optional<Catalog::Entry>> Catalog::WantEach(std::span<const Hash> hashes) {
  std::vector<std::optional<Entry>> entries(hashes.size());
  VisitEach(hashes, [&](size_t i, Entry* entry) {
    if (entry == nullptr) return;
    entry->wanted_at = now_;
    entries[i] = *entry;
  });
  return entries;
}

Catalog::Marked Catalog::Mark(std::span<const Hash> hashes) {
  Marked marked;
  VisitEach(hashes, [&](size_t i, Entry* entry) {
    marked.some_absent |= entry == nullptr;
    if (entry == nullptr || entry->marked) return;
    entry->marked = true;
    if (!entry->is_leaf) marked.branches.emplace_back(hashes[i], *entry);
  });
  return marked;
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
