#pragma once

// How Etcd sends one request. Only its own sources include this.

#include "tree/etcd.h"

namespace coppice::tree {

inline constexpr std::chrono::seconds kEtcdTimeout{2};
inline constexpr std::chrono::seconds kEtcdReadTimeout{10};  // A range may be large.

inline void RequireLeader(grpc::ClientContext& context) {
  context.AddMetadata("hasleader", "true");
}

template <typename Reply, typename Send>
absl::StatusOr<Reply> Etcd::Call(std::chrono::seconds timeout, Send send) {
  std::shared_ptr<const Member> held;
  {
    Lock lock(mutex_);
    held = members_[index_];
  }
  const Member& member = *held;
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  RequireLeader(context);
  Reply reply;
  const grpc::Status status = send(member, &context, &reply);
  if (status.ok()) {
    NoteConnection(context);
    return reply;
  }
  if (status.error_message().ends_with("database space exceeded")) {
    return absl::UnavailableError("etcd has reached its quota, and hosts are trying to make room");
  }
  MoveOnFrom(member, status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED);
  return absl::UnavailableError(
      fmt::format("etcd at {} failed ({})", member.address, status.error_message()));
}

}  // namespace coppice::tree
