#pragma once

#include <vector>

#include "host/fleet/seating.h"

namespace coppice {

// Siblings on their way into the tree. Hosts have room for them, and this one's engine may hold its
// share, paused, but nobody can see them. Unless they are launched, they vanish with this object.
class PendingGroup {
 public:
  // Ask the engine to start this host's share next, with no wait between.
  PendingGroup(Residents& residents, Seating::Seats seats, tree::Settings settings);
  PendingGroup(const PendingGroup&) = delete;
  PendingGroup& operator=(const PendingGroup&) = delete;
  ~PendingGroup();

  const std::vector<tree::ForkRequest::Member>& members() const { return members_; }
  bool spans_hosts() const { return own_.size() < members_.size(); }

  // What to ask of the engine, along with a cut.
  engine::Start StartRequest() const;
  void BeginAt(const tree::Position& origin, const TaskLog::Snapshot& parents_tasks);
  // Both of those, for a cut that the engine holds already.
  absl::Status StartFrom(const Waypoint& from);

  // Lets them run, if they are the group that the journal recorded: a retry may have been first.
  void Launch(const tree::Group& recorded);

 private:
  Residents& residents_;
  Seating::Seats seats_;
  const std::vector<tree::ForkRequest::Member> members_;
  tree::Settings settings_;
  tree::Position origin_;
  std::vector<ResidentPtr> own_;
};

// Gives an engine's refusal for want of memory its reason, and passes on any other status.
absl::Status AsBudgetRefusal(const absl::Status& status);

}  // namespace coppice
