#include "host/api/refusals.h"

#include "host/api/request_ids.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"

namespace coppice::api {
namespace {

bool CanBeRecorded(const Call& call) {
  const std::string& id = call.attempt().request_id;
  return !call.forwarded() && !call.abandoned() && !id.empty() && CheckRequestId(id).ok();
}

absl::Status JournalRefusal(const TreeParts& host, const tree::Attempt& attempt) {
  return WhileJournalAnswers(host.journal, [&host, attempt] {
    const auto slot = host.background_writes.Take();
    return WithEtcd([&] { return host.journal.RecordRefusal(attempt); });
  });
}

}  // namespace

absl::Status SettleRefusal(const TreeParts& host, const Call& call, absl::Status outcome) {
  if (outcome.ok() || !CanBeRecorded(call)) return outcome;
  if (ToError(outcome).reason() == v1::Error::FLEET_UNAVAILABLE) return outcome;
  const tree::Attempt& attempt = call.attempt();
  // Whoever chose an id may repeat it without saying so.
  const bool may_be_repeat = !attempt.request_id.starts_with(tree::kRandomIdPrefix);
  if (attempt.number > 0 || may_be_repeat) RETURN_IF_ERROR(JournalRefusal(host, attempt));
  return outcome;
}

absl::StatusOr<bool> RecordRefusalOfInput(const TreeParts& host, Call& call,
                                          const absl::Status& outcome) {
  // Any other refusal would meet the earlier attempt too.
  const bool may_pass = absl::IsFailedPrecondition(outcome) || absl::IsResourceExhausted(outcome);
  if (!may_pass || call.attempt().number == 0 || !CanBeRecorded(call)) return false;
  RETURN_IF_ERROR(JournalRefusal(host, call.attempt()));
  call.ArriveAgain(host.journal.revision());
  return true;
}

absl::Status WithdrawAttempts(const TreeParts& host, const std::string& request_id) {
  if (request_id.empty()) return Refuse(v1::Error::INVALID_REQUEST, "name the request to cancel");
  RETURN_IF_ERROR(CheckRequestId(request_id));
  tree::Attempt attempt = host.journal.NewAttempt();
  attempt.request_id = request_id;
  return JournalRefusal(host, attempt);
}

absl::Status CheckNotRefused(const TreeParts& host, const Call& call) {
  const bool was_refused = host.journal.Read(
      [&](const tree::Tree& tree) { return tree::WasRefused(tree, call.attempt()); });
  return was_refused ? host.journal.CheckAttempt(call.attempt()) : absl::OkStatus();
}

void RenewAttempt(const TreeParts& host, Call& call) {
  const int64_t revision = host.journal.revision();
  const bool was_refused = host.journal.Read(
      [&](const tree::Tree& tree) { return tree::WasRefused(tree, call.attempt()); });
  if (!call.forwarded() && !was_refused) call.ArriveAgain(revision);
}

}  // namespace coppice::api
