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

// An instant of guest time, in seconds. No digit is left out, so it names the same instant again.
std::string FormatInstant(uint64_t instant_ns);

}  // namespace coppice
