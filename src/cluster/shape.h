#pragma once

#include <chrono>
#include <span>
#include <string>

#include "base/status.h"
#include "base/units.h"

// What shapes a cluster may have.
namespace coppice {

inline constexpr int kMaxMembers = 16;
inline constexpr GuestDuration kDefaultWindow = std::chrono::microseconds(200);
inline constexpr GuestDuration kMinWindow = std::chrono::microseconds(1);
inline constexpr GuestDuration kMaxWindow = std::chrono::microseconds(500);
// After 146 years the clock stops, well short of overflow, whatever timer a guest may set. With a
// CPU faster than 1 GHz it stops sooner, at Cluster::end_of_time().
inline constexpr GuestTime kEndOfTime = GuestTimeFromNs(uint64_t{1} << 62);

// There are 1 to kMaxMembers, and each is a different host name.
absl::Status CheckMemberNames(std::span<const std::string> names);
absl::Status CheckWindow(GuestDuration window);

}  // namespace coppice
