#include "host/recovery/unloader.h"

#include <algorithm>

#include "host/blobs/holders.h"

namespace coppice {
namespace {

// Unloading is mostly waits, for other hosts and for etcd, which many clusters can share. With
// fewer due than the first of these they take turns, and the next round can wait.
constexpr size_t kFewestUnloadedTogether = 32;
constexpr size_t kUnloadedInParallel = 16;

// The hosts that were given the checkpoint, and those that a repair would have copied it to.
std::vector<std::string> LikelyHolders(const tree::Tree& tree, const tree::Checkpoint& checkpoint,
                                       const std::string& self) {
  std::vector<std::string> hosts = holders::ForCopiesOf(tree, self);
  hosts.resize(std::min(hosts.size(), holders::Wanted(tree)));
  hosts.insert(hosts.begin(), checkpoint.hosts().begin(), checkpoint.hosts().end());
  std::erase_if(hosts, [&](const std::string& host) {
    return host == self || !tree.IsAlive(host) || !tree.KeepsCopies(host);
  });
  return hosts;
}

// The hosts are asked, since the journal cannot know of a disk that was wiped.
bool HasCopyElsewhere(const tree::TreeView& journal, AsyncStore& storage,
                      const tree::ClusterId& id) {
  const std::optional<tree::Checkpoint> latest = LatestCheckpoint(journal, id);
  if (!latest) return false;
  const std::vector<std::string> roots = tree::RootsOf(*latest);
  const std::vector<std::string> hosts = journal.Read(
      [&](const tree::Tree& tree) { return LikelyHolders(tree, *latest, journal.host().name()); });
  return std::ranges::any_of(hosts, [&](const std::string& host) {
    const absl::StatusOr<std::vector<bool>> whole = storage.HasOn(host, roots);
    return whole.ok() && std::ranges::count(*whole, false) == 0;
  });
}

}  // namespace

absl::StatusOr<bool> UnloadUnused(const tree::TreeView& journal, ClusterTable& cluster_table,
                                  Checkpointer& checkpointer, AsyncStore& storage,
                                  StoreMaintenance& maintenance, const ArchiveCluster& archive) {
  absl::Status status;
  const auto unload = [&](const tree::ClusterId& id) {
    const LoadedClusterPtr cluster = cluster_table.Find(id);
    if (cluster == nullptr || !Control({&cluster, 1}, engine::Control::RUN_UNCHANGED).ok()) return;
    if (!checkpointer.IsCurrent(*cluster)) {
      const absl::Status taken = checkpointer.Take(cluster, /*background=*/true).status();
      if (cluster->status().ok()) status.Update(WithContext(taken, "cluster " + id));
      if (!Control({&cluster, 1}, engine::Control::RUN_UNCHANGED).ok()) return;
    }
    const bool is_saved = (HasCopyElsewhere(journal, storage, id) || archive(id)) &&
                          maintenance.SecureStoredCopies(id).ok() && journal.Health().ok() &&
                          checkpointer.IsCurrent(*cluster);
    is_saved ? cluster_table.UnloadIfUnused(cluster) : cluster_table.NoteUse(id);
  };
  const std::vector<tree::ClusterId> ids = cluster_table.NextLongUnused();
  size_t next = 0;
  size_t unloaded = 0;
  InParallel(ids.size() < kFewestUnloadedTogether ? 1 : kUnloadedInParallel, [&](size_t) {
    while (next < ids.size()) {
      const tree::ClusterId& id = ids[next++];
      unload(id);
      if (cluster_table.IsUnloaded(id)) ++unloaded;
    }
  });
  RETURN_IF_ERROR(status);
  return unloaded >= kFewestUnloadedTogether;
}

}  // namespace coppice
