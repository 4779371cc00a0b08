#include "host/recovery/replay_turns.h"

#include <algorithm>

#include "base/fault_point.h"

namespace coppice {
namespace {

constexpr uint64_t kShortestTurnNs = 1'000'000;
// The first is small, since on an overloaded host it may take ten times as long as on a quiet one.
constexpr uint64_t kFirstParallelCpuNs = 2'000'000'000;
constexpr uint64_t kLeastParallelCpuNs = 100'000'000;
constexpr uint64_t kMostParallelCpuNs = 16'000'000'000;

}  // namespace

ReplayTurns::ReplayTurns(const FrameChunks& frames, uint64_t start_ns, bool is_asked_for)
    : frames_(frames),
      at_ns_(start_ns),
      lockstep_ns_(is_asked_for ? kShortReplayNs : kShortestTurnNs),
      parallel_cpu_ns_(kFirstParallelCpuNs),
      saved_ns_(start_ns) {}

uint64_t ReplayTurns::NextEnd(bool may_be_long) {
  const uint64_t short_end_ns = at_ns_ + lockstep_ns_;
  const uint64_t long_end_ns = frames_.ReachFrom(at_ns_, parallel_cpu_ns_);
  is_long_ = may_be_long && long_end_ns > short_end_ns;
  return is_long_ ? long_end_ns : short_end_ns;
}

bool ReplayTurns::NoteTurn(uint64_t reached_ns, Duration took) {
  at_ns_ = reached_ns;
  if (is_long_) {
    const double factor =
        std::chrono::duration<double>(kParallelTurn) / std::max(took, Duration(1));
    parallel_cpu_ns_ = static_cast<uint64_t>(
        std::clamp<double>(parallel_cpu_ns_ * factor, kLeastParallelCpuNs, kMostParallelCpuNs));
  } else {
    lockstep_ns_ =
        took < kLockstepTurn ? 2 * lockstep_ns_ : std::max(lockstep_ns_ / 2, kShortestTurnNs);
  }
  unsaved_ += took;
  const bool is_due = unsaved_ >= kSaveEvery || BugPlanted("recovery.saves_often");
  if (!is_due || at_ns_ < saved_ns_ + kShortReplayNs) return false;
  unsaved_ = {};
  saved_ns_ = at_ns_;
  return true;
}

}  // namespace coppice
