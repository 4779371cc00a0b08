#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "coppice/peer.pb.h"

namespace coppice {

// What the latest forks on one host have come to cost. Each family has its own history, so that one
// user's large forks never get another's refused.
class ForkHistory {
 public:
  // All the descendants of one root that have the same kind of clock.
  struct Family {
    uint64_t root = 0;
    bool live = false;
    auto operator<=>(const Family&) const = default;
  };

  // Adds a fork, or brings it up to date. The most memory and disk that it has held are kept. A
  // live fork's cores are those beyond what it inherited, so a parent's crash loop prices no other
  // fork.
  void Note(Family family, const std::string& cluster, const peer::Demand& attained,
            double seconds_in_use);
  // The mean, in which a fork counts by its time in use, and the largest counts as the second
  // largest. One runaway therefore says nothing about the rest, and one fork alone gives no answer.
  std::optional<peer::Demand> Typical(Family family) const;

  // A fork has gone. It may have been in use too briefly to be measured.
  void NoteEnd(Family family, double seconds_in_use);
  // The longest time for which one of the latest forks was in use, once some have gone.
  std::optional<double> Lifetime(Family family) const;

 private:
  struct Fork {
    std::string cluster;
    peer::Demand attained;
    double seconds_in_use = 0;
  };
  struct Forks {
    std::deque<Fork> latest;
    std::deque<double> lifetimes;  // Of those that have gone, in seconds.
    uint64_t noted_at = 0;         // A reading of `notes_`.
  };

  // Makes the family the last to be forgotten.
  Forks& Touch(Family family);

  std::map<Family, Forks> families_;
  uint64_t notes_ = 0;
};

}  // namespace coppice
