#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "pages/hash.h"

namespace coppice {

// Guesses which host has a blob: the one that last named it. The table has a fixed size and keeps
// no hashes, so a guess may be another blob's, which costs one round trip. Thread-safe.
class LocationHints {
 public:
  void Note(std::span<const Hash> hashes, const std::string& host);
  // Empty if there is no telling.
  std::string Guess(const Hash& hash) const;

 private:
  mutable Mutex mutex_;
  std::vector<std::string> hosts_ ABSL_GUARDED_BY(mutex_) = {""};
  std::vector<uint16_t> slots_ ABSL_GUARDED_BY(mutex_);  // Places in hosts_. A lone host has none.
};

}  // namespace coppice
