#pragma once

#include <vector>

#include "host/residents.h"

namespace coppice {

// Siblings on their way into the tree. The engine may hold them, paused and with memory reserved,
// but nobody can see them. Unless they are launched, they vanish with this object.
class PendingGroup {
 public:
  PendingGroup(Residents& residents, size_t count, tree::Settings settings);
  PendingGroup(const PendingGroup&) = delete;
  PendingGroup& operator=(const PendingGroup&) = delete;
  ~PendingGroup();

  const tree::Settings& settings() const { return settings_; }
  std::vector<tree::ClusterId> ids() const;

  // What to ask of the engine, along with a cut. It takes all of them or none.
  engine::Start StartRequest() const;
  void BeginAt(const tree::Position& origin, const TaskLogRecord& tasks);
  // Both of those, for a cut that the engine holds already.
  absl::Status StartFrom(const Waypoint& from);

  // Lets them run, if they are the group that the journal recorded: a retry may have been first.
  void Launch(const tree::Group& recorded);

 private:
  Residents& residents_;
  tree::Settings settings_;
  tree::Position origin_;
  std::vector<ResidentPtr> members_;
};

// Gives an engine's refusal for want of memory its reason, and passes on any other status.
absl::Status AsBudgetRefusal(const absl::Status& status);

}  // namespace coppice
