#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "cluster/cut.h"
#include "engine/memory_account.h"

namespace coppice {

// Of all its machines.
uint64_t MemoryBytes(const Cut& cut);

// Decides which clusters may start, and which may allocate more pages. It only keeps the accounts:
// a Meter measures the memory, and a Reclaimer makes room. Thread-safe.
//
// The more a cluster holds, by its MemoryAccount, the sooner it stalls as memory fills:
// - One that holds less than it has reserved may go on while any room is left.
// - The others stall when what is left is promised, or is the last margin.
// - A heavy one, which holds more than an equal share and is among the largest, must leave as much
//   free as it is over that share. So the others have room to grow even if nothing can be spilled.
// - A heavy one that has spilled also stalls before the heavy ones together have filled the disk.
// - If memory is going very fast, the larger of those that no one waits for are slowed.
class Budget {
 public:
  // What the two processes hold.
  struct Usage {
    uint64_t pool_bytes = 0;
    uint64_t other_bytes = 0;  // Caches, queues, translated code and the daemon.
    uint64_t spare_bytes = 0;  // Kept by the pool for reuse.
  };

  // What a cluster needs reserved.
  struct Need {
    static Need Of(const Cut& cut);
    static Need Of(size_t machines, uint64_t memory_bytes);
    uint64_t paused_bytes = 0;
    uint64_t running_bytes = 0;
  };

  // What a cluster wants pages for.
  enum class Purpose {
    kUnattended,  // No one is waiting for it.
    kCommand,
    kReplay,   // It counts as running, but has reserved nothing that a client could be refused.
    kRequest,  // To finish a step that holds one up. It counts as within its reservation.
  };

  class Reservation;
  using Reservations = std::vector<std::unique_ptr<Reservation>>;

  explicit Budget(uint64_t limit_bytes);

  // Both are for all of them or none.
  absl::StatusOr<Reservations> Reserve(int count, Need need, bool running, bool unchecked = false);
  absl::Status ReserveToRun(std::span<Reservation* const> reservations, bool unchecked = false);

  // For the Meter and the Reclaimer. `stuck` is why no more room can be made, if that is so.
  void NoteUsage(Usage usage);
  void NoteStuck(absl::Status stuck);
  // How much more the store may write.
  void NoteDiskRoom(uint64_t bytes) { disk_room_bytes_ = bytes; }
  // The most private bytes that any cluster holds, of those that want to run.
  void NoteLargest(uint64_t private_bytes);
  bool IsHeavy(const MemoryUse& use) const;
  // What the heavy ones among them hold in all.
  void NoteHeavy(uint64_t private_bytes, uint64_t spilled_bytes);
  // Waits until enough has been allocated to be worth measuring again, or until the deadline.
  void AwaitSpending(std::chrono::steady_clock::time_point deadline);
  // How much should be freed for no one to be near stalling. Less than zero if there is room.
  int64_t excess_bytes() const;
  // The same for the clusters that are not heavy. They stall when it reaches margin_bytes().
  int64_t excess_for_light_bytes() const { return margin_bytes_ - unpromised_bytes(); }
  int64_t margin_bytes() const { return margin_bytes_; }
  // Whether even the clusters within their reservation are near stalling.
  bool running_out() const;

  // How much may go on pages that no allowance covers, and stall no one.
  uint64_t RoomForGuesses() const;

  uint64_t limit_bytes() const { return limit_bytes_; }
  // How much free memory the pool may keep for reuse.
  uint64_t RoomForSpares(const Usage& usage) const;
  // How much of that is kept faulted in, for steps that requests wait for.
  uint64_t least_spare_bytes() const { return least_spare_bytes_.load(std::memory_order_relaxed); }
  Usage usage() const;
  uint64_t reserved_bytes() const;
  uint64_t reservable_bytes() const;
  // The most that could be reserved once every cluster, with its queues and caches, had gone.
  uint64_t reservable_bytes_if_empty() const;

 private:
  absl::Status Admit(size_t count, uint64_t bytes) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Resize(Reservation& reservation, int64_t bytes, bool resting = false)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void GrantLoans() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  int64_t ReservableBySpilling() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  uint64_t Reservable() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  int64_t unpromised_bytes() const;
  bool IsAmongLargest(const MemoryUse& use) const;
  // What a heavy cluster must leave free for being over its share.
  int64_t HeadroomFor(int64_t private_bytes) const;
  bool IsOverDiskShare(const MemoryUse& use) const;

