#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

namespace coppice {

// Decides how many rounds a move takes (see MigrationSource). Each round covers what the cluster
// did during the one before, first with its pages and then by replay. It reads no clock.
class MoveRounds {
 public:
  // These note a round that has ended, and return whether another of its kind is worthwhile.
  bool NotePages(std::chrono::milliseconds took, uint64_t sent_bytes);
  bool NoteReplay(std::chrono::milliseconds took);

  // Whether the cluster would be stopped only briefly for one more replay.
  bool HasConverged() const;

  // For the log, in milliseconds.
  std::string ListPages() const;
  std::string ListReplays() const;

 private:
  std::vector<int64_t> pages_ms_;
  std::vector<int64_t> replays_ms_;
  int setbacks_ = 0;
};

}  // namespace coppice
