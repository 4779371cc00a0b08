#pragma once

#include <map>
#include <memory>

#include "coppice/engine.pb.h"
#include "host/rpc/loop.h"
#include "http/message.h"

namespace coppice {

inline constexpr size_t kMaxNotedUrlBytes = 1024;  // An OutsideExchange keeps no more of a URL.

// A guest's request to the outside, whose answer its cluster's clock waits for (cluster/gateway.h).
struct HeldRequest {
  // What the host remembers of it so far.
  OutsideExchange Describe() const;
  // The input that answers it, with its `exchange`. If the body has more bytes than these, they
  // must follow in sequels.
  absl::StatusOr<Input> Answer(OutsideExchange::Source source, uint32_t status,
                               const HttpHeaders& headers, std::string_view body,
                               uint64_t whole_body_bytes = 0) const;
  // The same for an answer in Coppice's own words. Siblings must be given the same `reason`.
  Input OwnAnswer(OutsideExchange::Source source, uint32_t status, const std::string& reason) const;

  uint64_t number = 0;
  uint64_t instant_ns = 0;
  uint32_t gateway = 0;  // Its index among the members.
  OutsideRules rules;
  absl::StatusOr<HttpRequest> http;
  bool is_sequel = false;  // The host wrote it, as the sequel of an earlier answer.
  WallClock::time_point since = WallClock::now();
  bool is_hosts = false;  // The host has begun to answer it, so no client gets it.
};

using HeldRequests = std::map<uint64_t, std::shared_ptr<HeldRequest>>;  // By number.

HeldRequests ParseHeld(const engine::Held& held, uint64_t instant_ns);
// A well-formed one that has waited for long enough to tell an operator of, or null.
const HeldRequest* FindLongHeld(const HeldRequests& requests);

}  // namespace coppice
