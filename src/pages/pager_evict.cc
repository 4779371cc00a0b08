// Eviction: least recently used first, without keeping a list. Nodes lie in the index by hash, so
// a few shards are a fair sample, which says how old is old enough.

#include <algorithm>

#include "base/fault_point.h"
#include "pages/pager.h"

namespace coppice {
namespace {

constexpr size_t kSampleSize = 1024;
// An eviction aims to look at no more nodes than this, however large the index is. A sample of this
// many that has nothing to evict is taken to mean that there is nothing worth looking for.
constexpr size_t kVisitsPerEviction = 256 * 1024;
constexpr uint16_t kNothingToEvict = UINT16_MAX;

// A branch must not take with it more than was asked for. Nor may it go while a child of its own
// account has another reference: a count of spilled pages passes from child to branch only once,
// and would be lost with whichever of the child's holders is freed first.
bool KeepsBranchInRam(const Node& child, const Node& branch) {
  if (child.references == 1) return child.IsInRam();
  const Charge charge = child.charge.load();
  return charge.kind != Charge::kNone && charge.account == branch.charge.load().account;
}

bool IsEvictable(const Node& node) {
  const void* body = node.body.load();
  // A copy that is the base of others would stay in RAM anyway.
  if (const CompressedPage* copy = node.compressed.load()) {
    return body != nullptr || (node.Is(Node::kStored) && copy->references() == 1);
  }
  if (body == nullptr || !node.Is(Node::kStored)) return false;
  return node.level == 0 ||
         std::ranges::none_of(*static_cast<const Children*>(body), [&](const Node* child) {
           return child != nullptr && KeepsBranchInRam(*child, node);
         });
}

uint64_t EvictableBytes(const Node& node) {
  const CompressedPage* copy = node.compressed.load();
  return copy != nullptr && !node.IsResident() ? copy->footprint_bytes() : node.body_bytes();
}

}  // namespace

uint16_t Pager::AgeOf(const Node& node) const {
  // In this order, or a use that came in between would seem to be from the future.
  const uint16_t used_at = node.used_at.load();
  return pool_.tick_.load() - used_at;
}

bool Pager::MayEvict(const Node& node, uint16_t least_age, const MayTake& may_take) const {
  const uint16_t age = AgeOf(node);
  return age >= least_age && IsEvictable(node) &&
         (!may_take || may_take(pool_.ledger().SoleUserOf(node), age));
}

// Aims to find enough in half a turn of the index, or in kVisitsPerEviction nodes if that is less.
uint16_t Pager::EstimateCutoffAge(uint64_t bytes, uint16_t spared_ticks, const MayTake& may_take) {
  std::vector<std::pair<uint16_t, uint64_t>> sample;
  size_t shards = 0, visits = 0;
  for (; shards < NodeIndex::kShards && sample.size() < kSampleSize && visits < kVisitsPerEviction;
       ++shards) {
    const Pool::Access access(pool_);
    pool_.index_.VisitShard((next_shard_ + shards) % NodeIndex::kShards, [&](Node& node) {
      ++visits;
      if (!MayEvict(node, spared_ticks, may_take)) return;
      sample.emplace_back(AgeOf(node), EvictableBytes(node));
    });
  }
  if (sample.empty()) {
    next_shard_ += shards;  // So that the next sample is another.
    return kNothingToEvict;
  }
  const size_t shards_to_visit =
      std::clamp<size_t>(kVisitsPerEviction * shards / visits, 1, NodeIndex::kShards / 2);
  std::ranges::sort(sample, std::greater());
  uint64_t older_bytes = 0;
  for (const auto& [age, body_bytes] : sample) {
    older_bytes += body_bytes * shards_to_visit / shards;
    if (older_bytes >= bytes) return age;
  }
  return spared_ticks;
}

uint64_t Pager::Evict(uint64_t bytes, uint16_t spared_ticks, const MayTake& may_take) {
  // The planted bug takes the pages that are in use too, and fences them, so that it never hides.
  const bool early_free = BugPlanted("early_free");
  const uint16_t cutoff_age = early_free ? 0 : EstimateCutoffAge(bytes, spared_ticks, may_take);
  if (cutoff_age == kNothingToEvict) return 0;

  std::vector<std::pair<int, void*>> evicted;
  std::vector<const CompressedPage*> evicted_copies;
  uint64_t freed_bytes = 0;
  for (size_t step = 0; step < NodeIndex::kShards && freed_bytes < bytes; ++step) {
    const Pool::Access access(pool_);
    pool_.index_.VisitShard(next_shard_++ % NodeIndex::kShards, [&](Node& node) {
      if (!MayEvict(node, cutoff_age, may_take)) return;
      void* body = node.body.exchange(nullptr);
      if (body != nullptr) {
        evicted.emplace_back(node.level, body);
        freed_bytes += node.body_bytes();
        if (node.compressed.load() != nullptr) return pool_.ledger().NoteFrameDropped(node);
      } else {
        // It may have been chosen for its frame, which a compression has taken since.
        if (!node.Is(Node::kStored)) return;
        const CompressedPage* copy = node.compressed.exchange(nullptr);
        if (copy == nullptr) return;
        evicted_copies.push_back(copy);
        freed_bytes += copy->footprint_bytes();
      }
      pool_.ledger().NoteEvicted(node, body);
      if (node.level == 0) ++counts_.evicted_pages;
    });
  }

  FaultPoint("spill.evict");
  if (early_free) {
    for (auto& [level, body] : evicted) {
      if (level == 0) pool_.frames_.Fence(std::exchange(body, nullptr));
    }
  }
  // Once a branch is out, any page under it may be freed without notice.
  pool_.epochs_.Advance([&](uint64_t epoch) { pool_.retired_frames_->NoteAll(epoch); });
  for (const auto& [level, body] : evicted) pool_.FreeBody(level, body);
  for (const CompressedPage* copy : evicted_copies) pool_.compressed_.Release(copy);
  return freed_bytes;
}

}  // namespace coppice
