#pragma once

#include <algorithm>
#include <list>

#include "base/units.h"
#include "host/rpc/rpc_server.h"

namespace coppice {

// Bounds the output that a host has in replies. A call waits until there is room for its own, in
// the order of arrival. A client may take a reply as slowly as it likes, unless that keeps another
// call waiting: then it is cut off.
class ReplyMemory {
 public:
  // An open call takes about as much anyway.
  static constexpr uint64_t kUncountedBytes = 32_KiB;

  explicit ReplyMemory(uint64_t budget_bytes)
      : small_{.limit_bytes = budget_bytes / 64}, large_{.limit_bytes = budget_bytes / 16} {}

  // The room lasts as long as the result, which must not outlast the call. One reply always fits.
  // Cancelled if the call is abandoned first.
  absl::StatusOr<std::shared_ptr<const void>> Take(Call& call, uint64_t bytes) {
    call.ReleaseReplyMemory();  // An earlier try at the same call may have taken some.
    if (bytes <= kUncountedBytes) return nullptr;
    Queue& queue = bytes <= kSmallBytes ? small_ : large_;
    const auto place = queue.replies.insert(queue.replies.end(), {&call, bytes});
    std::shared_ptr<const void> room(nullptr, [&queue, place](const void*) {
      if (place->has_room) queue.taken_bytes -= place->bytes;
      queue.replies.erase(place);
      queue.changed.Notify();
    });
    const auto fits = [&] {
      if (place == queue.replies.begin()) return true;
      return std::prev(place)->has_room && queue.taken_bytes + bytes <= queue.limit_bytes;
    };
    while (!call.Await(queue.changed, fits, kLookEvery)) {
      if (call.abandoned()) return absl::CancelledError("the client has gone");
      if (std::prev(place)->has_room) CutOffSlow(queue);
    }
    place->has_room = true;
    queue.taken_bytes += bytes;
    queue.changed.Notify();
    return room;
  }

 private:
  struct Reply {
    Call* call = nullptr;
    uint64_t bytes = 0;
    bool has_room = false;
  };
  struct Queue {
    uint64_t limit_bytes = 0;
    uint64_t taken_bytes = 0;
    std::list<Reply> replies;  // Those that have room come first.
    Condition changed;
  };

  // These have a queue of their own, so that they never wait for a large one.
  static constexpr uint64_t kSmallBytes = 1_MiB;
  static constexpr std::chrono::seconds kLookEvery{1};
  static constexpr std::chrono::seconds kLongestStall{20};
  static constexpr uint64_t kSlowestBytesPerSecond = 1_MiB;

  static void CutOffSlow(const Queue& queue) {
    for (const auto& [call, bytes, has_room] : queue.replies) {
      if (!has_room) return;
      const auto allowed = kLongestStall + std::chrono::seconds(bytes / kSlowestBytesPerSecond);
      if (call->stalled_for() > allowed) call->CutOff();
    }
  }

  Queue small_;
  Queue large_;
};

}  // namespace coppice
