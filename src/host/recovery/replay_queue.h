#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <string>
#include <unordered_map>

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
//
// Thousands may wait, so no change looks at more than the front of the queue, or wakes any others.
class ReplayQueue {
 public:
  class Place;

 private:
  using Places = std::multimap<std::string, Place*>;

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
    bool MayRun() const { return rank_.MayRun(CountAhead(), queue_.cores_); }
    // Whether it is among the first, which fill half of the cores. Those go ahead of clusters that
    // lag, which on an overloaded host would otherwise leave them nothing.
    bool is_in_front() const { return ReplayRank().MayRun(CountAhead(), queue_.cores_); }
    // Half of one core cannot be left free by counting replays, so the engine has to divide it.
    bool shares_only_core() const { return queue_.cores_ == 1 && !is_asked_for(); }
    // Whether a client waits for its cluster, or for one that needs the same segment.
    bool is_asked_for() const;

   private:
    friend class ReplayQueue;

    void Rank(uint64_t remaining_ns);
    bool IsStuck(WallClock::time_point now) const;
    int CountAhead() const;  // It stops counting once there are more than cores.

    ReplayQueue& queue_;
    const std::string cluster_;
    const std::string segment_;
    const uint64_t arrival_;
    ReplayRank rank_;
    const Places::iterator by_cluster_;
    const Places::iterator by_segment_;
    bool is_waiting_ = false;
    Condition woken_;
    WallClock::time_point running_since_ = WallClock::time_point::max();
  };

  explicit ReplayQueue(int cores) : cores_(cores) {}

  bool empty() const { return order_.empty(); }
  // While the result lasts, a client is waiting for the cluster.
  [[nodiscard]] auto AskFor(const std::string& cluster) {
    CountAsker(cluster, +1);
    return absl::Cleanup([this, cluster = cluster] { CountAsker(cluster, -1); });
  }
  // While the result lasts, the recovery of `cluster` waits for whichever replay is in `segment`.
  [[nodiscard]] auto NoteWaiting(const std::string& cluster, const std::string& segment) {
    const auto entry = awaited_segments_.emplace(cluster, segment);
    if (askers_.contains(cluster)) CountAskedWaiter(segment, +1);
    return absl::Cleanup([this, entry] {
      if (askers_.contains(entry->first)) CountAskedWaiter(entry->second, -1);
      awaited_segments_.erase(entry);
    });
  }

 private:
  using Counts = std::unordered_map<std::string, int>;  // None is zero.

  // Returns whether the name has come or gone.
  static bool Count(Counts& counts, const std::string& name, int sign);
  void CountAsker(const std::string& cluster, int sign);
  void CountAskedWaiter(const std::string& segment, int sign);
  void RankAgain(const Places& places, const std::string& name);
  // Wakes the places that may run, and the next in line.
  void WakeFront();

  const int cores_;
  uint64_t arrivals_ = 0;
  std::map<std::pair<ReplayRank, uint64_t>, Place*> order_;  // By rank, and then by arrival.
  // The first that has to wait. It alone keeps looking whether a part ahead of it is stuck.
  const Place* next_in_line_ = nullptr;
  Places places_by_cluster_;
  Places places_by_segment_;
  Counts askers_;                                             // By cluster.
  std::multimap<std::string, std::string> awaited_segments_;  // By the cluster that waits.
  Counts asked_waiters_;  // By segment, the waits for it of clusters that are asked for.
};

}  // namespace coppice
