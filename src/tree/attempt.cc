#include "tree/attempt.h"

#include <absl/strings/cord.h>

#include <algorithm>

#include "tree/keys.h"
#include "tree/plans.h"

namespace coppice::tree {
namespace {

constexpr char kOvertakenPayload[] = "coppice.overtaken";
constexpr char kForgottenPayload[] = "coppice.forgotten";

absl::Status Void(std::string_view why) {
  return absl::UnavailableError(
      fmt::format("The request was held up, and {}. Send it again.", why));
}

bool OverwritesLaterChange(const Tree& tree, const Attempt& attempt, const Writes& writes) {
  const int64_t sent = attempt.sent_revision();
  return std::ranges::any_of(writes.puts, [&](const auto& put) {
    const std::string& key = put.first;
    if (key == keys::kDrains) return tree.RevisionOf(key) > sent;
    return key.starts_with(keys::kNodes) &&
           tree.RevisionOfSettings(key.substr(keys::kNodes.size())) > sent;
  });
}

}  // namespace

bool WasRefused(const Tree& tree, const Attempt& attempt) {
  const auto found = tree.requests().find(attempt.request_id);
  if (found == tree.requests().end() || found->second.refused_attempts() == 0) return false;
  if (tree.RevisionOf(keys::Of(keys::kRequests, attempt.request_id)) > attempt.sent_revision())
    return true;
  // A request with a chosen id may be sent anew, and its attempts are then counted from the start.
  return attempt.request_id.starts_with(kRandomIdPrefix) &&
         attempt.number + 1 < found->second.refused_attempts();
}

absl::Status CheckAttempt(const Tree& tree, const Attempt& attempt, Writes& writes) {
  if (attempt.host.empty()) return absl::OkStatus();
  if (attempt.caller_has_gone && *attempt.caller_has_gone) return Void("its caller has gone");
  const std::string alive = keys::Of(keys::kAlive, attempt.host);
  const int64_t leased = tree.RevisionOf(alive);
  if (leased == 0 || leased > attempt.revision) {
    return Void(fmt::format("host {} has been out of touch with etcd", attempt.host));
  }
  if (WasRefused(tree, attempt)) return Overtaken("another attempt at it has been refused");
  if (std::chrono::steady_clock::now() > attempt.timely_until &&
      OverwritesLaterChange(tree, attempt, writes)) {
    return Overtaken("another request has changed the same thing");
  }
  writes.expected[alive] = leased;
  return absl::OkStatus();
}

absl::Status CheckAttemptOn(const Tree& tree, const Attempt& attempt,
                            std::span<const ClusterId> ids) {
  Writes writes;
  for (const ClusterId& id : ids) writes.puts[keys::Of(keys::kNodes, id)];
  return CheckAttempt(tree, attempt, writes);
}

bool WasOvertaken(const absl::Status& status) {
  return status.GetPayload(kOvertakenPayload).has_value();
}

absl::Status AsOvertaken(absl::Status status) {
  status.SetPayload(kOvertakenPayload, {});
  return status;
}

absl::Status Overtaken(std::string_view why) { return AsOvertaken(Void(why)); }

absl::Status Forgotten() {
  absl::Status status = absl::FailedPreconditionError(
      "this request was first sent too long ago: hosts remember one for ten minutes. It may have "
      "run then, and has not been run again. See what it did before you repeat it under a new id");
  status.SetPayload(kForgottenPayload, {});
  return status;
}

bool WasForgotten(const absl::Status& status) {
  return status.GetPayload(kForgottenPayload).has_value();
}

absl::Status CheckNotForgotten(const Tree& tree, Group::Kind kind, int64_t first_sent_revision) {
  const auto& revisions = tree.forgotten_requests().revisions();
  const auto latest = revisions.find(kind);
  if (latest != revisions.end() && first_sent_revision < latest->second) return Forgotten();
  return absl::OkStatus();
}

// The record is a claim, and one on no cluster unless the request had made one. So it keeps the id
// from nobody, and builds that know no refusals take it for a claim that has lapsed.
absl::Status PlanRefusal(const Tree& tree, const Attempt& attempt, Writes& writes) {
  const std::string key = keys::Of(keys::kRequests, attempt.request_id);
  const int64_t recorded = tree.RevisionOf(key);
  const Group* first = tree.FindRequest(attempt.request_id);
  if (first != nullptr && first->kind() != Group::INPUT) {
    return recorded > attempt.revision ? Void("another attempt at it has been carried out")
                                       : absl::OkStatus();
  }

  Group claim = first != nullptr ? *first : Group();
  claim.set_request_id(attempt.request_id);
  claim.set_kind(Group::INPUT);
  claim.set_refused_attempts(attempt.number + 1);
  writes.expected[key] = recorded;
  if (recorded != 0) {
    const uint32_t before = tree.requests().at(attempt.request_id).refused_attempts();
    claim.set_refused_attempts(std::max(before, claim.refused_attempts()));
    Guard(tree, writes);  // The collector may be about to delete the record.
  }
  writes.Put(key, claim);
  return absl::OkStatus();
}

}  // namespace coppice::tree
