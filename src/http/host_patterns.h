#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

// Patterns of hosts' names: "example.com", "*.example.com" for all the names below that, or "*".
namespace coppice {

// In lower case, and with no scheme or last slash, which users often leave on.
absl::StatusOr<std::string> ParseHostPattern(std::string_view text);
// Whether it is a bare word, such as "debian". That names a set of hosts which an operator defines.
bool IsSetName(std::string_view text);
// Patterns and sets' names: sorted, with each once. There may be 256.
absl::StatusOr<std::vector<std::string>> ParseHostPatterns(std::span<const std::string> texts);

// Up to 64 letters, digits, hyphens, underscores and dots.
bool IsRecordingName(std::string_view name);

bool Matches(std::string_view pattern, std::string_view host);

}  // namespace coppice
