#pragma once

#include <algorithm>
#include <atomic>
#include <span>
#include <vector>

#include "pages/ledger.h"

namespace coppice {

// What one cluster has allocated and still holds, at one moment. See engine::MemoryUse.
struct MemoryUse {
  uint64_t private_page_bytes = 0;
  uint64_t shared_page_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t queue_bytes = 0;
  uint64_t daemon_bytes = 0;
  uint64_t compressed_bytes = 0;  // A part of the private and shared pages' bytes.

  // The RAM that serves this cluster alone. Stalling and eviction go by this and by the footprint.
  uint64_t private_bytes() const { return private_page_bytes + queue_bytes + daemon_bytes; }
  uint64_t footprint_bytes() const { return private_bytes() + spilled_bytes; }
  uint64_t resident_bytes() const { return private_bytes() + shared_page_bytes; }
};

// All the memory that is charged to one cluster, in the engine and in the daemon. Thread-safe.
class MemoryAccount {
 public:
  MemoryAccount(Ledger& ledger, std::span<const AccountId> ancestors)
      : pages_(ledger), lineage_{pages_.id()} {
    ancestors = ancestors.first(std::min(ancestors.size(), kMaxAncestors));
    lineage_.insert(lineage_.end(), ancestors.begin(), ancestors.end());
  }

  const Ledger::Account& pages() const { return pages_; }
  // The accounts whose pages the cluster may need: its own, and then its nearest ancestors'.
  const std::vector<AccountId>& lineage() const { return lineage_; }
  void set_queue_bytes(uint64_t bytes) { queue_bytes_.store(bytes, std::memory_order_relaxed); }
  void set_daemon_bytes(uint64_t bytes) { daemon_bytes_.store(bytes, std::memory_order_relaxed); }

  MemoryUse use() const {
    const Ledger::Account::Balance pages = pages_.balance();
    const uint64_t catalog_bytes = pages.spilled_bytes / kPageBytes * kCatalogBytesPerPage;
    return {pages.private_bytes,
            pages.shared_bytes,
            pages.spilled_bytes,
            queue_bytes_.load(std::memory_order_relaxed),
            daemon_bytes_.load(std::memory_order_relaxed) + catalog_bytes,
            pages.compressed_bytes};
  }

 private:
  static constexpr size_t kMaxAncestors = 16;
  // The daemon remembers where each spilled page is: 53 bytes, in a table about two thirds full.
  static constexpr uint64_t kCatalogBytesPerPage = 80;

  Ledger::Account pages_;
  std::vector<AccountId> lineage_;
  std::atomic<uint64_t> queue_bytes_ = 0;
  std::atomic<uint64_t> daemon_bytes_ = 0;
};

}  // namespace coppice
