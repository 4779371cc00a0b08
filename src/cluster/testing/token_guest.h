#pragma once

#include <cstdint>

// What token_guest.cc and its tests agree on.
namespace token_guest {

inline constexpr uint64_t kLatencyNs = 200'000;
inline constexpr uint64_t kAuditPeriodNs = 4 * kLatencyNs;
// Where in its memory a member keeps the number of the last audit that it added up.
inline constexpr uint64_t kLastAuditOffset = 8 << 20;

}  // namespace token_guest
