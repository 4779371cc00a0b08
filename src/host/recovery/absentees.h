#pragma once

#include <absl/container/btree_set.h>

#include <compare>
#include <optional>
#include <unordered_map>

#include "tree/tree.h"

namespace coppice {

// A host's clusters that should be in its engine and are not, in the order of their recovery.
class Absentees {
 public:
  // Those that should be running come first, and then the oldest.
  struct Turn {
    auto operator<=>(const Turn&) const = default;

    bool can_wait = false;
    int64_t created_unix_ms = INT64_MIN;
    tree::ClusterId id;
  };
  static Turn TurnOf(const tree::Node& node) {
    return {node.settings().paused() || node.settings().stepped(), node.created_unix_ms(),
            node.id()};
  }

  // `owed_bytes` is the room that it will need in the engine.
  void Add(const tree::Node& node, uint64_t owed_bytes) {
    Remove(node.id());
    turns_.insert((entries_[node.id()] = {TurnOf(node), owed_bytes}).turn);
    owed_bytes_ += owed_bytes;
  }
  void Remove(const tree::ClusterId& id) {
    const auto removed = entries_.extract(id);
    if (removed.empty()) return;
    turns_.erase(removed.mapped().turn);
    owed_bytes_ -= removed.mapped().owed_bytes;
  }

  const absl::btree_set<Turn>& turns() const { return turns_; }
  uint64_t owed_bytes() const { return owed_bytes_; }
  uint64_t OwedBytesOf(const tree::ClusterId& id) const {
    const auto found = entries_.find(id);
    return found != entries_.end() ? found->second.owed_bytes : 0;
  }

 private:
  struct Entry {
    Turn turn;
    uint64_t owed_bytes = 0;
  };

  std::unordered_map<tree::ClusterId, Entry> entries_;
  absl::btree_set<Turn> turns_;
  uint64_t owed_bytes_ = 0;
};

}  // namespace coppice
