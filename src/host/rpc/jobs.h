#pragma once

#include <concepts>
#include <functional>
#include <string>

#include "base/status.h"
#include "host/rpc/loop.h"

namespace coppice {

// Runs the daemon's background jobs, each in a fiber of its own.
class Jobs {
 public:
  // No job runs again once `is_stopping`.
  explicit Jobs(const bool& is_stopping) : is_stopping_(is_stopping) {}

  // Does `job` at once, and again `rest` after each end. It rests for longer after a failure.
  template <std::invocable Job>
  void Every(std::string name, WallClock::duration rest, Job job) {
    if constexpr (std::is_void_v<std::invoke_result_t<Job>>) {
      Repeat(std::move(name), rest, [job = std::move(job)]() mutable {
        job();
        return absl::OkStatus();
      });
    } else {
      Repeat(std::move(name), rest, std::move(job));
    }
  }

 private:
  void Repeat(std::string name, WallClock::duration rest, std::function<absl::Status()> job);

  const bool& is_stopping_;
};

}  // namespace coppice
