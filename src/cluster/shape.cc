#include "cluster/shape.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "protocol/identity.h"

namespace coppice {
namespace {

bool IsHostName(const std::string& name) {
  const auto allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-'; };
  return !name.empty() && name.size() <= protocol::Identity::kMaxNameBytes &&
         absl::ascii_isalpha(name.front()) && name.back() != '-' &&
         std::ranges::all_of(name, allowed);
}

}  // namespace

absl::Status CheckMemberNames(std::span<const std::string> names) {
  if (names.empty() || names.size() > kMaxMembers) {
    return absl::InvalidArgumentError(
        fmt::format("a cluster has 1 to {} machines, not {}", kMaxMembers, names.size()));
  }
  for (const std::string& name : names) {
    if (!IsHostName(name)) {
      return absl::InvalidArgumentError(fmt::format(
          "\"{}\" cannot name a machine: use up to {} letters, digits and inner hyphens, starting "
          "with a letter",
          name, protocol::Identity::kMaxNameBytes));
    }
    if (std::ranges::count(names, name) > 1) {
      return absl::InvalidArgumentError(fmt::format("two machines are named \"{}\"", name));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckEpoch(uint64_t epoch_seconds) {
  if (epoch_seconds >= kFirstEpochSeconds && epoch_seconds <= kLastEpochSeconds) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("the date must be from 2000-01-01 to 2099-12-31");
}

absl::Status CheckWindow(GuestDuration window) {
  if (window >= kMinWindow && window <= kMaxWindow) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("the link latency must be {} to {} ns, not {}",
                                                kMinWindow.count(), kMaxWindow.count(),
                                                window.count()));
}

}  // namespace coppice
