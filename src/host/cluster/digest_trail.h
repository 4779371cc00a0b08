#pragma once

#include <map>
#include <optional>
#include <utility>

#include "tree/tree.h"

namespace coppice {

// Digests of memory and disks along one cluster's history. The journal keeps only the latest. With
// these, a replay of an earlier moment need not run that far to be checked.
class DigestTrail {
 public:
  void Add(const tree::PagesDigest& digest) {
    if (digests_.size() == kMaxDigests) {
      bool drop = false;
      std::erase_if(digests_, [&](const auto&) { return drop = !drop; });
    }
    digests_.emplace(tree::KeyOfDigest(digest), digest);
  }

  // The earliest that is at `position` or after it.
  std::optional<tree::PagesDigest> FirstFrom(const tree::PositionKey& position) const {
    const auto first = digests_.lower_bound(position);
    return first == digests_.end() ? std::nullopt : std::optional(first->second);
  }

  // The latest that is at `position` or before it.
  std::optional<tree::PagesDigest> LastUpTo(const tree::PositionKey& position) const {
    const auto after = digests_.upper_bound(position);
    return after == digests_.begin() ? std::nullopt : std::optional(std::prev(after)->second);
  }

  // Notes where the cluster is, and returns whether that is news.
  bool NoteSeenAt(const tree::PositionKey& position) {
    return std::exchange(seen_at_, position) != position;
  }

 private:
  // Then every other one is dropped. It is even, so that the latest stays.
  static constexpr size_t kMaxDigests = 256;

  std::map<tree::PositionKey, tree::PagesDigest> digests_;
  std::optional<tree::PositionKey> seen_at_;
};

}  // namespace coppice
