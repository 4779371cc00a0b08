#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "tree/etcd.h"

namespace coppice::tree {

// How far etcd's members have come.
struct Attendance {
  int64_t goal = 0;            // The revision that they were asked about.
  int64_t least_revision = 0;  // Every member has reached it. It is at most `goal`.
  // Who has reached the goal, and where each of the others stands. It stays the same from one goal
  // to the next only while those that are behind stand still.
  std::string positions;
};

// Waits up to `limit` for each member to reach `goal`. It learns from the leader about those that
// it cannot reach, since they may follow the others all the same. That takes up to 4 s more.
Attendance TakeAttendance(Etcd& etcd, const std::vector<std::string>& addresses,
                          const Credentials& credentials, int64_t goal,
                          std::chrono::milliseconds limit);

}  // namespace coppice::tree
