#include "host/rpc/errors.h"

#include <absl/strings/cord.h>
#include <absl/strings/numbers.h>

#include "base/cause.h"
#include "base/not_found.h"
#include "tree/attempt.h"

namespace coppice {
namespace {

using absl::StatusCode;
using v1::Error;

constexpr char kReasonPayload[] = "coppice.v1.Error.Reason";
constexpr char kInterruptedPayload[] = "coppice.v1.Error.interrupted";
constexpr char kOutOfReachPayload[] = "coppice.v1.Error.owner_out_of_reach";
constexpr char kNotRunPayload[] = "coppice.v1.Error.not_run_by_revision";
constexpr char kRetryAfterPayload[] = "coppice.retry_after_ns";
constexpr char kAbsentHostPayload[] = "coppice.needs_absent_host";
constexpr char kCouldFitPayload[] = "coppice.could_fit";

// The first reason with a code is that code's usual reason.
constexpr std::pair<Error::Reason, StatusCode> kCodes[] = {
    {Error::INVALID_REQUEST, StatusCode::kInvalidArgument},
    {Error::BAD_ENVIRONMENT, StatusCode::kInvalidArgument},
    {Error::NOT_FOUND, StatusCode::kNotFound},
    {Error::DISK_FULL, StatusCode::kResourceExhausted},
    {Error::BUDGET_EXCEEDED, StatusCode::kResourceExhausted},
    {Error::OVERLOADED, StatusCode::kResourceExhausted},
    {Error::QUOTA_EXCEEDED, StatusCode::kResourceExhausted},
    {Error::PERMISSION_DENIED, StatusCode::kPermissionDenied},
    {Error::PROTECTED, StatusCode::kFailedPrecondition},
    {Error::PAUSED, StatusCode::kFailedPrecondition},
    {Error::MACHINE_DOWN, StatusCode::kFailedPrecondition},
    {Error::AGENT_DOWN, StatusCode::kFailedPrecondition},
    {Error::QUARANTINED, StatusCode::kFailedPrecondition},
    {Error::RESULT_LOST, StatusCode::kFailedPrecondition},
    {Error::OUTSIDE_UNAVAILABLE, StatusCode::kFailedPrecondition},
    {Error::OUTPUT_LIMIT, StatusCode::kOutOfRange},
    {Error::TASK_FAILED, StatusCode::kAborted},
    {Error::CANCELLED, StatusCode::kAborted},
    {Error::DATA_LOSS, StatusCode::kDataLoss},
    {Error::FLEET_UNAVAILABLE, StatusCode::kUnavailable},
    {Error::FLEET_UNAVAILABLE, StatusCode::kDeadlineExceeded},
    {Error::FLEET_UNAVAILABLE, StatusCode::kCancelled},
    {Error::DEADLINE_EXCEEDED, StatusCode::kDeadlineExceeded},
};

Error::Reason ReasonOf(const absl::Status& status) {
  if (tree::WasForgotten(status)) return Error::RESULT_LOST;
  Error::Reason stated = Error::INTERNAL;
  if (const auto name = status.GetPayload(kReasonPayload)) {
    if (Error::Reason_Parse(std::string(*name), &stated)) return stated;
  }
  if (CauseOf(status) == Cause::kOverQuota) return Error::QUOTA_EXCEEDED;
  if (absl::IsPermissionDenied(status)) return Error::INTERNAL;  // The host's, such as to a file.
  for (const auto& [reason, code] : kCodes) {
    if (code == status.code()) return reason;
  }
  return Error::INTERNAL;
}

}  // namespace

absl::StatusCode CodeOf(Error::Reason reason) {
  for (const auto& [listed, code] : kCodes) {
    if (listed == reason) return code;
  }
  return StatusCode::kInternal;
}

absl::Status Refusal(Error::Reason reason, const std::string& message) {
  absl::Status status(CodeOf(reason), message);
  status.SetPayload(kReasonPayload, absl::Cord(Error::Reason_Name(reason)));
  return status;
}

absl::Status AsInterruption(absl::Status status) {
  if (absl::IsUnavailable(status)) status.SetPayload(kInterruptedPayload, {});
  return status;
}

absl::Status AsOutOfReach(absl::Status status) {
  status.SetPayload(kOutOfReachPayload, {});
  return status;
}

bool IsOutOfReach(const absl::Status& status) {
  return status.GetPayload(kOutOfReachPayload).has_value();
}

absl::Status NotRunBy(int64_t revision) {
  absl::Status status = absl::UnavailableError("the request is still waiting. Send it again");
  status.SetPayload(kNotRunPayload, absl::Cord(std::to_string(revision)));
  return status;
}

absl::Status WithRetry(absl::Status refusal, Retry retry) {
  refusal.SetPayload(kRetryAfterPayload, absl::Cord(std::to_string(retry.after.count())));
  if (retry.could_fit) refusal.SetPayload(kCouldFitPayload, absl::Cord());
  if (retry.needs_absent_host) refusal.SetPayload(kAbsentHostPayload, absl::Cord());
  return refusal;
}

std::optional<Retry> RetryOf(const absl::Status& status) {
  const auto after = status.GetPayload(kRetryAfterPayload);
  int64_t after_ns = 0;
  if (!after || !absl::SimpleAtoi(std::string(*after), &after_ns)) return std::nullopt;
  return Retry{std::chrono::nanoseconds(after_ns), status.GetPayload(kCouldFitPayload).has_value(),
               status.GetPayload(kAbsentHostPayload).has_value()};
}

absl::Status AsBudgetRefusal(const absl::Status& status) {
  if (!absl::IsResourceExhausted(status)) return status;
  return Refusal(v1::Error::BUDGET_EXCEEDED, std::string(status.message()));
}

Error ToError(const absl::Status& status) {
  Error error;
  error.set_reason(ReasonOf(status));
  error.set_message(PrintableText(std::string(status.message())));
  if (const auto name = status.GetPayload(kMissingPayload)) {
    if (Error::Missing what{}; Error::Missing_Parse(std::string(*name), &what))
      error.set_missing(what);
  }
  error.set_interrupted(status.GetPayload(kInterruptedPayload).has_value());
  error.set_blob_unheld(CauseOf(status) == Cause::kBlobUnheld);
  error.set_owner_out_of_reach(IsOutOfReach(status));
  if (const auto retry = RetryOf(status)) error.set_retry_after_us(retry->after.count() / 1000);
  const std::string not_run(status.GetPayload(kNotRunPayload).value_or(absl::Cord()));
  if (int64_t revision = 0; absl::SimpleAtoi(not_run, &revision)) {
    error.set_not_run_by_revision(revision);
  }
  return error;
}

absl::Status FromError(const Error& error) {
  if (error.not_run_by_revision() != 0) return NotRunBy(error.not_run_by_revision());
  absl::Status status = Refusal(error.reason(), error.message());
  if (error.blob_unheld()) status = WithCause(status, Cause::kBlobUnheld);
  if (error.missing() != Error::OTHER)
    return WithMissing(status, Error::Missing_Name(error.missing()));
  if (error.interrupted()) return AsInterruption(status);
  if (error.retry_after_us() == 0) return status;
  return WithRetry(status, {.after = std::chrono::microseconds(error.retry_after_us())});
}

std::string PrintableText(std::string text) {
  for (size_t valid = 0; valid < text.size(); text[valid] = '?') {
    valid += google::protobuf::internal::UTF8SpnStructurallyValid(
        {text.data() + valid, text.size() - valid});
    if (valid == text.size()) break;
  }
  return text;
}

}  // namespace coppice
