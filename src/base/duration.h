#pragma once

#include <chrono>
#include <string>

#include "base/status.h"

namespace coppice {

// From text such as "200ms", "1h 30m", "2 days" or "1.5". Only a lone number may lack a unit, and
// then it is seconds. The most is a hundred years.
absl::StatusOr<std::chrono::nanoseconds> ParseDuration(const std::string& text);

}  // namespace coppice
