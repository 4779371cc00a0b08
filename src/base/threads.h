#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/status.h"

namespace coppice {

// Calls `work` for each index below `count`, on up to `threads` threads, of which the caller's is
// one. It returns an error if any call does, and begins no more calls after that.
inline absl::Status ForEachOnThreads(size_t count, size_t threads,
                                     absl::FunctionRef<absl::Status(size_t)> work) {
  std::atomic<size_t> next = 0;
  const auto run = [&] {
    absl::Status status;
    for (size_t i = 0; status.ok() && (i = next++) < count;) status = work(i);
    if (!status.ok()) next = count;
    return status;
  };
  std::vector<std::future<absl::Status>> others;
  while (others.size() + 1 < std::min(count, threads)) {
    others.push_back(std::async(std::launch::async, run));
  }
  absl::Status status = run();
  for (auto& other : others) status.Update(other.get());
  return status;
}

}  // namespace coppice
