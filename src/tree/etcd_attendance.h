#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "tree/etcd.h"

namespace coppice::tree {

// How far etcd's members have come.
struct Attendance {
  int64_t goal = 0;            // The revision that they were asked about.
  int64_t least_revision = 0;  // Every member has reached it. It is at most `goal`.
  std::set<uint64_t> current;  // The ids of the members that have reached the goal.
  // By id, a text that changes whenever that member advances or is sent more. It is empty if
  // nothing is known but that the member has not answered the present leader.
  std::map<uint64_t, std::string> behind;
  size_t unheard = 0;  // The number of members that are in neither.
};

// Waits up to `limit` for each member to reach `goal`. It asks the leader about the rest: one
// that it cannot reach may follow the others all the same, and one whose disk hangs may yet write
// what it has been sent. That takes up to 4 s more.
Attendance TakeAttendance(Etcd& etcd, const std::vector<std::string>& addresses,
                          const Credentials& credentials, int64_t goal,
                          std::chrono::milliseconds limit);

}  // namespace coppice::tree
