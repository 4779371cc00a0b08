#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <bit>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "store/pack.h"

namespace coppice {

// Where each of a store's blobs is, and when it was last wanted. It is only in memory: the packs'
// tables are read again at each start. Thread-safe.
class Catalog {
 public:
  // What came of the last read of a blob.
  enum class Health : uint32_t { kSound, kUnreadable, kCorrupt };

  struct Entry {
    PackEntry InPack(const Hash& hash) const { return {hash, offset_bytes, size_bytes, is_leaf}; }
    bool IsAt(uint32_t in_pack, const PackEntry& entry) const {
      return pack == in_pack && offset_bytes == entry.offset_bytes;
    }
    bool is_sound() const { return health == Health::kSound; }

    uint32_t pack;
    uint32_t offset_bytes;
    uint32_t size_bytes : 27;
    uint32_t is_leaf : 1;
    uint32_t marked : 1;
    uint32_t pinned : 1;  // A branch that is damaged or missing may name it.
    Health health : 2;
    uint32_t wanted_at;  // A reading of now().
    uint32_t whole_at;   // The store's count of losses when all below it was last seen to be there.
  };

  // Adds a blob. Of two copies it keeps the sound one, or else the one in the newer pack.
  void Place(uint32_t pack, const PackEntry& placed, bool wanted, Health health = Health::kSound);
  // Returns the entry as `change` left it.
  std::optional<Entry> Update(const Hash& hash, absl::FunctionRef<void(Entry&)> change);
  std::optional<Entry> Find(const Hash& hash) {
    return Update(hash, [](Entry&) {});
  }
  std::optional<Entry> Want(const Hash& hash) {
    return Update(hash, [&](Entry& entry) { entry.wanted_at = now_; });
  }
  // Want for many, at a fraction of the cost.
  std::vector<std::optional<Entry>> WantEach(std::span<const Hash> hashes);
  // Returns the health that the blob had, or nothing if it is no longer at that place.
  std::optional<Health> SetHealth(uint32_t pack, const PackEntry& read, Health health);

  using Placed = std::pair<Hash, Entry>;
  struct Marked {
    std::vector<Placed> branches;  // Those that were not marked before.
    bool some_absent = false;
  };
  Marked Mark(std::span<const Hash> hashes);
  // Visits all, a few at a time, and keeps those for which `keep` is true.
  void Filter(absl::FunctionRef<bool(const Hash&, Entry&)> keep);

  // The clock ticks when a hold is taken. What was wanted since the oldest hold began must be kept.
  using Hold = std::shared_ptr<const void>;
  Hold TakeHold();
  uint32_t OldestHold();

  uint64_t size() const { return size_; }
  uint64_t memory_bytes() const { return capacity_ * (sizeof(Map::value_type) + 1); }

 private:
  struct FirstBytes {
    size_t operator()(const Hash& hash) const {
      size_t bits = 0;
      std::memcpy(&bits, hash.data(), sizeof bits);
      return absl::Hash<size_t>()(bits);
    }
  };
  // A call to the library's memcmp would keep the CPU from starting the next look-up meanwhile.
  struct SameWords {
    bool operator()(const Hash& left, const Hash& right) const {
      using Words = std::array<uint64_t, sizeof(Hash) / sizeof(uint64_t)>;
      const auto a = std::bit_cast<Words>(left), b = std::bit_cast<Words>(right);
      return ((a[0] ^ b[0]) | (a[1] ^ b[1]) | (a[2] ^ b[2]) | (a[3] ^ b[3])) == 0;
    }
  };
  using Map = absl::flat_hash_map<Hash, Entry, FirstBytes, SameWords>;
  // One table would stop every reader, and need half as much memory again, each time that it grew.
  struct Shard {
    Mutex mutex;
    Map entries;
  };
  void Change(Shard& shard, absl::FunctionRef<void(Map&)> change);
  // Visits each hash by its index, with its entry or else null, in no particular order.
  void VisitEach(std::span<const Hash> hashes, absl::FunctionRef<void(size_t, Entry*)> visit);

  static constexpr size_t kShards = 256;
  std::array<Shard, kShards> shards_;
  std::atomic<uint64_t> size_{0};
  std::atomic<uint64_t> capacity_{0};

  std::atomic<uint32_t> now_{1};
  Mutex holds_mutex_;
  std::set<uint32_t> holds_ ABSL_GUARDED_BY(holds_mutex_);
};

}  // namespace coppice
