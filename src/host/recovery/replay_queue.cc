#include "host/recovery/replay_queue.h"

#include <algorithm>

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A part that takes this long is waiting for a disk or another host, and holds up no other replay.
constexpr auto kStuckAfter = 1s;
constexpr auto kLookAgainAfter = 100ms;

}  // namespace

bool ReplayRank::MayRun(int replays_ahead, int cores) const {
  return replays_ahead < std::max(unasked ? cores / 2 : cores, 1);
}

ReplayQueue::Place::Place(ReplayQueue& queue, std::string cluster, uint64_t remaining_ns,
                          std::string segment)
    : queue_(queue),
      cluster_(std::move(cluster)),
      segment_(std::move(segment)),
      remaining_ns_(remaining_ns) {
  queue_.places_.push_back(this);
}

ReplayQueue::Place::~Place() {
  queue_.places_.remove(this);
  queue_.changed_.Notify();
}

void ReplayQueue::Place::Await(uint64_t remaining_ns) {
  remaining_ns_ = remaining_ns;
  running_since_ = WallClock::time_point::max();
  while (!queue_.changed_.AwaitFor(kLookAgainAfter, [this] { return MayRun(); })) continue;
  running_since_ = WallClock::now();
}

bool ReplayQueue::Place::is_asked_for() const {
  if (queue_.asked_for_.contains(cluster_)) return true;
  const auto [first, last] = queue_.waiting_.equal_range(segment_);
  return std::any_of(first, last,
                     [&](const auto& entry) { return queue_.asked_for_.contains(entry.second); });
}

int ReplayQueue::Place::CountAhead() const {
  const WallClock::time_point stuck_if_before = WallClock::now() - kStuckAfter;
  const ReplayRank own = rank();
  int ahead = 0;
  bool is_older = true;
  for (const Place* other : queue_.places_) {
    is_older &= other != this;
    if (other->running_since_ < stuck_if_before) continue;
    ahead += (is_older ? other->rank() <= own : other->rank() < own) ? 1 : 0;
  }
  return ahead;
}

}  // namespace coppice
