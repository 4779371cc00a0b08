#pragma once

#include <cstdint>

namespace coppice {

using AccountId = uint32_t;
inline constexpr AccountId kNoAccount = 0;

// Which account pays for one node of a tree, and for what. It is changed as a whole, atomically.
struct Charge {
  enum Kind : uint64_t {
    kNone = 0,
    kWritten = 1,  // In RAM, with bytes that the account's cluster wrote.
    kFetched = 2,  // In RAM, as a copy of something that was in the store already.
    kSpilled = 3,  // Written, and since evicted.
  };

  bool is_resident() const { return kind == kWritten || kind == kFetched; }

  static constexpr int kAccountBits = 22;

  uint64_t account : kAccountBits = kNoAccount;
  Kind kind : 2 = kNone;
  uint64_t shared : 1 = 0;  // Another account's cluster has used it too.
  // Another cluster wrote the same bytes, and has this node in place of its own. It never counts as
  // shared, or siblings that write alike could fill the pool with pages that count against no one.
  uint64_t merged : 1 = 0;
  // Of a page in RAM: the size of its compressed copy, and whether that copy is all that is there.
  uint64_t compressed_units : 7 = 0;
  uint64_t frame_dropped : 1 = 0;
  // One for a page. An evicted branch has no nodes below it, so it carries their count.
  uint64_t spilled_pages : 30 = 0;
};

}  // namespace coppice
