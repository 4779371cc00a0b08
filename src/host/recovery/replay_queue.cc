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
      arrival_(++queue.arrivals_),
      rank_{!is_asked_for(), remaining_ns},
      by_cluster_(queue.places_by_cluster_.emplace(cluster_, this)),
      by_segment_(queue.places_by_segment_.emplace(segment_, this)) {
  queue_.order_.emplace(std::pair(rank_, arrival_), this);
}

ReplayQueue::Place::~Place() {
  queue_.order_.erase({rank_, arrival_});
  queue_.places_by_cluster_.erase(by_cluster_);
  queue_.places_by_segment_.erase(by_segment_);
  queue_.WakeFront();
}

void ReplayQueue::Place::Await(uint64_t remaining_ns) {
  running_since_ = WallClock::time_point::max();
  is_waiting_ = true;
  Rank(remaining_ns);
  queue_.WakeFront();
  while (!MayRun()) {
    if (queue_.next_in_line_ != this) {
      woken_.Await([this] { return queue_.next_in_line_ == this || MayRun(); });
    } else if (!woken_.AwaitFor(kLookAgainAfter, [this] { return MayRun(); })) {
      queue_.WakeFront();
    }
  }
  is_waiting_ = false;
  running_since_ = WallClock::now();
  queue_.WakeFront();
}

bool ReplayQueue::Place::is_asked_for() const {
  return queue_.askers_.contains(cluster_) || queue_.asked_waiters_.contains(segment_);
}

bool ReplayQueue::Place::IsStuck(WallClock::time_point now) const {
  return running_since_ < now - kStuckAfter;
}

void ReplayQueue::Place::Rank(uint64_t remaining_ns) {
  queue_.order_.erase({rank_, arrival_});
  rank_ = {!is_asked_for(), remaining_ns};
  queue_.order_.emplace(std::pair(rank_, arrival_), this);
}

int ReplayQueue::Place::CountAhead() const {
  const WallClock::time_point now = WallClock::now();
  int ahead = 0;
  for (const auto& [key, other] : queue_.order_) {
    if (other == this || ahead > queue_.cores_) break;
    ahead += other->IsStuck(now) ? 0 : 1;
  }
  return ahead;
}

void ReplayQueue::WakeFront() {
  const WallClock::time_point now = WallClock::now();
  next_in_line_ = nullptr;
  int ahead = 0;
  for (const auto& [key, place] : order_) {
    if (place->is_waiting_) place->woken_.Notify();
    if (place->is_waiting_ && !place->rank_.MayRun(ahead, cores_)) {
      next_in_line_ = place;
      return;
    }
    ahead += place->IsStuck(now) ? 0 : 1;
  }
}

void ReplayQueue::RankAgain(const Places& places, const std::string& name) {
  const auto [first, last] = places.equal_range(name);
  if (first == last) return;
  for (auto each = first; each != last; ++each)
    each->second->Rank(each->second->rank_.remaining_ns);
  WakeFront();
}

void ReplayQueue::CountAsker(const std::string& cluster, int sign) {
  if (!Count(askers_, cluster, sign)) return;
  RankAgain(places_by_cluster_, cluster);
  const auto [first, last] = awaited_segments_.equal_range(cluster);
  for (auto each = first; each != last; ++each) CountAskedWaiter(each->second, sign);
}

void ReplayQueue::CountAskedWaiter(const std::string& segment, int sign) {
  if (Count(asked_waiters_, segment, sign)) RankAgain(places_by_segment_, segment);
}

bool ReplayQueue::Count(Counts& counts, const std::string& name, int sign) {
  const int count = counts[name] += sign;
  if (count == 0) counts.erase(name);
  return count == 0 || count == sign;
}

}  // namespace coppice
