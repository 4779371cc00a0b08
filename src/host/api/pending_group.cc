#include "host/api/pending_group.h"

#include <set>

#include "base/not_found.h"
#include "host/rpc/errors.h"

namespace coppice {

void PendingGroup::Occupy(GroupPlacer::GroupReservation room) {
  members_ = room_.emplace(std::move(room)).members();
  for (const tree::ClusterId& id : room_->TakeOwn()) {
    own_.push_back(cluster_table_.Add(tree::FirstLife(id)));
  }
}

PendingGroup::~PendingGroup() {
  for (const LoadedClusterPtr& member : own_) {
    cluster_table_.Remove(member->id(), ClusterNotFound("the fork was refused"));
  }
}

size_t PendingGroup::CountHosts() const {
  std::set<std::string_view> hosts;
  for (const tree::ForkRequest::Member& member : members_) hosts.insert(member.owner);
  return hosts.size();
}

engine::Start PendingGroup::StartRequest() const {
  engine::Start start = StartWith(settings_);
  start.set_recovering(true);
  for (const LoadedClusterPtr& member : own_) start.add_clusters(member->engine_id());
  return start;
}

void PendingGroup::BeginAt(const LoadedCut& from) {
  const TaskLog::Snapshot tasks = from.tasks.Inherited();
  origin_ = OriginAt(from);
  for (const LoadedClusterPtr& member : own_) {
    member->Reached(from.position);
    member->tasks() = TaskLog(tasks);
  }
}

absl::Status PendingGroup::StartFrom(GroupPlacer::GroupReservation room, const LoadedCut& from) {
  Occupy(std::move(room));
  if (own_.empty()) return absl::OkStatus();
  if (from.cut->engine() != own_[0]->engine()) return EngineLink::Lost();
  engine::Request request;
  *request.mutable_start() = StartRequest();
  request.mutable_start()->set_cut(from.cut->id());
  BeginAt(from);
  return own_[0]->Call(std::move(request)).status();
}

absl::StatusOr<LoadedCut> PendingGroup::StartFrom(GroupPlacer::GroupReservation room,
                                                  LoadedCluster& parent) {
  Occupy(std::move(room));
  ASSIGN_OR_RETURN(LoadedCut cut, TakeCut(parent, StartRequest()));
  BeginAt(cut);
  // The cut is now part of the parent's history, even if the engine dies before it is recorded.
  RETURN_IF_ERROR(parent.Reveal());
  return cut;
}

void PendingGroup::Launch(const tree::Group& recorded) {
  if (recorded.members().empty() || recorded.members(0) != members_[0].id) return;
  room_->Keep();
  for (const LoadedClusterPtr& member : own_) member->RestoreTimers(origin_.timers());
  cluster_table_.Launch(std::exchange(own_, {}), settings_, origin_);
}

}  // namespace coppice
