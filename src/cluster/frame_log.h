#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/units.h"
#include "cluster/port.h"

namespace coppice {

// The frames that a cluster's members sent in one window, before they were switched.
struct SentWindow {
  GuestTime end;
  std::vector<Frame> frames;  // By member, and then as each sent them.
};

// Records what a running cluster's members send, until someone takes it. Thread-safe.
class FrameRecorder {
 public:
  // Nobody may ever take anything, as on a host that is alone, so the first limit is low.
  static constexpr size_t kMaxFirstBytes = 64_KiB;
  static constexpr size_t kMaxBytes = 512_KiB;

  explicit FrameRecorder(GuestTime start) : from_(start), to_(start) {}

  // Outputs count against the limit too, because a parallel replay holds them until it ends.
  void Add(GuestTime window_end, std::span<const Frame> frames, size_t output_bytes);

  // All the windows that ended after `from`, up to and including `to`.
  struct Chunk {
    GuestTime from;
    GuestTime to;
    std::string log;  // A frames::Log.
  };
  // Begins the next chunk. The cluster must have reached `reached`. There is nothing if this chunk
  // passed its limit.
  std::optional<Chunk> Take(GuestTime reached);

 private:
  Mutex mutex_;
  GuestTime from_ ABSL_GUARDED_BY(mutex_);
  GuestTime to_ ABSL_GUARDED_BY(mutex_);
  std::string log_ ABSL_GUARDED_BY(mutex_);
  int64_t room_bytes_ ABSL_GUARDED_BY(mutex_) = kMaxFirstBytes;
};

// Appends a chunk's windows, up to its `to`. It trusts nothing in it, and if it is malformed
// returns false and appends none. Whether the frames are the right ones shows only in the replay.
bool ParseFrameLog(const FrameRecorder::Chunk& chunk, GuestDuration window, int members,
                   std::vector<SentWindow>& windows);

}  // namespace coppice
