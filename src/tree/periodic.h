#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

namespace coppice::tree {

// A thread that does `work` again and again, with `pause` before each time, until it is destroyed.
inline std::jthread Periodically(std::chrono::milliseconds pause, std::function<void()> work) {
  return std::jthread([pause, work = std::move(work)](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (!stopped.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) work();
  });
}

}  // namespace coppice::tree
