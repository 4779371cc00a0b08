#include "http/host_patterns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <set>

#include "http/message.h"

namespace coppice {
namespace {

constexpr size_t kMaxPatterns = 256;
constexpr size_t kMaxSetNameBytes = 63;

bool EndsInNumber(std::string_view name) {
  return name.substr(name.rfind('.') + 1).find_first_not_of("0123456789") == std::string::npos;
}

}  // namespace

absl::StatusOr<std::string> ParseHostPattern(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  std::string_view pattern = lower;
  for (const std::string_view scheme : {"https://", "http://"}) {
    if (pattern.starts_with(scheme)) pattern.remove_prefix(scheme.size());
  }
  if (pattern.ends_with('/')) pattern.remove_suffix(1);
  const bool is_wildcard = pattern.starts_with("*.");
  const std::string_view name = pattern.substr(is_wildcard ? 2 : 0);
  const bool has_domain = is_wildcard || name.find('.') != std::string::npos;
  if (pattern == "*" || (IsHostName(name) && has_domain && !EndsInNumber(name))) {
    return std::string(pattern);
  }
  return absl::InvalidArgumentError(fmt::format(
      R"("{}" is not like "example.com", "*.example.com" or "*". It has no port, path or address)",
      absl::CHexEscape(std::string(text.substr(0, 300)))));
}

bool IsSetName(std::string_view text) {
  const auto fits = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  return !text.empty() && text.size() <= kMaxSetNameBytes && absl::ascii_isalpha(text[0]) &&
         std::ranges::all_of(text, fits);
}

absl::StatusOr<std::vector<std::string>> ParseHostPatterns(std::span<const std::string> texts) {
  if (texts.size() > kMaxPatterns) {
    return absl::InvalidArgumentError(
        fmt::format("the list has {} names, and the most is {}", texts.size(), kMaxPatterns));
  }
  std::set<std::string> patterns;
  for (const std::string& text : texts) {
    std::string pattern = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
    if (!IsSetName(pattern)) {
      ASSIGN_OR_RETURN(pattern, ParseHostPattern(text));
    }
    patterns.insert(std::move(pattern));
  }
  return std::vector(patterns.begin(), patterns.end());
}

bool IsRecordingName(std::string_view name) {
  constexpr size_t kMaxBytes = 64;
  return !name.empty() && name.size() <= kMaxBytes && std::ranges::all_of(name, [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.';
  });
}

bool Matches(std::string_view pattern, std::string_view host) {
  return pattern.starts_with('*') ? host.ends_with(pattern.substr(1)) : host == pattern;
}

}  // namespace coppice
