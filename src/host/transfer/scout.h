#pragma once

#include "host/cluster/loaded_cut.h"

namespace coppice {

// A throwaway sibling that is given a trivial command on each machine. Since clusters are
// deterministic, the real siblings' timers and daemons will touch just the pages that its own did.
// It ends by itself after a moment, whatever its guests do.
class Scout {
 public:
  // The cut has this many machines. A crash is blamed `on_behalf_of`, which may be empty.
  Scout(const LoadedCut& cut, int machines, const tree::ClusterId& on_behalf_of);

  // Runs until so much guest time after the cut, which suspends the fiber. The reply has the traces
  // since the last stop: for each machine, of its memory and then of its disk.
  absl::StatusOr<engine::Reply> RunTo(std::chrono::nanoseconds since_cut);

 private:
  const LoadedCut cut_;
  const int machines_;
  const LoadedClusterPtr cluster_;
  bool has_started_ = false;
};

}  // namespace coppice
