#pragma once

#include <chrono>
#include <string>
#include <thread>

#include "base/mutex.h"

namespace coppice::cli {

// Reports the progress of a backup or a restore, as each stage begins and every few seconds after.
// It is thread-safe.
class Meter {
 public:
  Meter();

  void BeginChecking(uint64_t total_bytes);
  // `verb` is such as "Saved".
  void BeginCopying(std::string verb, size_t total_clusters);
  void AddBytes(uint64_t bytes);
  void AddClusters(size_t clusters);
  uint64_t bytes() const;  // Of this stage.

 private:
  struct Stage {
    std::string verb;
    uint64_t total_bytes = 0;  // Zero if it goes by clusters.
    size_t total_clusters = 0;
    uint64_t bytes = 0;
    size_t clusters = 0;
  };

  void Begin(Stage stage);
  void Report() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  mutable Mutex mutex_;
  Stage stage_ ABSL_GUARDED_BY(mutex_);
  std::jthread reporter_;
};

}  // namespace coppice::cli
