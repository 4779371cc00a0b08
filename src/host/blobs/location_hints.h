#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "pages/hash.h"

namespace coppice {

// Guesses which host has a blob: the one that last named it. The table has a fixed size and keeps
// 16 bits of each hash, so it forgets some blobs, and seldom takes one for another. Thread-safe.
class LocationHints {
 public:
  void Note(std::span<const Hash> hashes, const std::string& host);
  // Empty if there is no telling.
  std::string Guess(const Hash& hash) const;

 private:
  struct Slot {
    uint16_t host = 0;  // Its place in hosts_.
    uint16_t tag = 0;
  };

  mutable Mutex mutex_;
  std::vector<std::string> hosts_ ABSL_GUARDED_BY(mutex_) = {""};
  std::vector<Slot> slots_ ABSL_GUARDED_BY(mutex_);  // A lone host has none.
};

}  // namespace coppice
