#pragma once

#include "host/clusters/checkpointer.h"
#include "host/clusters/residents.h"

namespace coppice {

// Takes out of the engine each protected cluster that stands still and that nobody has asked for in
// a long time. To the cluster that is an engine crash just after a checkpoint, so it loses nothing,
// and the next request for it recovers it without a replay.
//
// A cluster stays in the engine unless another living host confirms that it has the checkpoint,
// since RAM would otherwise be the only source from which a damaged checkpoint could be repaired.
absl::Status UnloadUnused(const tree::Journal& journal, Residents& residents,
                          Checkpointer& checkpointer, Storage& storage);

}  // namespace coppice
