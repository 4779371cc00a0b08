#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace coppice {

// Bytes, from text such as "4GiB", "1.5 G" or "4096". K, M, G and T are always powers of 1024.
absl::StatusOr<uint64_t> ParseSize(std::string_view text);

// For a person, such as "1.5 GiB".
std::string FormatSize(uint64_t bytes);

}  // namespace coppice
