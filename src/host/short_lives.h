#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

namespace coppice {

// Counts a host's processes in a row that ended soon after they set out to register. Each took a
// lease, so a host that keeps failing, and is restarted at once, would look alive and keep its
// clusters. After a few of them it must stay away for long enough that others take over.
//
// The count is the length of a file in the host's folder, which even a full disk can change.
class ShortLives {
 public:
  static constexpr std::chrono::seconds kShorterThan{5};
  // A lease, and the longest that other hosts wait after it has lapsed (see Failover).
  static constexpr std::chrono::seconds kStayAwayFor{30};

  explicit ShortLives(const std::filesystem::path& folder) : path_(folder / "short-lives") {}

  bool are_too_many() const { return count() >= kTooMany; }
  // This process counts as one of them until the count is cleared.
  void Add() const { Set(count() + 1); }
  void Clear() const { Set(0); }

 private:
  static constexpr uint64_t kTooMany = 10;

  uint64_t count() const;
  void Set(uint64_t count) const;

  const std::filesystem::path path_;
};

}  // namespace coppice
