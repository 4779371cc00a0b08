#include "tree/ticker.h"

#include <algorithm>

#include "tree/etcd_call.h"
#include "tree/keys.h"

namespace coppice::tree {

using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

milliseconds Ticker::Count(Clock::time_point& counted_to, Clock::time_point now,
                           milliseconds slack) {
  const auto passed = duration_cast<milliseconds>(now - counted_to);
  counted_to = passed < slack ? counted_to + passed : now;
  return std::min(passed, slack);
}

milliseconds Ticker::SlackOf(const Tree& tree) {
  return std::max(kLeastSlack, milliseconds(tree.clock_slack_ms()));
}

// A slack must cover two commits and the pause between them. One slow commit is an outage, which
// should not count, so the quicker of the last two decides.
milliseconds Ticker::SlackToAnnounce() const {
  const milliseconds commit = std::min<milliseconds>(std::ranges::min(last_commits_), kEtcdTimeout);
  return std::max(kLeastSlack, kPeriod + commit * 5 / 2);
}

absl::Status Ticker::Tick() {
  const Clock::time_point began = Clock::now();
  const milliseconds slack = mirror_.Read(SlackOf);
  const milliseconds added = Count(seen_at_, began, slack);
  // With no time to live, one more tick takes back a slack that would lengthen the next.
  const auto is_needed = [](const Tree& tree) { return tree.LatestDueMs() > tree.clock_ms(); };
  const auto is_due = [&](const Tree& tree) {
    return tree.clock_ms() == seen_ms_ && (is_needed(tree) || SlackOf(tree) > kLeastSlack);
  };
  bool has_ticked = false;
  const auto plan = [&](const Tree& tree, Writes& writes) {
    has_ticked = is_due(tree);
    if (!has_ticked) return absl::OkStatus();
    const milliseconds next_slack = is_needed(tree) ? SlackToAnnounce() : kLeastSlack;
    writes.expected[keys::kClock] = tree.RevisionOf(keys::kClock);
    writes.puts[keys::kClock] = fmt::format("{} {}", seen_ms_ + added.count(), next_slack.count());
    return absl::OkStatus();
  };
  const bool commits = mirror_.Read(is_due);
  const absl::Status status =
      commits ? writer_.Commit(plan, Writer::Company::kChore) : absl::OkStatus();
  const Clock::time_point ended = Clock::now();
  if (commits) last_commits_ = {last_commits_[1], duration_cast<milliseconds>(ended - began)};
  // A time to live that began during a slow commit is charged for this tick too.
  seen_at_ = std::max(seen_at_, ended - (slack - added));
  RETURN_IF_ERROR(status);
  const int64_t expected_ms = seen_ms_ + (has_ticked ? added.count() : 0);
  seen_ms_ = mirror_.Read([](const Tree& tree) { return tree.clock_ms(); });
  if (seen_ms_ != expected_ms) seen_at_ = Clock::now();  // Another host has counted that time.
  return absl::OkStatus();
}

bool Ticker::IsNeglected(milliseconds limit) {
  const auto now = Clock::now();
  mirror_.Read([&](const Tree& tree) {
    limit += SlackOf(tree) - kLeastSlack;
    if (tree.clock_ms() == seen_ms_ && tree.LatestDueMs() > tree.clock_ms()) return;
    seen_ms_ = tree.clock_ms();
    seen_at_ = tended_at_ = now;
  });
  return now - tended_at_ > limit;
}

}  // namespace coppice::tree
