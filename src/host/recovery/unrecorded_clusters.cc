#include "host/recovery/unrecorded_clusters.h"

#include <spdlog/spdlog.h>

#include "base/not_found.h"
#include "host/rpc/loop.h"

namespace coppice {

UnrecordedClusters::UnrecordedClusters(tree::TreeStore& journal) : journal_(journal) {
  journal.Read([&](const tree::Tree& tree) {
    for (const tree::Node* node : tree.OwnedBy(journal.host().name())) {
      if (node->settings().unrecorded()) opened_.insert(node->id());
    }
  });
}

void UnrecordedClusters::OnChange(const tree::Node& before,
                                  const std::optional<tree::Node>& after) {
  if (!after || !after->settings().unrecorded() || after->epoch() > 1) opened_.erase(before.id());
}

absl::Status UnrecordedClusters::PruneIfLost(const tree::Life& life) {
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(life));
  const bool is_new =
      node.epoch() == 1 && !node.settings().restored() && !opened_.contains(life.id);
  if (!node.settings().unrecorded() || is_new) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<tree::ClusterId> pruned, WithEtcd([&] {
                     return journal_.Prune({&life.id, 1}, {.only_unrecorded = true});
                   }));
  // A move has made it a recorded one, unless a client has pruned it.
  if (pruned.empty()) return journal_.Get(life).status();
  spdlog::info("pruned {}, which was unrecorded and has been lost", life.id);
  return ClusterNotFound(
      fmt::format("cluster {} was unrecorded, and was lost with its host or engine", life.id));
}

}  // namespace coppice
