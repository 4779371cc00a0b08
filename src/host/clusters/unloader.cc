#include "host/clusters/unloader.h"

#include "host/storage/holders.h"

namespace coppice {
namespace {

bool HasCopies(const tree::Journal& journal, const tree::ClusterId& id) {
  return journal.Read([&](const tree::Tree& tree) {
    const tree::Checkpoint* latest = tree.LatestCheckpoint(id);
    return latest != nullptr && latest->hosts_size() > 1;
  });
}

}  // namespace

absl::Status UnloadUnused(const tree::Journal& journal, Residents& residents,
                          Checkpointer& checkpointer) {
  // Without copies on other hosts, RAM is all that a damaged checkpoint can be repaired from.
  if (journal.Read(holders::Wanted) <= 1) return absl::OkStatus();
  absl::Status status;
  for (const tree::ClusterId& id : residents.LongUnused()) {
    const ResidentPtr cluster = residents.Find(id);
    if (cluster == nullptr || !Control({&cluster, 1}, engine::Control::RUN_UNCHANGED).ok())
      continue;
    if (!checkpointer.IsCurrent(*cluster)) {
      const absl::Status taken = checkpointer.Take(cluster, /*background=*/true).status();
      if (cluster->status().ok()) status.Update(WithContext(taken, "cluster " + id));
      if (!Control({&cluster, 1}, engine::Control::RUN_UNCHANGED).ok()) continue;
    }
    const bool is_saved =
        journal.Health().ok() && checkpointer.IsCurrent(*cluster) && HasCopies(journal, id);
    is_saved ? residents.UnloadIfUnused(cluster) : residents.NoteUse(id);
  }
  return status;
}

}  // namespace coppice
