#include "tree/membership.h"

#include <spdlog/spdlog.h>

#include "tree/journal_parts.h"
#include "tree/keys.h"
#include "tree/protocol.h"

namespace coppice::tree {

using Company = Writer::Company;

absl::Status Membership::RemoveHost(const std::string& name, const std::string& request_id,
                                    uint64_t request_digest, const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    return planner.RemoveHost(name, request_id, request_digest).status();
  };
  return parts_->Commit(plan, Company::kAlone, attempt);
}

absl::StatusOr<bool> Membership::Accuse(const std::string& host) {
  RETURN_IF_ERROR(Health());
  const int64_t own_revision = parts_->AliveRevision();
  return own_revision != 0 ? parts_->registration->Accuse(host, own_revision) : false;
}

absl::StatusOr<bool> Membership::Expel(const std::string& host, int64_t revision) {
  RETURN_IF_ERROR(Health());
  const int64_t own_revision = parts_->AliveRevision();
  return own_revision != 0 ? parts_->registration->Expel(host, revision, own_revision) : false;
}

absl::StatusOr<bool> Membership::HasRenewedWithin(const std::string& host,
                                                  std::chrono::seconds span) {
  return parts_->registration->HasRenewedWithin(host, span);
}

absl::Status Membership::Adopt(const std::string& from_host,
                               std::span<const Reassignment> bequests) {
  return parts_->CommitInBatches(
      bequests, [&](Planner planner, auto batch) { return planner.Adopt(from_host, batch); });
}

absl::Status Membership::EvictOutdatedHosts() {
  for (const std::string& name : Read(OutdatedHosts)) {
    RETURN_IF_ERROR(parts_->Commit([&](Planner planner) {
      PlanEviction(planner.tree, name, planner.writes);
      return absl::OkStatus();
    }));
    spdlog::warn("{} runs an earlier build, and was evicted. Install this build there", name);
  }
  return absl::OkStatus();
}

absl::Status Membership::HandOver(std::span<const ClusterId> ids, const std::string& to_host) {
  return parts_->Commit([&](Planner planner) { return planner.HandOver(ids, to_host); });
}

absl::Status Membership::SetDrained(const std::string& host, bool drained, const Attempt& attempt) {
  return parts_->Commit([&](Planner planner) { return planner.SetDrained(host, drained); },
                        Company::kAlone, attempt);
}

absl::Status Membership::FinishDrain(const std::string& host, int64_t drain_revision) {
  return parts_->Commit([&](Planner planner) { return planner.FinishDrain(host, drain_revision); });
}

absl::Status Membership::RecordLeaving() {
  return parts_->Commit([&](Planner planner) {
    const std::string& name = parts_->name();
    if (!planner.tree.IsLeaving(name)) planner.writes.puts[keys::Of(keys::kLeaving, name)];
    return absl::OkStatus();
  });
}

}  // namespace coppice::tree
