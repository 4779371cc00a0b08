#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <future>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "pages/hash.h"

namespace coppice {

// The frames that were made lately from pages in RAM. All the hosts of a group ask for the same
// ones at the same moment, and each is read and compressed for the first alone. Thread-safe.
class FrameCache {
 public:
  // One frame for each hash. One that cannot be had is empty, and is not remembered.
  using Make = absl::FunctionRef<std::vector<std::string>(std::span<const Hash>)>;
  std::vector<std::string> Get(std::span<const Hash> hashes, Make make);

  void Clear();

 private:
  Mutex mutex_;
  absl::flat_hash_map<Hash, std::shared_future<std::string>> frames_ ABSL_GUARDED_BY(mutex_);
  uint64_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace coppice
