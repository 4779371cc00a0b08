#pragma once

#include <absl/cleanup/cleanup.h>

#include <set>
#include <string>

#include "host/rpc/loop.h"

namespace coppice {

// Makes fibers that work on the same thing, such as a request and its retry, take turns.
class KeyedMutex {
 public:
  // Waits for the turn, which lasts as long as the result. The empty key never waits.
  [[nodiscard]] auto Take(const std::string& key) {
    if (!key.empty()) freed_.Await([&] { return taken_.insert(key).second; });
    return absl::Cleanup([this, key] {
      taken_.erase(key);
      freed_.Notify();
    });
  }

 private:
  std::set<std::string> taken_;
  Condition freed_;
};

// Lets only so many fibers do something at once.
class Semaphore {
 public:
  explicit Semaphore(int count) : free_(count) {}

  [[nodiscard]] auto Take() {
    freed_.Await([this] { return free_ > 0; });
    --free_;
    return absl::Cleanup([this] {
      ++free_;
      freed_.Notify();
    });
  }

 private:
  int free_;
  Condition freed_;
};

}  // namespace coppice
