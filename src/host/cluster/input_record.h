#pragma once

#include <string>

#include "base/status.h"
#include "base/units.h"
#include "cluster/messages.pb.h"
#include "coppice/tree.pb.h"
#include "host/blobs/async_store.h"

// How an input is written in the journal. A large one goes to the store, and the journal names it.
namespace coppice {

inline constexpr size_t kMaxInlineInputBytes = 16_KiB;

// What the store keeps of a large input that is not yet stamped. It leaves out the machine, and
// what differs between siblings that get one answer. So an input for a whole group is stored once.
std::string BlobOf(Input input);

tree::Input ToRecord(const std::string& request_id, const Input& stamped,
                     const std::string& blob_hash);
// The reverse. It waits for the store if the record names a blob.
absl::StatusOr<Input> FetchInput(AsyncStore& storage, const tree::Input& record);

// What the engine is given. The fields that are left out are only for the task log, so a host that
// does not know them replays the input alike.
Input WithoutHostFields(Input input);

}  // namespace coppice
