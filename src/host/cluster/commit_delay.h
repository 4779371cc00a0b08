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
// CPU time from the siblings that have yet to answer. The last result is never delayed.
class CommitDelay {
 public:
  struct Options {
    WallClock::duration longest_delay = std::chrono::milliseconds(10);
    // A command that has run for longer is not about to end.
    WallClock::duration longest_command = std::chrono::milliseconds(250);
    // With fewer other commands under way, no delay begins.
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

  const std::function<absl::Status()> sync_;
  const Options options_;
  std::map<uint64_t, WallClock::time_point> under_way_;  // When each first command began.
  std::shared_ptr<Outcome> open_batch_;                  // Its write has yet to be asked for.
  Condition changed_;
};

}  // namespace coppice
