#include "base/duration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

namespace coppice {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr char kOfNumbers[] = "0123456789.";
constexpr nanoseconds kLongest = 100 * 365 * 24h;
constexpr std::pair<const char*, nanoseconds> kTimeUnits[] = {
    {"ns", 1ns},
    {"us µs", 1us},
    {"ms", 1ms},
    {"s sec secs second seconds", 1s},
    {"m min mins minute minutes", 1min},
    {"h hr hrs hour hours", 1h},
    {"d day days", 24h},
    {"w week weeks", 7 * 24h},
};

std::optional<nanoseconds> UnitNamed(absl::string_view name) {
  for (const auto& [names, unit] : kTimeUnits) {
    for (const absl::string_view known : absl::StrSplit(names, ' ')) {
      if (known == name) return unit;
    }
  }
  return std::nullopt;
}

// A long double has 64 bits of precision, so an instant that was printed in full is read exactly.
std::optional<long double> SumOfTerms(absl::string_view rest) {
  long double total_ns = 0;
  for (bool is_first = true; is_first || !rest.empty(); is_first = false) {
    const absl::string_view digits = rest.substr(0, rest.find_first_not_of(kOfNumbers));
    rest.remove_prefix(digits.size());
    const absl::string_view name = rest.substr(0, rest.find_first_of(kOfNumbers));
    rest.remove_prefix(name.size());

    long double number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    const std::optional<nanoseconds> unit =
        UnitNamed(is_first && name.empty() ? "s" : absl::StripAsciiWhitespace(name));
    if (error != std::errc() || end != digits.end() || !unit) return std::nullopt;
    total_ns += number * static_cast<long double>(unit->count());
  }
  return total_ns;
}

}  // namespace

absl::StatusOr<nanoseconds> ParseDuration(const std::string& text) {
  const std::optional<long double> total_ns = SumOfTerms(absl::StripAsciiWhitespace(text));
  if (total_ns && *total_ns <= kLongest.count()) return nanoseconds(std::llround(*total_ns));
  return absl::InvalidArgumentError(
      fmt::format("'{}' is not a duration such as 1.5, 200ms, 1h30m or 2d", text));
}

}  // namespace coppice
