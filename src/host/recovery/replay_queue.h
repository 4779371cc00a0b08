#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>
#include <map>
#include <set>
#include <string>

#include "host/rpc/loop.h"

namespace coppice {

// The order in which a host replays the clusters that it is recovering. It reads no clock.
struct ReplayRank {
  bool unasked = true;        // No client is waiting for the cluster.
  uint64_t remaining_ns = 0;  // Of guest time. The shortest go first, which lowers the median.

  auto operator<=>(const ReplayRank&) const = default;
  // Replays that nobody has asked for leave half of the cores to the host's other clusters.
  bool MayRun(int replays_ahead, int cores) const;
};

// Lets recoveries run in that order. A replay runs in short parts and waits here before each, so
// one that a client asks for overtakes the others at any point.
class ReplayQueue {
 public:
  // A replay's place in the queue, which it keeps between its parts.
  class Place {
   public:
    // It recovers `cluster`, and is now in the history of `segment`: that cluster or an ancestor.
    Place(ReplayQueue& queue, std::string cluster, uint64_t remaining_ns, std::string segment = "");
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // Waits until the next part may run.
    void Await(uint64_t remaining_ns);
    bool MayRun() const { return rank().MayRun(CountAhead(), queue_.cores_); }
    // Whether it is among the first, which fill half of the cores. Those go ahead of clusters that
    // lag, which on an overloaded host would otherwise leave them nothing.
    bool is_in_front() const { return ReplayRank().MayRun(CountAhead(), queue_.cores_); }
    // Half of one core cannot be left free by counting replays, so the engine has to divide it.
    bool shares_only_core() const { return queue_.cores_ == 1 && !is_asked_for(); }
    // Whether a client waits for its cluster, or for one that needs the same segment.
    bool is_asked_for() const;

   private:
    ReplayRank rank() const { return {!is_asked_for(), remaining_ns_}; }
    int CountAhead() const;

    ReplayQueue& queue_;
    const std::string cluster_;
    const std::string segment_;
    uint64_t remaining_ns_;
    WallClock::time_point running_since_ = WallClock::time_point::max();
  };

  explicit ReplayQueue(int cores) : cores_(cores) {}

  bool empty() const { return places_.empty(); }
  // While the result lasts, a client is waiting for the cluster.
  [[nodiscard]] auto AskFor(const std::string& cluster) {
    const auto entry = asked_for_.insert(cluster);
    changed_.Notify();
    return absl::Cleanup([this, entry] { asked_for_.erase(entry); });
  }
  // While the result lasts, the recovery of `cluster` waits for whichever replay is in `segment`.
  [[nodiscard]] auto NoteWaiting(const std::string& cluster, const std::string& segment) {
    const auto entry = waiting_.emplace(segment, cluster);
    changed_.Notify();
    return absl::Cleanup([this, entry] { waiting_.erase(entry); });
  }

 private:
  const int cores_;
  std::list<const Place*> places_;  // Oldest first.
  std::multiset<std::string> asked_for_;
  std::multimap<std::string, std::string> waiting_;  // Clusters, by the segment that they need.
  Condition changed_;
};

}  // namespace coppice
