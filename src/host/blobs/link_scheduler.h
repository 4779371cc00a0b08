#pragma once

#include <memory>

#include "host/rpc/clock.h"

namespace coppice {

// Shares this host's outgoing link. The pages of forks go first. Checkpoints, standbys and preloads
// are bulk: together they have one budget of bytes, and they give way to forks.
class LinkScheduler {
 public:
  // Half of a gigabit link. Beyond it, bulk waits and replays grow longer.
  static constexpr double kBulkBytesPerSecond = 56e6;
  // Forks that follow each other closely must not starve bulk, nor make its calls time out.
  static constexpr std::chrono::milliseconds kLongestYield{200};

  explicit LinkScheduler(Clock& clock) : clock_(clock) {}

  // While the result lasts, a fork is sending its pages.
  using Priority = std::shared_ptr<const void>;
  [[nodiscard]] Priority Prioritize() {
    ++forks_;
    return {nullptr, [this](const void*) {
              if (--forks_ == 0) freed_.Notify();
            }};
  }
  // Before each message of bulk. It suspends the fiber.
  void YieldToForks() {
    clock_.AwaitFor(freed_, kLongestYield, [this] { return forks_ == 0; });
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
  int forks_ = 0;
  Condition freed_;
  WallClock::time_point paid_until_;
};

}  // namespace coppice
