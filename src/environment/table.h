#pragma once

#include <toml++/toml.h>

#include <chrono>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

absl::StatusOr<toml::table> ParseToml(std::string_view text, const std::string& path);

// "PATH:LINE"
std::string OriginOf(const toml::node& node);
absl::Status ErrorAt(const toml::node& node, std::string_view message);

// Reads a TOML table strictly, with errors that name the line. It refers to the node it was made
// of.
class Table {
 public:
  // A key that is not among `keys` is an error, so that a misspelling does not pass unnoticed. If
  // there is a `short_key`, a string can stand for a table that has only that key.
  static absl::StatusOr<Table> Of(const toml::node& node,
                                  std::initializer_list<std::string_view> keys,
                                  std::string_view short_key = "");

  // Null if it is absent.
  const toml::node* Find(std::string_view key) const;
  // The value's, or the table's if it is absent.
  absl::Status ErrorIn(std::string_view key, std::string_view message) const;

  // Without a `fallback`, the key is required.
  absl::StatusOr<std::string> String(std::string_view key,
                                     std::optional<std::string> fallback = std::nullopt) const;
  absl::StatusOr<int64_t> Integer(std::string_view key, int64_t fallback, int64_t min,
                                  int64_t max) const;
  // A size with a unit, such as "4GiB", in whole MiB.
  absl::StatusOr<uint64_t> Size(std::string_view key, uint64_t fallback, uint64_t min,
                                uint64_t max) const;
  // Seconds, or a duration with a unit, such as "10m". It is at least a second.
  absl::StatusOr<std::chrono::nanoseconds> Duration(std::string_view key,
                                                    std::chrono::seconds fallback,
                                                    std::chrono::seconds max) const;
  // A file's permissions, such as "0644" or 0o644. Null if the key is absent.
  absl::StatusOr<std::optional<uint32_t>> Mode(std::string_view key) const;
  // These take a single value for a list of one, and give an empty list if the key is absent.
  std::vector<const toml::node*> List(std::string_view key) const;
  absl::StatusOr<std::vector<std::string>> Strings(std::string_view key) const;

 private:
  Table(const toml::node& node, std::string_view short_key) : node_(&node), short_key_(short_key) {}

  const toml::node* node_;
  std::string_view short_key_;
};

}  // namespace coppice
