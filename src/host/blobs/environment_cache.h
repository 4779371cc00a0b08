#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "coppice/tree.pb.h"
#include "environment/environment.h"
#include "store/store.h"

// Booted environments in the user's cache folder, which all of their fleets share. Each is a store
// of its own, and a record that is written last. A package may bring some along. These block.
namespace coppice::environment_cache {

// The program that builds its image and prints the image's folder.
std::vector<std::string> ImageCommand(const Environment& environment);
// A hash of everything that decides the cut's bytes. It needs no image, so a machine that cannot
// build one can still use a cut that was booted elsewhere.
absl::StatusOr<std::string> KeyOf(const Environment& environment);
std::optional<std::filesystem::path> Find(const std::string& key);
bool IsBundled(const std::string& key);

// For whoever boots it, so that the others can wait for the result. Unavailable if it is held.
absl::StatusOr<FileDescriptor> TryLock(const std::string& key);

// Copies it into `store`, which also replaces whatever of it was damaged there. Unavailable and
// ResourceExhausted are about `store`. Any other error means that the cache cannot give it.
absl::StatusOr<tree::Environment> CopyOut(const std::string& key, Store& store);

// Those of the blobs that any cached environment has. If one is in none, this reads the table of
// every pack in the cache, which may take a second.
std::vector<FramedBlob> FindBlobs(std::span<const Hash> hashes);

// The caller must hold the lock. It makes room by deleting those that were least recently used.
absl::Status CopyIn(const tree::Environment& record, Store& store);

// A point in a set-up at which its cut may be cached: the end of an entry in its file.
struct Stage {
  size_t steps_done = 0;
  std::string key;  // That of an environment which ends here.
};
absl::StatusOr<std::vector<Stage>> StagesOf(const Environment& environment);

// The cuts of stages share most of their pages, so all that follow the same `boot` share a store.
// A whole environment that ends at a stage will do for it.
absl::StatusOr<tree::Checkpoint> CopyStageOut(const Stage& boot, const Stage& stage, Store& store);
absl::Status CopyStageIn(const Stage& boot, const Stage& stage, const tree::Checkpoint& cut,
                         Store& store);

}  // namespace coppice::environment_cache
