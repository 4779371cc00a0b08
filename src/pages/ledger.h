#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <deque>
#include <utility>

#include "base/mutex.h"
#include "pages/node.h"
#include "pages/stripe.h"

namespace coppice {

// Charges each node of a pool to one account, as Linux charges a page to a memory cgroup: to
// whoever allocated or fetched it, until it is freed. A node whose account has been closed passes
// to the next that uses it. An account's totals are always the sum of its nodes' charges.
// Thread-safe.
class Ledger {
 public:
  class Account;

  Ledger();

  // The pool calls these. Each acts for the account that is current on the calling thread, if any.
  void NoteAllocated(Node& node);
  void NoteWritten(Node& node) {
    if (IsForeign(node)) NoteAllocated(node);
  }
  void NoteUsed(Node& node) {
    if (IsForeign(node)) ShareOrAdopt(node);
  }
  // An equal node is about to be replaced by this one.
  void NoteMerged(Node& kept);
  // `body` is about to be installed, or has just been taken out and is not yet freed.
  void NoteFetched(Node& node, const void* body);
  void NoteEvicted(Node& node, const void* body);
  // A page has gained a compressed copy, or has lost its frame and is left with that copy.
  void NoteCompressed(Node& page, uint32_t footprint_bytes);
  void NoteFrameDropped(Node& page);
  void NoteFreed(Node& node) { Post(node, node.charge.load(std::memory_order_relaxed), -1); }
  // The node has been written to a store, where it takes `bytes`. Its own account pays.
  void NoteStored(const Node& node, uint64_t bytes);

  // The one account whose cluster has used the node, or kNoAccount. So is a page that a pruned
  // cluster only fetched, since it is as likely as any other to be one of the environment's.
  AccountId SoleUserOf(const Node& node) const;

 private:
  struct alignas(kCacheLineBytes) Totals {
    std::atomic<int64_t> private_bytes = 0;
    std::atomic<int64_t> shared_bytes = 0;
    std::atomic<int64_t> spilled_bytes = 0;
    std::atomic<int64_t> compressed_bytes = 0;
    std::atomic<uint64_t> stored_pages = 0;
    std::atomic<uint64_t> stored_bytes = 0;
  };
  static constexpr size_t kAccountsPerBlock = 1024;
  struct Block {
    std::array<Totals, kAccountsPerBlock> totals;
    // Apart from the totals, because other clusters' threads read these often.
    std::array<std::atomic<bool>, kAccountsPerBlock> open = {};
  };

  static bool IsForeign(const Node& node) {
    return node.charge.load(std::memory_order_relaxed).account != current_ &&
           current_ != kNoAccount;
  }
  void ShareOrAdopt(Node& node);
  void Distribute(Charge spilled, const Children& children);
  // False if the node's charge was no longer `from`. The other thread's change then stands.
  bool Change(Node& node, Charge from, Charge to);
  // Applies `edit` to the charge of a node, if that is charged as being in RAM.
  void EditResident(Node& node, absl::FunctionRef<void(Charge&)> edit);
  void Post(const Node& node, Charge charge, int sign);

  AccountId Open();
  void Close(AccountId id);
  Totals& TotalsOf(AccountId id) const;
  std::atomic<bool>& IsOpen(AccountId id) const;

  static inline constinit thread_local AccountId current_ = kNoAccount;

  // For reading without the lock.
  std::array<std::atomic<Block*>, (1 << Charge::kAccountBits) / kAccountsPerBlock> blocks_ = {};
  Mutex mutex_;
  std::deque<Block> owned_blocks_ ABSL_GUARDED_BY(mutex_);
  AccountId last_id_ ABSL_GUARDED_BY(mutex_) = kNoAccount;
  std::deque<AccountId> closed_ ABSL_GUARDED_BY(mutex_);  // Reused once nothing is charged to them.
};

// One cluster's pages. Thread-safe.
class Ledger::Account {
 public:
  struct Balance {
    uint64_t private_bytes = 0;  // In RAM, and used by no other cluster.
    uint64_t shared_bytes = 0;   // In RAM.
    uint64_t spilled_bytes = 0;
    uint64_t compressed_bytes = 0;  // The part of those in RAM that compressed copies take.
  };

  // What has been written to a store since the account was opened.
  struct Stored {
    uint64_t pages = 0;
    uint64_t bytes = 0;
  };

  // While one exists, the account is current on the calling thread.
  class Scope {
   public:
    explicit Scope(const Account& account) : outer_(std::exchange(current_, account.id_)) {}
    ~Scope() { current_ = outer_; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    const AccountId outer_;
  };

  explicit Account(Ledger& ledger) : ledger_(ledger), id_(ledger.Open()) {}
  ~Account() { ledger_.Close(id_); }
  Account(const Account&) = delete;
  Account& operator=(const Account&) = delete;

  AccountId id() const { return id_; }
  Balance balance() const;
  Stored stored() const;

 private:
  Ledger& ledger_;
  const AccountId id_;
};

}  // namespace coppice
