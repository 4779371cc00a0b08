#pragma once

#include <cstdint>
#include <filesystem>

#include "base/status.h"

namespace coppice::cli {

// Keeps a download, whose size a guest decides, from filling a disk here. 1 GiB must stay free
// where `place` is, or half of what is free at the start if that is less.
class DiskReserve {
 public:
  explicit DiskReserve(const std::filesystem::path& place);

  // An error if so many more would go into the reserve.
  absl::Status Check(uint64_t more_bytes = 0) const;

 private:
  std::filesystem::path place_;
  uint64_t bytes_;
  uint64_t inodes_;
};

}  // namespace coppice::cli
