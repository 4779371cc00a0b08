#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "base/status.h"
#include "host/rpc/loop.h"

namespace coppice {

// Has the first results of a group's siblings share a few writes to the journal, as PostgreSQL's
// commit_delay does. Those results come one by one while every CPU is busy, and each write takes
// CPU time from the siblings that have yet to answer. A host also has one write under way at a
// time, so a result that comes during a write waits for the rest of it, and then for its own. A
// result therefore waits for its siblings' for as long as a write takes, and among many for
// `least_delay` at least. The last result is never delayed.
class CommitDelay {
 public:
  struct Options {
    WallClock::duration least_delay = std::chrono::milliseconds(10);
    // A write that took longer says little of the next.
    WallClock::duration longest_write = std::chrono::milliseconds(25);
    // A command that has run for longer is not about to end.
    WallClock::duration longest_command = std::chrono::milliseconds(250);
    // With fewer other commands under way, `least_delay` does not apply.
    size_t fewest_others = 5;
  };

  // `sync` waits for a write that begins after it is called.
  CommitDelay(std::function<absl::Status()> sync, Options options)
      : sync_(std::move(sync)), options_(options) {}

  // Clusters are named by their ids in the engine.
  void NoteFirstCommand(uint64_t cluster, WallClock::time_point now);
  // As `sync`, for a result of these clusters. It suspends the fiber.
  absl::Status Sync(std::span<const uint64_t> clusters, WallClock::time_point now);

 private:
  using Outcome = std::optional<absl::Status>;

  absl::Status LeadBatch();
  absl::Status TimeSync();

  const std::function<absl::Status()> sync_;
  const Options options_;
  std::map<uint64_t, WallClock::time_point> under_way_;  // When each first command began.
  std::shared_ptr<Outcome> open_batch_;                  // Its write has yet to be asked for.
  WallClock::duration usual_write_ = {};                 // With its wait for the one before.
  Condition changed_;
};

}  // namespace coppice
