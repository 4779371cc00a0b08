#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "tree/tree.h"

namespace coppice {

// Decides when a host that stands accused in etcd (tree::Membership::Accuse) is to lose its lease
// early. It reads no clock, and its decisions bear only on time: see model/suspicion.pml.
//
// A needless failover replays all of a host's clusters on the others, which may make those slow in
// turn. So these are left to the lease: a host that has only just come back from one, and many
// hosts at once. Nor does time count in which this host was itself held up.
class Suspicions {
 public:
  using Time = std::chrono::steady_clock::time_point;

  static constexpr std::chrono::milliseconds kLookEvery{50};
  // A host that runs refutes an accusation in two round trips and a commit.
  static constexpr std::chrono::milliseconds kTimeToRefute{600};
  // By then most false accusations have been refuted, so clients are told.
  static constexpr std::chrono::milliseconds kTimeToDoubt{150};
  static constexpr std::chrono::seconds kSparedAfterFailover{60};

  struct Accusation {
    std::string host;
    int64_t revision = 0;
  };

  // Call it every kLookEvery while this host is in touch with etcd. Returns those that are overdue.
  std::vector<Accusation> Look(const tree::Tree& tree, Time now);
  bool IsInDoubt(const std::string& host, Time now) const;

 private:
  struct Pending {
    int64_t revision = 0;
    Time since;
  };

  std::map<std::string, Pending> pending_;
  std::map<std::string, Time> spared_until_;
  Time last_look_;
};

}  // namespace coppice
