#pragma once

#include <poll.h>

#include <chrono>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"

namespace coppice::agent {

using Clock = std::chrono::steady_clock;

// One round of waiting: everyone says what they wait for, and afterwards asks whether it came.
class Poller {
 public:
  void Watch(const FileDescriptor& file, short events);
  void WakeAt(Clock::time_point time);

  // Waits for any of those, and forgets them.
  void Wait();
  // What the last Wait found, if the file was watched. Files are non-blocking, so it is a hint.
  short Events(const FileDescriptor& file) const;

 private:
  std::vector<pollfd> watched_;
  std::optional<Clock::time_point> wake_;
  std::vector<short> found_;  // By descriptor.
};

}  // namespace coppice::agent
