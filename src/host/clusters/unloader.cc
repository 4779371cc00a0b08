#include "host/clusters/unloader.h"

namespace coppice {

absl::Status UnloadUnused(const tree::Journal& journal, Residents& residents,
                          Checkpointer& checkpointer) {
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
    const bool is_saved = journal.Health().ok() && checkpointer.IsCurrent(*cluster);
    is_saved ? residents.UnloadIfUnused(cluster) : residents.NoteUse(id);
  }
  return status;
}

}  // namespace coppice
