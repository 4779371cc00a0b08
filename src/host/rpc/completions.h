#pragma once

#include <grpcpp/completion_queue.h>

#include "base/watchdog.h"

namespace coppice {

// CompletionQueue::Next, for a watched thread: it shows signs of life while it waits. A thread that
// stuck in there could hold up every call, since it may be the one that polls the sockets.
inline bool NextCompletion(grpc::CompletionQueue& queue, void*& tag, bool& ok) {
  while (true) {
    Heartbeat();
    const gpr_timespec deadline =
        gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_seconds(2, GPR_TIMESPAN));
    const auto outcome = queue.AsyncNext(&tag, &ok, deadline);
    if (outcome != grpc::CompletionQueue::TIMEOUT)
      return outcome == grpc::CompletionQueue::GOT_EVENT;
  }
}

}  // namespace coppice
