#include "environment/date.h"

#include <absl/time/time.h>

#include <sstream>

#include "cluster/shape.h"
#include "environment/environment_file.h"
#include "protocol/identity.h"

namespace coppice {
namespace {

// TOML has dates of its own, so the quotes may be left out.
absl::StatusOr<uint64_t> ParseDate(const toml::node& node) {
  std::ostringstream text;
  node.is_string() ? text << node.as_string()->get() : text << toml::node_view(node);
  for (const char* form : {"%Y-%m-%d", "%Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (!absl::ParseTime(form, text.str(), &time, nullptr)) continue;
    const auto seconds = static_cast<uint64_t>(absl::ToUnixSeconds(time));
    if (CheckEpoch(seconds).ok()) return seconds;
  }
  return ErrorAt(node,
                 R"(date: expected a day from 2000 to 2099, such as "2027-01-10", or a time with )"
                 R"(its zone, such as "2027-01-10T09:30:00Z")");
}

}  // namespace

absl::StatusOr<std::optional<uint64_t>> ReadStatedDate(const Table& top) {
  const toml::node* date = top.Find(kDateKey);
  if (date == nullptr) return std::nullopt;
  return ParseDate(*date);
}

absl::StatusOr<uint64_t> ReadPinnedDate(const std::filesystem::path& folder) {
  if (!std::filesystem::exists(folder / kLockFile)) return protocol::Identity::kDefaultEpochSeconds;
  ASSIGN_OR_RETURN(const toml::table pins, ParseBoundedToml(folder / kLockFile));
  const toml::node* date = pins.get(kDateKey);
  if (date == nullptr) return protocol::Identity::kDefaultEpochSeconds;
  return ParseDate(*date);
}

}  // namespace coppice
