#include "base/size.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace coppice {
namespace {

constexpr std::array<std::string_view, 5> kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};

}  // namespace

absl::StatusOr<uint64_t> ParseSize(std::string_view text) {
  double number = -1;
  const char* start = std::ranges::find_if_not(text, absl::ascii_isspace);
  const char* end = std::from_chars(start, text.end(), number, std::chars_format::fixed).ptr;
  const std::string unit = absl::AsciiStrToUpper(
      absl::StripAsciiWhitespace({end, static_cast<size_t>(text.end() - end)}));
  for (size_t power = 0; power < kUnits.size(); ++power) {
    const std::string letter(kUnits[power].substr(0, power == 0 ? 0 : 1));
    const bool is_binary = power > 0 && (unit == letter + "I" || unit == letter + "IB");
    if (unit != letter && unit != letter + "B" && !is_binary) continue;
    if (power == 0 && number != std::floor(number)) break;  // Its unit has been left out.
    const double bytes = std::ldexp(number, 10 * static_cast<int>(power));
    if (bytes >= 0 && bytes < 0x1p63) return static_cast<uint64_t>(bytes);
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not a size: write one such as 512MiB or 16GiB", text));
}

std::string FormatSize(uint64_t bytes) {
  auto number = static_cast<double>(bytes);
  size_t power = 0;
  for (; number >= 1024 && power + 1 < kUnits.size(); ++power) number /= 1024;
  return fmt::format("{:g} {}", std::round(number * 10) / 10, kUnits[power]);
}

std::string FormatInstant(uint64_t instant_ns) {
  return fmt::format("{}.{:09}", instant_ns / 1'000'000'000, instant_ns % 1'000'000'000);
}

}  // namespace coppice
