#include "cli/old_hosts.h"

#include <regex>

namespace coppice::cli {

absl::Status CheckNotFromOldHost(const v1::Error& error) {
  // A guest can choose the text of errors of other reasons.
  if (error.reason() != v1::Error::DATA_LOSS && error.reason() != v1::Error::INVALID_REQUEST)
    return {};
  static const std::regex kReport(
      R"((cluster \w+ cannot be recovered: |[^:]+ is not a whole export: )?)"
      R"((its history was recorded by|[\w-]+/registers is not from) machine version)");
  const std::string start =
      error.message().substr(0, 500);  // std::regex recurses for each character.
  if (!std::regex_search(start, kReport, std::regex_constants::match_continuous)) return {};
  if (start.starts_with("cluster ")) {
    return absl::UnavailableError(
        "The cluster's host is too old for its machine version. Nothing is lost: it moves to a "
        "newer host as soon as one has room. If there is none, upgrade a host.");
  }
  return absl::InvalidArgumentError(
      "The request needs a later machine version than its host runs. Upgrade every host: `coppice "
      "hosts` shows which are left.");
}

}  // namespace coppice::cli
