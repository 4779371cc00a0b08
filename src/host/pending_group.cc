#include "host/pending_group.h"

#include "host/errors.h"

namespace coppice {

PendingGroup::PendingGroup(Residents& residents, size_t count, tree::Settings settings)
    : residents_(residents), settings_(std::move(settings)) {
  members_.reserve(count);
  while (members_.size() < count) members_.push_back(residents_.Add(tree::NewClusterId()));
}

PendingGroup::~PendingGroup() {
  for (const ResidentPtr& member : members_) {
    residents_.Remove(member->id(), absl::NotFoundError("the fork was refused"));
  }
}

std::vector<tree::ClusterId> PendingGroup::ids() const {
  std::vector<tree::ClusterId> ids;
  ids.reserve(members_.size());
  for (const ResidentPtr& member : members_) ids.push_back(member->id());
  return ids;
}

engine::Start PendingGroup::StartRequest() const {
  engine::Start start = StartWith(settings_);
  for (const ResidentPtr& member : members_) start.add_clusters(member->engine_id());
  return start;
}

void PendingGroup::BeginAt(const tree::Position& origin, const TaskLogRecord& tasks) {
  origin_ = origin;
  for (const ResidentPtr& member : members_) {
    member->Reached(origin);
    member->tasks() = TaskLog(tasks);
  }
}

absl::Status PendingGroup::StartFrom(const Waypoint& from) {
  if (from.cut->engine() != members_[0]->engine()) return EngineLink::Lost();
  engine::Request request;
  *request.mutable_start() = StartRequest();
  request.mutable_start()->set_cut(from.cut->id());
  BeginAt(from.position, TaskLog::Inherited(from.tasks));
  return AsBudgetRefusal(members_[0]->Call(std::move(request)).status());
}

void PendingGroup::Launch(const tree::Group& recorded) {
  if (recorded.members().empty() || recorded.members(0) != members_[0]->id()) return;
  residents_.Launch(std::exchange(members_, {}), settings_, origin_);
}

absl::Status AsBudgetRefusal(const absl::Status& status) {
  if (!absl::IsResourceExhausted(status)) return status;
  return Refusal(v1::Error::BUDGET_EXCEEDED, std::string(status.message()));
}

}  // namespace coppice
