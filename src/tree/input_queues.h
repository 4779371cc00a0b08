#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <unordered_map>

#include "base/mutex.h"
#include "base/units.h"
#include "tree/etcd.h"
#include "tree/life.h"
#include "tree/mirror.h"
#include "tree/space.h"

namespace coppice::tree {

// The ends of the input logs of this host's clusters: each one's horizon, and the inputs that are
// waiting to be written. It is thread-safe.
class InputQueues {
 public:
  // What Drain hands over at a time, give or take one input and one horizon.
  static constexpr size_t kBatchOperations = 1000;
  static constexpr size_t kBatchBytes = 256_KiB;

  InputQueues(Etcd& etcd, const Mirror& mirror, std::string host)
      : etcd_(etcd), mirror_(mirror), host_(std::move(host)) {}
  // Reads the horizons that earlier processes of this host left.
  absl::Status Load();

  absl::Status Append(const Life& life, Input input);
  // `state`, if given, is the position at `instant`, which must be covered by the log.
  absl::Status Reveal(const Life& life, uint64_t instant_ns, const Position* state);
  absl::Status RecordDigest(const Life& life, const PagesDigest& digest);
  absl::Status RecordTimers(const Life& life, const Timers& timers);
  absl::StatusOr<Timers> TimersOf(const ClusterId& id);
  absl::StatusOr<Position> Horizon(const ClusterId& id);
  // All but its `space`. It never waits for etcd.
  InputAccount AccountOf(const ClusterId& id);
  // Lets go of a cluster that is no longer this host's, or no longer live.
  void Forget(const ClusterId& id);

  // Everything queued so far has been handed over once Drain returns at least this.
  uint64_t Ticket() const;
  struct Records {
    Writes writes;
    std::unordered_map<ClusterId, uint64_t> epochs;  // In which each cluster's were queued.
  };
  // Adds the oldest queued records, after dropping those whose cluster's epoch has ended. A horizon
  // never goes ahead of its inputs.
  uint64_t Drain(Records& records);

 private:
  struct Log {
    absl::Status Restore(const KeyValue& record);  // From its horizon's.

    uint64_t epoch = 0;  // Of the cluster's ownership.
    Position horizon;
    std::deque<Input> unwritten;
    bool queued = false;
    // What all the inputs so far take in etcd, and the same before each that is still held there.
    uint64_t total_bytes = 0;
    std::deque<uint64_t> bytes_before;
  };

  // Calls `use` with the log of a live cluster that this host owns. `Name` is ClusterId or Life.
  template <typename Name>
  absl::Status With(const Name& cluster, absl::FunctionRef<absl::Status(Log&)> use);
  bool IsOwnAt(const Tree& tree, const ClusterId& id, uint64_t epoch) const;
  void DropDisowned(const Tree& tree, Records& records) const;
  void Queue(const ClusterId& id, Log& log) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Etcd& etcd_;
  const Mirror& mirror_;
  const std::string host_;

  mutable Mutex mutex_;  // Taken before the mirror's.
  std::unordered_map<ClusterId, Log> logs_ ABSL_GUARDED_BY(mutex_);
  std::deque<ClusterId> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t drained_ ABSL_GUARDED_BY(mutex_) = 0;
};

// As etcd has it now, whichever host owns the cluster.
absl::StatusOr<Position> ReadHorizon(Etcd& etcd, const Node& node);

}  // namespace coppice::tree
