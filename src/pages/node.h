#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "pages/charge.h"
#include "pages/compressed_pages.h"
#include "pages/page.h"

namespace coppice {

inline constexpr int kFanoutShift = 5;
inline constexpr uint64_t kFanout = uint64_t{1} << kFanoutShift;
inline constexpr int kLevels = 9;  // Pages, and the branches of the largest tree.

// How many pages lie under a node of this level.
constexpr uint64_t PagesUnder(int level) { return uint64_t{1} << (level * kFanoutShift); }
// Which child of a branch of this level leads to the page.
constexpr uint64_t SlotOf(PageIndex index, int level) {
  return (static_cast<uint64_t>(index) >> ((level - 1) * kFanoutShift)) % kFanout;
}

// A page (level 0) or a branch of a tree. It is apart from its body, which is a frame or Children,
// so that the body can leave RAM and come back without any tree being told. Null is a hole.
//
// Only a node's sole owner may change its bytes, and nobody may once it is indexed. An indexed page
// may also have a compressed copy, from which its body can be made again.
struct Node {
  enum Flag : uint8_t {
    kHashing = 1,          // Some thread has claimed the right to set `hash`.
    kHashed = 2,           // `hash` is set, here and in all nodes below.
    kIndexed = 4,          // It is the pool's one node with this hash, and so are all nodes below.
    kStored = 8,           // The blob store can get it, so its body may be dropped.
    kMarked = 16,          // All that was in RAM below it has been given kStored too.
    kIncompressible = 32,  // It is an indexed page, and compressing it has been tried in vain.
    kReadingAhead = 64,    // It is not in RAM, and a read-ahead has undertaken to fetch it.
  };

  // A guest can fill its disks with one page, so a count can reach any size. One that reaches
  // kSaturatedFrom stops counting, as Linux's refcount_t does, and its node lives as long as the
  // pool. It is put back to kSaturated at each change, which racing threads cannot move far enough
  // from.
  static constexpr uint32_t kSaturatedFrom = 1U << 31;
  static constexpr uint32_t kSaturated = 3U << 30;

  void AddReference() {
    if (references.fetch_add(1, std::memory_order_relaxed) >= kSaturatedFrom) [[unlikely]] {
      references.store(kSaturated, std::memory_order_relaxed);
    }
  }
  bool IsSaturated() const { return references.load(std::memory_order_relaxed) >= kSaturatedFrom; }

  bool Is(Flag flag) const { return (flags.load(std::memory_order_acquire) & flag) != 0; }
  bool IsResident() const { return body.load(std::memory_order_relaxed) != nullptr; }
  // Whether its bytes can be had without the store. A copy is made before the body goes, so the two
  // are read in the other order.
  bool IsInRam() const { return body.load() != nullptr || compressed.load() != nullptr; }
  uint64_t body_bytes() const { return level == 0 ? kPageBytes : kFanout * sizeof(Node*); }

  std::atomic<uint32_t> references{1};
  std::atomic<uint8_t> flags{0};
  uint8_t level = 0;
  std::atomic<uint16_t> used_at{0};  // The pool's tick when a tree last read or wrote through it.
  std::atomic<void*> body{nullptr};
  std::atomic<const CompressedPage*> compressed{nullptr};  // It is freed as a body is.
  std::atomic<Charge> charge{};
  Hash hash;
};

// Each holds a reference.
using Children = std::array<std::atomic<Node*>, kFanout>;

}  // namespace coppice
