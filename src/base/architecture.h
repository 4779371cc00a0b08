#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace coppice {

// The instruction set of a cluster's machines. Records store these numbers.
enum class Architecture : uint32_t { kRiscv64 = 0, kAmd64 = 1 };

// What users, Debian, Go and container images call it.
std::string_view NameOf(Architecture architecture);

// Also takes what `uname -m` prints, a container's platform such as "linux/amd64", and any case.
absl::StatusOr<Architecture> ParseArchitecture(std::string_view name);

}  // namespace coppice
