#pragma once

#include <memory>
#include <set>

#include "host/rpc/clock.h"

namespace coppice {

// Shares this host's outgoing link. The pages of forks go first. Checkpoints, standbys and preloads
// are bulk: together they have one budget of bytes, and they give way to forks.
class LinkScheduler {
 public:
  // Half of a gigabit link. Beyond it, bulk waits and replays grow longer.
  static constexpr double kBulkBytesPerSecond = 56e6;
  // Forks that follow each other closely must not starve the rest, nor make its calls time out.
  static constexpr std::chrono::milliseconds kLongestYield{200};

  enum class Priority {
    kFirstPages,  // New siblings wait for them.
    kLaterPages,  // Of a fork.
    kBulk,
  };

  explicit LinkScheduler(Clock& clock) : clock_(clock) {}

  // While the result lasts, a transfer of that priority is under way.
  using Claim = std::shared_ptr<const void>;
  [[nodiscard]] Claim Begin(Priority priority) {
    return {nullptr, [this, entry = under_way_.insert(priority)](const void*) {
              under_way_.erase(entry);
              freed_.Notify();
            }};
  }
  // Before each message. It suspends the fiber while a more pressing transfer is under way.
  void Yield(Priority priority) {
    clock_.AwaitFor(freed_, kLongestYield,
                    [&] { return under_way_.empty() || *under_way_.begin() >= priority; });
  }

  // Whether a transfer that nobody waits for may begin.
  bool HasBudget() const { return clock_.Now() >= paid_until_; }
  // Says that a bulk transfer has ended.
  void Charge(WallClock::time_point began, uint64_t bytes) {
    const std::chrono::duration<double> cost(static_cast<double>(bytes) / kBulkBytesPerSecond);
    paid_until_ =
        std::max(paid_until_, began) + std::chrono::duration_cast<WallClock::duration>(cost);
  }

 private:
  Clock& clock_;
  std::multiset<Priority> under_way_;
  Condition freed_;
  WallClock::time_point paid_until_;
};

}  // namespace coppice
