#pragma once

#include <absl/container/btree_set.h>

#include <chrono>
#include <string>
#include <unordered_map>
#include <vector>

namespace coppice {

// Says which of a host's clusters a recurring job looks at, so that its cost does not grow with the
// clusters that are only kept.
//
// A cluster is *awake* from when anything happens to it. Once its clock has stopped and it has been
// left alone for a moment, it *rests*. Each round of a job has all that are awake, and the next few
// that rest. So a job still comes to every cluster, and with few that rest it always has them all.
class Rounds {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr size_t kRestingInRound = 256;

  // Where one job has come to among the clusters that rest.
  struct Place {
    std::string after;
  };

  void Wake(const std::string& id, Clock::time_point now);
  void Rest(const std::string& id);
  void Remove(const std::string& id);

  std::vector<std::string> NextRound(Place& place) const;
  std::vector<std::string> ListUndisturbedSince(Clock::time_point time) const;
  size_t resting() const { return resting_.size(); }

 private:
  std::unordered_map<std::string, Clock::time_point> awake_;  // When each was last woken.
  absl::btree_set<std::string> resting_;
};

}  // namespace coppice
