#pragma once

#include <absl/strings/cord.h>

#include <cstdint>
#include <string>

#include "base/status.h"

namespace coppice {

// What lies behind an error, for callers that must tell it from others with the same code. It
// travels from the engine to the daemon, and kBlobUnheld also between hosts. An error that is made
// anew from another's message, as by WithContext, has none.
enum class Cause : uint8_t {
  kNone,
  kReplayDiverged,  // A replay gave something else than the first run did.
  kPageLost,        // A cluster needed a page that is in no store, and has ended.
  kBlobUnheld,      // No host that answered has a blob.
  kOverQuota,       // A user may have no more.
};

inline constexpr char kCausePayload[] = "coppice.Cause";

inline absl::Status WithCause(absl::Status status, Cause cause) {
  if (cause == Cause::kNone) return status;
  status.SetPayload(kCausePayload, absl::Cord(std::string(1, static_cast<char>(cause))));
  return status;
}

inline Cause CauseOf(const absl::Status& status) {
  const auto payload = status.GetPayload(kCausePayload);
  return payload ? static_cast<Cause>((*payload)[0]) : Cause::kNone;
}

// The same message and cause, as an error that may pass.
inline absl::Status AsUnavailable(const absl::Status& error) {
  return WithCause(absl::UnavailableError(error.message()), CauseOf(error));
}

// DataLoss, which says `how` the replay differs.
inline absl::Status ReplayDiverged(const std::string& how) {
  return WithCause(absl::DataLossError("the replay has diverged: " + how), Cause::kReplayDiverged);
}

}  // namespace coppice
