#include "tree/ticker.h"

#include <algorithm>

#include "tree/keys.h"

namespace coppice::tree {

std::chrono::milliseconds Ticker::Count(std::chrono::steady_clock::time_point& counted_to,
                                        std::chrono::steady_clock::time_point now) {
  const auto passed = duration_cast<std::chrono::milliseconds>(now - counted_to);
  counted_to = passed < kLongestTick ? counted_to + passed : now;
  return std::min(passed, kLongestTick);
}

absl::Status Ticker::Tick() {
  const std::chrono::milliseconds added = Count(seen_at_, std::chrono::steady_clock::now());
  const auto is_due = [&](const Tree& tree) {
    return tree.clock_ms() == seen_ms_ && tree.LatestDueMs() > tree.clock_ms();
  };
  const auto plan = [&](const Tree& tree, Writes& writes) {
    if (!is_due(tree)) return absl::OkStatus();
    writes.expected[keys::kClock] = tree.RevisionOf(keys::kClock);
    writes.puts[keys::kClock] = std::to_string(seen_ms_ + added.count());
    return absl::OkStatus();
  };
  const absl::Status status =
      mirror_.Read(is_due) ? writer_.Commit(plan, Writer::Company::kChore) : absl::OkStatus();
  // A time to live that began during a slow commit is charged for this tick too.
  seen_at_ = std::max(seen_at_, std::chrono::steady_clock::now() - (kLongestTick - added));
  RETURN_IF_ERROR(status);
  seen_ms_ = mirror_.Read([](const Tree& tree) { return tree.clock_ms(); });
  return absl::OkStatus();
}

bool Ticker::IsNeglected(std::chrono::milliseconds limit) {
  const auto now = std::chrono::steady_clock::now();
  mirror_.Read([&](const Tree& tree) {
    if (tree.clock_ms() == seen_ms_ && tree.LatestDueMs() > tree.clock_ms()) return;
    seen_ms_ = tree.clock_ms();
    seen_at_ = tended_at_ = now;
  });
  return now - tended_at_ > limit;
}

}  // namespace coppice::tree
