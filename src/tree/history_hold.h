#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "tree/etcd.h"

namespace coppice::tree {

// etcd's history is compacted every few seconds, and a large tree takes longer than that to read at
// one revision. So a long read records its revision, on a lease, and compaction stops there.
// A read that ends within a moment writes nothing.
class HistoryHold {
 public:
  explicit HistoryHold(Etcd& etcd) : etcd_(etcd) {}

  // Call it before each part of the read. The hold lasts some seconds past the last call, so a
  // watch can begin from that revision. If it cannot be recorded, the read may still succeed.
  void Keep(int64_t revision);

 private:
  static constexpr std::chrono::milliseconds kFirstAfter{200};

  Etcd& etcd_;
  std::chrono::steady_clock::time_point due_ = std::chrono::steady_clock::now() + kFirstAfter;
};

// The earliest revision that any read holds.
absl::StatusOr<std::optional<int64_t>> FindHeldRevision(Etcd& etcd);

}  // namespace coppice::tree
