#pragma once

#include <string>

#include "tree/tree_view.h"

namespace coppice::tree {

// The part of the journal that names the saved states in the hosts' stores: clusters' checkpoints
// and standbys, and booted environments.
class CheckpointIndex : public virtual TreeView {
 public:
  // The checkpoint must be durable in the store: what it replaces is collected soon afterwards.
  // Recording one at the same position again replaces it.
  absl::Status RecordCheckpoint(const Life& life, const Checkpoint& checkpoint);
  // For a checkpoint whose record was lost, of any host's cluster (see journal_notes.h). It must
  // lie on the history that the journal has.
  absl::Status RegainCheckpoint(const Life& life, const Checkpoint& checkpoint);
  // The same for one beyond the horizon of a cluster of this host, which must not be running. The
  // horizon moves there, the cluster's epoch ends, and it retains no earlier past.
  absl::Status GoForward(const Life& life, const Checkpoint& checkpoint);
  // Has any host's cluster retain nothing from before its latest checkpoint.
  absl::Status GiveUpPast(const Life& life);
  // It takes the place of the cluster's last. Its position must have been revealed and synced.
  // It returns once the tree has it. Unless it is `urgent`, that may wait for a batch.
  absl::Status RecordStandby(const Life& life, const Standby& standby, bool urgent = false);
  // Removes every record of a damaged checkpoint, so that recipes go round it if they can.
  absl::Status ForgetCheckpoint(const std::string& manifest);
  absl::Status RecordEnvironment(const Environment& environment);
  absl::Status ForgetEnvironment(const std::string& key);
  // Forgets all that have the name. NotFound if none has. Their clusters are not affected.
  absl::Status RemoveEnvironment(const std::string& name, const std::string& request_id = "",
                                 uint64_t request_digest = 0, const Attempt& attempt = {});

 protected:
  CheckpointIndex() = default;
  ~CheckpointIndex() = default;
};

}  // namespace coppice::tree
