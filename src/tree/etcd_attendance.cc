#include "tree/etcd_attendance.h"

#include <fmt/format.h>

#include <algorithm>

#include "tree/etcd_quota.h"

namespace coppice::tree {

Attendance TakeAttendance(Etcd& etcd, const std::vector<std::string>& addresses,
                          const Credentials& credentials, int64_t goal,
                          std::chrono::milliseconds limit) {
  const std::set<std::string> distinct(addresses.begin(), addresses.end());
  Attendance attendance{.goal = goal, .least_revision = goal};
  if (distinct.size() == 1) return attendance;  // The journal is that member's.

  std::map<std::string, etcdserverpb::StatusResponse> answers;
  for (const std::string& address : distinct) {
    const auto status = etcd.AwaitRevisionAt(address, goal, limit);
    const int64_t revision = status ? status->header().revision() : 0;
    attendance.least_revision = std::min(attendance.least_revision, revision);
    if (!status) continue;
    if (revision < goal) {
      attendance.behind[status->header().member_id()] = fmt::format("revision {}", revision);
      continue;
    }
    answers[address] = *status;
    attendance.current.insert(status->header().member_id());
  }
  for (const auto& [address, status] : answers) {
    if (answers.size() == distinct.size() || status.leader() == 0) continue;
    if (!attendance.behind.contains(status.leader())) attendance.current.insert(status.leader());
    if (status.leader() != status.header().member_id()) continue;
    for (const auto& [member, log] : ReadFollowersIndexes(address, credentials)) {
      if (attendance.current.contains(member)) continue;
      if (log.matched >= status.committed_index() && !attendance.behind.contains(member)) {
        attendance.current.insert(member);
      } else if (log.matched > 0 || log.is_sent_snapshot) {
        attendance.behind[member] = fmt::format("entries {} to {}{}", log.matched, log.next,
                                                log.is_sent_snapshot ? ", and a snapshot" : "");
      } else {
        attendance.behind.try_emplace(member);
      }
    }
  }
  if (attendance.current.size() >= distinct.size()) attendance.least_revision = goal;
  const size_t heard = attendance.current.size() + attendance.behind.size();
  attendance.unheard = distinct.size() - std::min(heard, distinct.size());
  return attendance;
}

}  // namespace coppice::tree
