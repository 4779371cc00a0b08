#pragma once

#include <chrono>
#include <span>
#include <string>

#include "base/status.h"
#include "base/units.h"

// What shapes a cluster may have.
namespace coppice {

inline constexpr int kMaxMembers = 64;
inline constexpr int kMaxMembersBeforeVersion7 = 16;
using MemberSet = uint64_t;  // A bit for each member.
constexpr MemberSet SetOfMember(int member) { return MemberSet{1} << member; }
constexpr MemberSet SetOfFirst(int count) { return count == 0 ? 0 : ~MemberSet{0} >> (64 - count); }

// A cluster is powered on from 2000 to 2099. With these bounds on the sum of a machine's jumps and
// skews, its wall clock starts between 1975 and 2200, all of which Linux can show.
inline constexpr uint64_t kFirstEpochSeconds = 946'684'800;
inline constexpr uint64_t kLastEpochSeconds = 4'102'444'799;
inline constexpr GuestDuration kMostClockLag = std::chrono::years(25);
inline constexpr GuestDuration kMostClockLead = std::chrono::years(100);

inline constexpr GuestDuration kDefaultWindow = std::chrono::microseconds(200);
inline constexpr GuestDuration kMinWindow = std::chrono::microseconds(1);
inline constexpr GuestDuration kMaxWindow = std::chrono::microseconds(500);
// After 146 years the clock stops, well short of overflow, whatever timer a guest may set. With a
// CPU faster than 1 GHz it stops sooner, at Cluster::end_of_time().
inline constexpr GuestTime kEndOfTime = GuestTimeFromNs(uint64_t{1} << 62);

// There are 1 to kMaxMembers, and each is a different host name.
absl::Status CheckMemberNames(std::span<const std::string> names);
absl::Status CheckWindow(GuestDuration window);
absl::Status CheckEpoch(uint64_t epoch_seconds);

}  // namespace coppice
