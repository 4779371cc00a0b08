#include "environment/table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>

#include "base/duration.h"
#include "base/size.h"
#include "base/units.h"

namespace coppice {
namespace {

constexpr uint32_t kAllPermissions = 07777;

std::optional<uint32_t> ModeInOctal(std::string_view digits) {
  if (digits.starts_with("0o")) digits.remove_prefix(2);
  uint32_t mode = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), mode, 8);
  if (error != std::errc() || end != digits.end() || mode > kAllPermissions) return std::nullopt;
  return mode;
}

// People write chmod's digits, such as 644, and programs write the number, such as 420.
std::optional<uint32_t> ModeInDecimal(int64_t number) {
  if (number < 0 || number > kAllPermissions) return std::nullopt;
  const std::optional<uint32_t> as_chmod = ModeInOctal(std::to_string(number));
  if (!as_chmod || *as_chmod == number) return number;
  // As numbers, these would have the sticky bit, which means nothing for a file.
  return number > 0777 && number <= 777 ? as_chmod : std::nullopt;
}

}  // namespace

absl::StatusOr<toml::table> ParseToml(std::string_view text, const std::string& path) {
  try {
    return toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
}

std::string OriginOf(const toml::node& node) {
  const toml::source_region& source = node.source();
  return fmt::format("{}:{}", source.path ? *source.path : "", source.begin.line);
}

absl::Status ErrorAt(const toml::node& node, std::string_view message) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", OriginOf(node), message));
}

absl::StatusOr<Table> Table::Of(const toml::node& node,
                                std::initializer_list<std::string_view> keys,
                                std::string_view short_key) {
  if (node.is_string() && !short_key.empty()) return Table(node, short_key);
  if (!node.is_table()) {
    return ErrorAt(node,
                   fmt::format("expected a table, with keys from: {}", fmt::join(keys, ", ")));
  }
  for (const auto& [key, value] : *node.as_table()) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    return ErrorAt(value, fmt::format("unknown key \"{}\": the keys here are {}", key.str(),
                                      fmt::join(keys, ", ")));
  }
  return Table(node, short_key);
}

const toml::node* Table::Find(std::string_view key) const {
  if (node_->is_table()) return node_->as_table()->get(key);
  return key == short_key_ ? node_ : nullptr;
}

absl::Status Table::ErrorIn(std::string_view key, std::string_view message) const {
  const toml::node* value = Find(key);
  return ErrorAt(value ? *value : *node_, fmt::format("{}: {}", key, message));
}

absl::StatusOr<std::string> Table::String(std::string_view key,
                                          std::optional<std::string> fallback) const {
  const toml::node* value = Find(key);
  if (!value && fallback) return *std::move(fallback);
  if (!value) return ErrorIn(key, "this key is required");
  if (!value->is_string() || value->as_string()->get().empty()) {
    return ErrorIn(key, "expected a string that is not empty");
  }
  return value->as_string()->get();
}

absl::StatusOr<int64_t> Table::Integer(std::string_view key, int64_t fallback, int64_t min,
                                       int64_t max) const {
  const toml::node* value = Find(key);
  if (!value) return fallback;
  const std::optional<int64_t> number = value->value_exact<int64_t>();
  if (number && *number >= min && *number <= max) return *number;
  return ErrorIn(key, fmt::format("expected a whole number from {} to {}", min, max));
}

absl::StatusOr<uint64_t> Table::Size(std::string_view key, uint64_t fallback, uint64_t min,
                                     uint64_t max) const {
  const toml::node* value = Find(key);
  if (!value) return fallback;
  const absl::StatusOr<uint64_t> bytes = ParseSize(value->value_or(std::string()));
  if (bytes.ok() && *bytes >= min && *bytes <= max) return *bytes / 1_MiB * 1_MiB;
  return ErrorIn(key, fmt::format(R"(expected a size from {} to {}, in quotes, such as "4GiB")",
                                  FormatSize(min), FormatSize(max)));
}

absl::StatusOr<std::chrono::nanoseconds> Table::Duration(std::string_view key,
                                                         std::chrono::seconds fallback,
                                                         std::chrono::seconds max) const {
  const toml::node* value = Find(key);
  if (!value) return fallback;
  const auto duration = ParseDuration(value->is_number() ? fmt::format("{}", value->value_or(0.0))
                                                         : value->value_or(std::string()));
  if (duration.ok() && *duration >= std::chrono::seconds(1) && *duration <= max) return *duration;
  return ErrorIn(key,
                 fmt::format(R"(expected from 1 to {} seconds, such as 90 or "10m")", max.count()));
}

absl::StatusOr<std::optional<uint32_t>> Table::Mode(std::string_view key) const {
  const toml::node* value = Find(key);
  if (!value) return std::nullopt;
  std::optional<uint32_t> mode = ModeInOctal(value->value_or(std::string()));
  if (const toml::value<int64_t>* number = value->as_integer()) {
    const bool is_decimal = number->flags() == toml::value_flags::none;
    mode =
        is_decimal ? ModeInDecimal(number->get()) : ModeInOctal(fmt::format("{:o}", number->get()));
  }
  if (mode) return mode;
  return ErrorIn(key, R"(expected octal digits in quotes, such as "0644")");
}

std::vector<const toml::node*> Table::List(std::string_view key) const {
  const toml::node* value = Find(key);
  if (!value) return {};
  if (!value->is_array()) return {value};
  std::vector<const toml::node*> items;
  for (const toml::node& item : *value->as_array()) items.push_back(&item);
  return items;
}

absl::StatusOr<std::vector<std::string>> Table::Strings(std::string_view key) const {
  std::vector<std::string> strings;
  for (const toml::node* item : List(key)) {
    if (!item->is_string()) return ErrorAt(*item, fmt::format("{}: expected strings", key));
    strings.push_back(item->as_string()->get());
  }
  return strings;
}

}  // namespace coppice
