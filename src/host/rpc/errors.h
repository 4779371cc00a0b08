#pragma once

#include <fmt/format.h>

#include <chrono>
#include <optional>

#include "base/status.h"
#include "coppice/v1/coppice.pb.h"

namespace coppice {

inline constexpr char kErrorTrailer[] = "coppice-error-bin";
// How many times a client has sent this request before, in decimal. Absent means never.
inline constexpr char kAttemptHeader[] = "coppice-attempt";
// A trailer of every reply: the host's revision. A client sends the latest
// that it has had as a header, which shows that the request is no older (tree/attempt.h).
inline constexpr char kSeenHeader[] = "coppice-seen";
// A trailer of every reply. A client sends back the one of the latest write (tree/receipts.h).
inline constexpr char kReceiptHeader[] = "coppice-receipt";
// A trailer of every reply, which names the host's process. As a header, it says that this process
// has accepted the client's receipt before.
inline constexpr char kProcessHeader[] = "coppice-process";
// A trailer that says that the receipt was refused. It is "repeat" if the request may have run.
inline constexpr char kRefusedReceiptTrailer[] = "coppice-refused-receipt";
// A trailer of every reply: tree::kProtocol. Clients ask for no change of hosts that lack it.
inline constexpr char kProtocolTrailer[] = "coppice-protocol";
// The same in every attempt at a request: see tree::Attempt::first_sent_revision.
inline constexpr char kFirstSentHeader[] = "coppice-first-sent";
// A trailer of every reply: "ID/TOKEN", of the fleet and of its latest restore. As a header it says
// whose revision kFirstSentHeader is.
inline constexpr char kFleetHeader[] = "coppice-fleet";
// An id that the client drew, and how often this request has been overtaken: "ID COUNT".
inline constexpr char kClientHeader[] = "coppice-client";
// A trailer that says that the request may be sent again at once, with this reply's kSeenHeader.
inline constexpr char kOvertakenTrailer[] = "coppice-overtaken";

// A status that reaches the client with this reason, and the gRPC code that goes with it.
absl::Status Refusal(v1::Error::Reason reason, const std::string& message);

template <typename... Arguments>
absl::Status Refuse(v1::Error::Reason reason, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  return Refusal(reason, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Marks Unavailable as the failure of a request that was being served. Any other status is
// unchanged.
absl::Status AsInterruption(absl::Status status);

// For an Unavailable status: see v1::Error::owner_out_of_reach.
absl::Status AsOutOfReach(absl::Status status);
bool IsOutOfReach(const absl::Status& status);

// Unavailable, so that the client sends its request again as first sent at `revision`.
absl::Status NotRunBy(int64_t revision);

// What a refusal for want of room says about asking again.
struct Retry {
  std::chrono::nanoseconds after = {};
  bool could_fit = false;          // Once other clusters have gone.
  bool needs_absent_host = false;  // It could fit only if a host that is down came back.
};
absl::Status WithRetry(absl::Status refusal, Retry retry);
std::optional<Retry> RetryOf(const absl::Status& status);

// Gives an engine's refusal for want of memory its reason, and passes on any other status.
absl::Status AsBudgetRefusal(const absl::Status& status);

// What a client is told of `status`. One that no Refusal made gets the usual reason for its code.
v1::Error ToError(const absl::Status& status);

// The reverse, for an error that another host gave.
absl::Status FromError(const v1::Error& error);

absl::StatusCode CodeOf(v1::Error::Reason reason);

// Protobuf refuses a string that is not UTF-8, and a guest may print anything.
std::string PrintableText(std::string text);

}  // namespace coppice
