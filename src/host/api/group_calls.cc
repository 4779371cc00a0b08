#include "host/api/group_calls.h"

#include <algorithm>

#include "host/api/request_ids.h"
#include "host/api/tasks.h"
#include "host/rpc/errors.h"

namespace coppice::api {

bool IsOutage(const absl::Status& status) {
  return !status.ok() && ToError(status).reason() == v1::Error::FLEET_UNAVAILABLE;
}

bool IsRefusal(const absl::Status& status) {
  if (status.ok()) return false;
  switch (ToError(status).reason()) {
    case v1::Error::INTERNAL:
    case v1::Error::INVALID_REQUEST:
    case v1::Error::NOT_FOUND:
    case v1::Error::BUDGET_EXCEEDED:
    case v1::Error::DISK_FULL:
    case v1::Error::PROTECTED:
    case v1::Error::DATA_LOSS:
    case v1::Error::QUARANTINED: return true;
    default: return false;
  }
}

absl::Status LeaveOpen(const absl::Status& status) {
  if (!IsRefusal(status)) return status;
  return absl::UnavailableError(fmt::format(
      "the request has begun, and cannot be finished now. Send it again, with the same id, once "
      "this is mended: {}",
      std::string(status.message())));
}

absl::Status CheckUsable(const ClusterParts& host, const tree::ClusterId& id) {
  return host.journal.Read([&](const tree::Tree& tree) -> absl::Status {
    ASSIGN_OR_RETURN(const tree::Node* node, tree.FindLive(id));
    return CheckNotQuarantined(*node);
  });
}

absl::Status OwnersPart::OpenEach(std::vector<tree::ClusterId> ids, const Call& call) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  ASSIGN_OR_RETURN(const auto opened, host_->cluster_table.GetEach(ids, call.still_wanted()));
  for (size_t i = 0; const absl::StatusOr<LoadedClusterPtr>& cluster : opened) {
    RETURN_IF_ERROR(CheckNotBegunIn(*host_, ids[i++], cluster.status(), request_id_));
    cluster.ok() ? clusters_.push_back(*cluster) : unopened_.push_back(cluster.status());
  }
  // A refusal would say that nothing has happened, which is no longer known.
  begun_elsewhere_ |= std::ranges::any_of(clusters_, [&](const LoadedClusterPtr& cluster) {
    return cluster->tasks().MayHaveForgotten(call.attempt().first_sent_revision);
  });
  return absl::OkStatus();
}

bool OwnersPart::HasBegunHere() const {
  return std::ranges::any_of(clusters_, [&](const LoadedClusterPtr& cluster) {
    return cluster->tasks().FindRequest(KeyIn(*cluster)) != nullptr;
  });
}

bool OwnersPart::LivesOnInFork() const {
  return PrunedClusterHad(host_->journal, named_, *request_, request_id_);
}

absl::Status OwnersPart::Admit() const {
  if (begun_elsewhere_ || HasBegunHere() || LivesOnInFork()) return absl::OkStatus();
  if (!unopened_.empty()) return unopened_[0];
  for (const LoadedClusterPtr& cluster : clusters_)
    RETURN_IF_ERROR(CheckUsable(*host_, cluster->id()));
  for (const tree::ClusterId& id : alongside_) RETURN_IF_ERROR(CheckUsable(*host_, id));
  return absl::OkStatus();
}

absl::Status OwnersPart::Fail(const absl::Status& why) const {
  // What a cluster has had under an id that is being reused was another request.
  return (HasBegunHere() || LivesOnInFork()) && !absl::IsInvalidArgument(why) ? LeaveOpen(why)
                                                                              : why;
}

absl::Status OwnersPart::Conclude(std::span<const absl::Status> outcomes) const {
  // An error that says how far a cluster got reveals its clock too.
  RETURN_IF_ERROR(LeaveOpen(ConfirmUnpruned(*host_, clusters_)));
  absl::Status pruned;
  std::vector<absl::Status> left;
  for (size_t i = 0; i < clusters_.size(); ++i) {
    const absl::Status gone = host_->journal.Get(clusters_[i]->id()).status();
    gone.ok() ? left.push_back(outcomes[i]) : pruned.Update(gone);
  }
  for (const absl::Status& why : unopened_) {
    absl::IsNotFound(why) ? pruned.Update(why) : left.push_back(why);
  }
  return left.empty() ? pruned : Combine(left);
}

absl::Status ConfirmUnpruned(const ClusterParts& host, std::vector<LoadedClusterPtr> clusters) {
  const auto is_pruned = [&](const LoadedClusterPtr& cluster) {
    return !host.journal.Get(cluster->id()).ok();
  };
  std::erase_if(clusters, is_pruned);
  for (;;) {
    absl::Status status = host.recorder.ConfirmAnswer(clusters);
    if (!absl::IsNotFound(status) || std::erase_if(clusters, is_pruned) == 0) return status;
  }
}

absl::Status Combine(std::span<const absl::Status> outcomes) {
  if (const auto outage = std::ranges::find_if(outcomes, IsOutage); outage != outcomes.end()) {
    return *outage;
  }
  if (const auto refusal = std::ranges::find_if(outcomes, IsRefusal); refusal != outcomes.end()) {
    return std::ranges::all_of(outcomes, IsRefusal) ? *refusal : LeaveOpen(*refusal);
  }
  for (const absl::Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
  return absl::OkStatus();
}

}  // namespace coppice::api
