#pragma once

// Gets one download from the outside, and says whose doing a failure is.
//
// An outage must not change a reward in silence, and a policy must not be able to void its episode
// by asking for a broken address. So a failure that lasts is put to a test. Say that /a.deb gives
// status 500 for 30 s. If its origin meanwhile answers something else, the address is broken: that
// is the answer, and it is recorded for every sibling. If not, the origin is down, and the guest
// has been failed. A wildcard lets a policy name origins of its own, so an origin that only a
// wildcard allows, and that has never answered, counts as broken if any other origin answers.
// The origin that is tested is the one that failed, which may be where a redirect led.
// A host that is allowed by name, and that says to ask later, has always failed the guest.
//
// A plain refusal, such as status 403, is tested too. If the origin gives the same for an address
// that it has served before, it is refusing this host and not that address, so it counts as down.

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "coppice/tree.pb.h"
#include "host/outside/reach.h"

namespace coppice {

inline constexpr size_t kPieceBytes = size_t{4} << 20;

// The part of a guest's request that is sent on, and by which its answer is recorded. The reason if
// it is no download: a GET, a HEAD, or the POST with which git fetches.
absl::StatusOr<HttpRequest> AsDownload(const HttpRequest& request);

struct Fetch {
  // Blocks. It gives the answer to record, without its name. PermissionDenied if these rules refuse
  // it, though others might not. Unavailable if the guest has been failed.
  absl::StatusOr<tree::RecordedAnswer> Run() const;

  HttpRequest request;  // From AsDownload.
  std::vector<std::string> allowed;
  Reach reach;
  std::function<bool(const IpAddress&)> may_dial;  // For names that the operator has not named.
  // Stores a piece of the body, and gives its hash.
  std::function<absl::StatusOr<std::string>(std::string)> keep;
  // A URL that this origin has answered before, perhaps at the end of a redirect. It has a query
  // only if they all have.
  std::function<std::optional<std::string>(const Origin&)> known_at;
  // Some that other origins have.
  std::vector<std::string> known_elsewhere;
  // The status with which this request was refused before. The same again is tested at once.
  std::optional<uint32_t> refused_with;
  // An agent may have chosen the address, so a bare 503 does not count as saying to ask later.
  bool agent_acts = false;

  std::chrono::milliseconds patience = std::chrono::seconds(30);  // For retries.
  std::chrono::milliseconds longest_silence = std::chrono::seconds(30);
  std::chrono::milliseconds longest_attempt = std::chrono::minutes(30);
  uint64_t max_body_bytes = uint64_t{4} << 30;
};

// OK if one of the patterns matches. Otherwise it is PermissionDenied, in words for the guest.
absl::Status CheckAllowed(std::span<const std::string> allowed, const std::string& host);

}  // namespace coppice
