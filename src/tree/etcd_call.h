#pragma once

// How Etcd sends one request. Only its own sources include this.

#include "tree/etcd.h"

namespace coppice::tree {

inline constexpr std::chrono::seconds kEtcdTimeout{2};
inline constexpr std::chrono::seconds kEtcdReadTimeout{10};  // A range may be large.

inline void RequireLeader(grpc::ClientContext& context) {
  context.AddMetadata("hasleader", "true");
}

// A thread that waits for etcd wakes this often, so that a watchdog can tell it from a stuck one.
inline constexpr std::chrono::milliseconds kWakeForWatchdogEvery{1000};

inline gpr_timespec MonotonicDeadline(std::chrono::milliseconds from_now) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_millis(from_now.count(), GPR_TIMESPAN));
}

// Waits for the queue's calls, which must have ended or been cancelled.
inline void ShutDownAndDrain(grpc::CompletionQueue& queue) {
  queue.Shutdown();
  void* tag = nullptr;
  for (bool ok = false; queue.Next(&tag, &ok);) continue;
}

template <typename Reply, typename Send>
absl::StatusOr<Reply> Etcd::Call(std::chrono::seconds timeout, Send send) {
  return Call<Reply>(*current(), timeout, send);
}

template <typename Reply, typename Send>
absl::StatusOr<Reply> Etcd::Call(const Member& member, std::chrono::seconds timeout, Send send) {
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
