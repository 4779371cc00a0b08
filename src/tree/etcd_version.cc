#include "tree/etcd_version.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <optional>

#include "tree/etcd.h"

namespace coppice::tree {
namespace {

using Version = std::array<int, 3>;

// Whatever follows the third number, as in "3.5.0-rc.1", is ignored.
std::optional<Version> ParseVersion(std::string_view text) {
  Version version{};
  for (int& number : version) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc()) return std::nullopt;
    text.remove_prefix(end - text.begin());
    if (text.starts_with('.')) text.remove_prefix(1);
  }
  return version;
}

}  // namespace

bool IsEarlierEtcd(std::string_view version) {
  const std::optional<Version> parsed = ParseVersion(version);
  return parsed && *parsed < Version{3, 7, 0};
}

absl::Status CheckEtcdVersion(std::string_view version, std::string_view subject) {
  if (!IsEarlierEtcd(version)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} has version {}, and this release needs 3.7. {}", subject, version, kHowToUpgradeEtcd));
}

absl::Status CheckVersionsOfMembers(const std::vector<std::string>& addresses,
                                    const Credentials& credentials) {
  // A member that is frozen must not hold up a host's start for long.
  constexpr std::chrono::milliseconds kPatienceWithEach{250};
  Etcd etcd(addresses, credentials);
  bool has_heard = false;
  for (const std::string& address : addresses) {
    const auto status = etcd.AwaitRevisionAt(address, /*goal=*/0, kPatienceWithEach);
    if (!status) continue;
    has_heard = true;
    RETURN_IF_ERROR(CheckEtcdVersion(status->version(), "The member of etcd at " + address));
  }
  if (has_heard) return absl::OkStatus();
  const auto slow = etcd.Status();
  if (!slow.ok()) return absl::UnavailableError(slow.status().message());
  return CheckEtcdVersion(slow->version(), "A member of etcd");
}

}  // namespace coppice::tree
