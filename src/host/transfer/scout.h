#pragma once

#include "host/cluster/loaded_cut.h"

namespace coppice {

// A throwaway sibling that is given trivial commands. Since clusters are
// deterministic, the real siblings' timers and daemons will touch just the pages that its own did.
// It ends by itself, whatever its guests do.
class Scout {
 public:
  // The cut has this many machines. A crash is blamed `on_behalf_of`, which may be empty. It ends
  // once it has lived for `longest_life` of wall time.
  Scout(const LoadedCut& cut, int machines, const tree::ClusterId& on_behalf_of,
        WallClock::duration longest_life);

  // These suspend the fiber. A reply has the traces since the last: for each machine, of its memory
  // and then of its disk.
  //
  // Starts the command on each machine, and runs until all have ended, or for `most` guest time.
  absl::StatusOr<engine::Reply> RunCommand(const std::vector<std::string>& arguments,
                                           std::chrono::nanoseconds most);
  absl::StatusOr<engine::Reply> ContinueCommand(std::chrono::nanoseconds most);
  absl::StatusOr<engine::Reply> RunFor(std::chrono::nanoseconds guest_time);

  // Since the cut.
  std::chrono::nanoseconds guest_time() const {
    return std::chrono::nanoseconds(position_.instant_ns() - cut_.position.instant_ns());
  }

 private:
  absl::StatusOr<engine::Reply> Run(engine::Request request, std::chrono::nanoseconds most);

  const LoadedCut cut_;
  const int machines_;
  const LoadedClusterPtr cluster_;
  tree::Position position_;
  bool has_started_ = false;
};

}  // namespace coppice
