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

bool LacksFix(const Version& version, int patch_in_3_4, int patch_in_3_5) {
  return version < Version{3, 4, patch_in_3_4} ||
         (version >= Version{3, 5, 0} && version < Version{3, 5, patch_in_3_5});
}

}  // namespace

bool IsKnownToLoseWrites(std::string_view version) {
  const std::optional<Version> parsed = ParseVersion(version);
  return parsed && LacksFix(*parsed, 21, 6);
}

bool MayLoseLatestRevision(std::string_view version) {
  const std::optional<Version> parsed = ParseVersion(version);
  return !parsed || LacksFix(*parsed, 32, 14);
}

absl::Status CheckEtcdVersion(std::string_view version, std::string_view subject) {
  if (!IsKnownToLoseWrites(version)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} has version {}, which can lose a write that it has confirmed. {}", subject,
                  version, kSoundEtcdVersions));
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
