#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "coppice/tree.pb.h"
#include "store/store.h"

// Booted environments in the user's cache folder, which all of their fleets share. Each is a store
// of its own, and a record that is written last. These block.
namespace coppice::environment_cache {

// For whoever boots it, so that the others can wait for the result. Unavailable if it is held.
absl::StatusOr<FileDescriptor> TryLock(const std::string& key);

// Copies it into `store`, which also replaces whatever of it was damaged there.
absl::StatusOr<tree::Environment> CopyOut(const std::string& key, Store& store);

// The caller must hold the lock. It makes room by deleting those that were least recently used.
absl::Status CopyIn(const tree::Environment& record, Store& store);

}  // namespace coppice::environment_cache
