#pragma once

#include <algorithm>
#include <filesystem>

#include "base/units.h"

namespace coppice {

// What a host leaves free on its disk. The journal may be on the same disk, and it needs room to
// record the prunes that would free some.
inline uint64_t ReserveBytes(const std::filesystem::space_info& space) {
  return std::min<uint64_t>(256_MiB, space.capacity / 8);
}

// How much may be written to the folder's disk before it counts as full, with a margin.
inline uint64_t RoomBeyondReserve(const std::filesystem::path& folder) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  // As a write does, this takes a disk that will not say for one that has room.
  if (error) return INT64_MAX;
  return space.available - std::min<uint64_t>(space.available, ReserveBytes(space) * 3 / 2);
}

}  // namespace coppice