  const int64_t limit_bytes_;
  const int64_t margin_bytes_;
  const int64_t buffer_bytes_;
  const int64_t usable_bytes_;  // Beyond it, every cluster stalls.

  mutable Mutex mutex_;
  std::condition_variable spent_;
  Usage usage_ ABSL_GUARDED_BY(mutex_);
  uint64_t least_other_bytes_ ABSL_GUARDED_BY(mutex_) = UINT64_MAX;
  int64_t charged_other_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status stuck_ ABSL_GUARDED_BY(mutex_);
  int64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  int64_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Reservations with room to run.
  int64_t resting_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Those that have shrunk for a rest.
  std::deque<Reservation*> borrowers_ ABSL_GUARDED_BY(mutex_);  // Those that wait, in order.
  int64_t loan_count_ ABSL_GUARDED_BY(mutex_) = 0;
  int64_t lent_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<bool> loans_are_wanted_ = false;  // Whether any borrower waits.
  std::atomic<int64_t> share_bytes_;
  std::atomic<uint64_t> least_spare_bytes_ = 0;
  std::atomic<int64_t> largest_bytes_ = 0;
  std::atomic<uint64_t> heavy_private_bytes_ = 0;
  std::atomic<uint64_t> heavy_spilled_bytes_ = 0;
  std::atomic<uint64_t> disk_room_bytes_ = UINT64_MAX;

  // As last measured, less what has been allocated since.
  alignas(64) std::atomic<int64_t> room_bytes_;
  std::atomic<int64_t> promised_bytes_ = 0;   // Reserved, and never yet allocated.
  std::atomic<int64_t> held_back_bytes_ = 0;  // From unattended clusters over their reservation.
  std::atomic<int64_t> measure_at_bytes_ = 0;
  std::chrono::steady_clock::time_point measured_ ABSL_GUARDED_BY(mutex_);
};

// One cluster's part of the budget. Thread-safe.
class Budget::Reservation {
 public:
  Reservation(Budget& budget, Need need) : budget_(budget), need_(need) {}
  ~Reservation() { Release(); }

  void ShrinkToPaused();
  // For a running cluster that rests, and now holds only this much. It gets the rest back,
  // unchecked, when it next allocates, and is entitled to that meanwhile.
  void ShrinkWhileResting(uint64_t held_bytes);
  void Release();

  // A paused cluster has reserved too little to run, so it borrows room while it is advanced. Loans
  // refuse no fork, and are granted in order. Borrow joins the queue, and says whether it has one.
  bool Borrow();
  // Gives up the loan, or the place in the queue.
  void Repay();
  bool OthersWaitToBorrow() const { return budget_.loans_are_wanted_.load(); }

  // How many pages a member may allocate before it must ask again. Zero stalls it.
  uint64_t Allowance(Purpose purpose, const MemoryUse& use) const;
  void Spend(uint64_t pages);
  // Whether it is over its reservation, and gets only what happens to fall free.
  bool IsOverReservation(const MemoryUse& use) const;
  std::string WhyStalled(const MemoryUse& use) const;

  const Budget& budget() const { return budget_; }
  uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }
  uint64_t allocated_bytes() const { return allocated_bytes_.load(std::memory_order_relaxed); }

 private:
  friend class Budget;

  uint64_t entitled_bytes() const { return resting_ ? need_.running_bytes : bytes(); }
  // The same, with any loan.
  uint64_t usable_bytes() const {
    return loan_ == Loan::kHeld ? need_.running_bytes : entitled_bytes();
  }

  enum class Loan { kNone, kWanted, kHeld };

  Budget& budget_;
  const Need need_;
  std::atomic<bool> resting_ = false;     // Changed only under the budget's lock.
  std::atomic<Loan> loan_ = Loan::kNone;  // Likewise.
  std::atomic<int64_t> bytes_ = 0;
  std::atomic<int64_t> promised_bytes_ = 0;
  std::atomic<int64_t> allocated_bytes_ = 0;
};

}  // namespace coppice
