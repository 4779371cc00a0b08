#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

namespace coppice {

// Counts a host's processes in a row whose lives were too short for their work, however long they
// lasted. Each took a lease, so a host that keeps failing, and is restarted at once, would look
// alive and keep its clusters. After a few such lives it must stay away for long enough that others
// take over. LifeWatch decides when a life has been long enough.
//
// The count is the length of a file in the host's folder, which even a full disk can change.
class ShortLives {
 public:
  // What a life counts for if it ends during its recoveries. Any other counts for one.
  static constexpr uint64_t kWeightWhileRecovering = 3;

  explicit ShortLives(const std::filesystem::path& folder) : path_(folder / "short-lives") {}

  bool are_too_many() const { return count() >= kTooMany; }
  uint64_t count() const;
  void Set(uint64_t count) const;
  // This process counts as one of them until the count is cleared.
  void Add() const { Set(count() + 1); }
  void Clear() const { Set(0); }

 private:
  static constexpr uint64_t kTooMany = 10;

  const std::filesystem::path path_;
};

}  // namespace coppice
