#pragma once

#include <chrono>
#include <cstdint>

#include "host/recovery/frame_chunks.h"

namespace coppice {

// Divides a recovery's replay into turns, between which it can be overtaken, dropped or saved. It
// sizes each by the wall time that the last took, and reads no clock.
//
// In lockstep a turn takes about kLockstepTurn. Members that replay in parallel wait for each other
// at the end of a turn, and their bursts even out only over seconds, so those turns are longer.
class ReplayTurns {
 public:
  using Duration = std::chrono::steady_clock::duration;

  static constexpr std::chrono::milliseconds kLockstepTurn{100};
  static constexpr std::chrono::seconds kParallelTurn{3};
  // Most recoveries have ended by then, and so pay nothing.
  static constexpr std::chrono::seconds kSaveEvery{8};
  // Of guest time. Less is not worth saving, or fetching frames for.
  static constexpr uint64_t kShortReplayNs = 250'000'000;

  // `frames` must outlast it.
  ReplayTurns(const FrameChunks& frames, uint64_t start_ns, bool is_asked_for);

  // The instant at which the next turn ends. A client that comes during a turn hastens only the
  // next, so one `may_be_long` only if it has all the haste that it can get.
  uint64_t NextEnd(bool may_be_long);
  // Returns whether the replay should now save its progress.
  bool NoteTurn(uint64_t reached_ns, Duration took);

 private:
  const FrameChunks& frames_;
  uint64_t at_ns_;
  uint64_t lockstep_ns_;
  uint64_t parallel_cpu_ns_;
  bool is_long_ = false;  // The last turn.
  uint64_t saved_ns_;
  Duration unsaved_ = {};
};

}  // namespace coppice
