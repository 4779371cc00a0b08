#include "host/cluster/input_order.h"

namespace coppice {

std::optional<int64_t> InputOrder::RevisionToFollow(const tree::ClusterId& id,
                                                    const std::string& client) const {
  const auto found = latest_.find(id);
  if (found == latest_.end()) return started_revision_;
  const Latest& latest = found->second;
  const std::optional<uint64_t> other =
      client == latest.client ? latest.of_others : latest.of_client;
  if (other) return journal_.RevisionAfter(*other);
  return std::max(started_revision_, latest.arrived_revision);
}

void InputOrder::NoteInput(const tree::ClusterId& id, const std::string& client) {
  if (!journal_.Get(id).ok()) return;  // Nothing would erase it.
  Latest& latest = latest_[id];
  if (std::exchange(latest.client, client) != client) latest.of_others = latest.of_client;
  latest.of_client = journal_.transactions();
}

void InputOrder::OnChange(const tree::NodeChange& change) {
  const auto& [before, after, revision] = change;
  if (!before) return;
  if (!after || after->pruned() || after->owner() != journal_.host().name()) {
    latest_.erase(before->id());
  } else if (before->epoch() != after->epoch()) {
    latest_[after->id()] = {.arrived_revision = revision};
  }
}

}  // namespace coppice
