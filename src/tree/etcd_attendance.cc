#include "tree/etcd_attendance.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "tree/etcd_quota.h"

namespace coppice::tree {

Attendance TakeAttendance(Etcd& etcd, const std::vector<std::string>& addresses,
                          const Credentials& credentials, int64_t goal,
                          std::chrono::milliseconds limit) {
  const std::string kCurrent = "current";
  const std::set<std::string> distinct(addresses.begin(), addresses.end());
  Attendance attendance{.goal = goal, .least_revision = goal};
  if (distinct.size() == 1) return attendance;  // The journal is that member's.

  std::map<std::string, etcdserverpb::StatusResponse> answers;
  std::map<uint64_t, std::string> positions;  // By member.
  for (const std::string& address : distinct) {
    const auto status = etcd.AwaitRevisionAt(address, goal, limit);
    const int64_t revision = status ? status->header().revision() : 0;
    attendance.least_revision = std::min(attendance.least_revision, revision);
    if (!status) continue;
    answers[address] = *status;
    positions[status->header().member_id()] =
        revision >= goal ? kCurrent : fmt::format("revision {}", revision);
  }
  for (const auto& [address, status] : answers) {
    if (positions.size() == distinct.size()) break;
    if (status.header().revision() < goal || status.leader() == 0) continue;
    positions.try_emplace(status.leader(), kCurrent);
    if (status.leader() != status.header().member_id()) continue;
    for (const auto& [member, index] : ReadFollowersIndexes(address, credentials)) {
      positions.try_emplace(
          member, index >= status.committed_index() ? kCurrent : fmt::format("entry {}", index));
    }
  }
  if (std::ranges::count(std::views::values(positions), kCurrent) >= std::ssize(distinct)) {
    attendance.least_revision = goal;
  }
  attendance.positions = absl::StrJoin(positions, ", ", absl::PairFormatter(": "));
  return attendance;
}

}  // namespace coppice::tree
