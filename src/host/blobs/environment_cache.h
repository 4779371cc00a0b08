#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "coppice/tree.pb.h"
#include "environment/environment.h"
#include "store/store.h"

// Booted environments in the user's cache folder, which all of their fleets share. These block.
//
// A cut is in a store, and has a record that is written last. One that is "whole" has a folder of
// its own, which a package can bring along. An environment that may be edited has a cut for each
// stage. Those have most pages in common, so all that follow the same boot share a store.
namespace coppice::environment_cache {

// A point in a set-up at which its cut may be cached: the end of an entry in its file.
struct Stage {
  size_t steps_done = 0;
  std::string key;  // That of an environment which ends here.
};

// The program that builds its image and prints the image's folder.
std::vector<std::string> ImageCommand(const Environment& environment);
absl::StatusOr<std::vector<Stage>> StagesOf(const Environment& environment);
// A hash of everything that decides the cut's bytes. It needs no image, so a machine that cannot
// build one can still use a cut that was booted elsewhere.
absl::StatusOr<std::string> KeyOf(const Environment& environment);
bool IsBundled(const std::string& key);

// The folder of a whole cut. If the cut is only in a shared store, this makes one.
absl::StatusOr<std::filesystem::path> FolderOf(const std::string& key);

// For whoever boots it, so that the others can wait for the result. Unavailable if it is held.
absl::StatusOr<FileDescriptor> TryLock(const std::string& key);

// Asked now and then while another process has a shared store. False ends the wait, as Cancelled.
using KeepWaiting = std::function<bool()>;
// For a caller that has another source for the cut.
KeepWaiting ForTenSeconds();

// Copies it into `store`, which also replaces whatever of it was damaged there. Unavailable and
// ResourceExhausted are about `store`. Any other error means that the cache cannot give it.
absl::StatusOr<tree::Environment> CopyOut(const std::string& key, Store& store,
                                          const KeepWaiting& keep_waiting = ForTenSeconds());

// Those of the blobs that any cached environment has. If one is in none, this reads the table of
// every pack in the cache, which may take a second.
std::vector<FramedBlob> FindBlobs(std::span<const Hash> hashes);

// These two make room by deleting the cuts that were least recently used.
//
// It is kept whole. The caller must hold the lock.
absl::Status CopyIn(const tree::Environment& record, Store& store);
// It is the cut of the last of `stages`, which begin at the boot. All of those count as used.
absl::Status CopyStageIn(std::span<const Stage> stages, const tree::Environment& record,
                         Store& store, const KeepWaiting& keep_waiting);

}  // namespace coppice::environment_cache
