#pragma once

#include <cstdint>
#include <string_view>

#include "base/fault_point.h"
#include "base/status.h"

namespace coppice {

// The instruction set of a cluster's machines. Records store these numbers.
enum class Architecture : uint32_t { kRiscv64 = 0, kAmd64 = 1 };

// Whether hosts take amd64 clusters. Gain: users' own programs and images run unchanged. Off in
// the release because what it saves must open for ever, and the machine's definition may still
// change. Turn it on once that is settled (journal/amd64-clusters.md).
inline constexpr bool kOffersAmd64 = kHasTestHooks;

// What users, Debian, Go and container images call it.
std::string_view NameOf(Architecture architecture);

// Also takes what `uname -m` prints, a container's platform such as "linux/amd64", and any case.
absl::StatusOr<Architecture> ParseArchitecture(std::string_view name);

}  // namespace coppice
