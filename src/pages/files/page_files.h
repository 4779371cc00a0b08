#pragma once

// Trees and StateFiles as ordinary sparse files. It is a library of its own because the engine
// opens no files.

#include <filesystem>
#include <functional>

#include "base/status.h"
#include "pages/state_files.h"

namespace coppice {

// Called after every few MiB, with the tree in hand, so that a caller can keep its pool small.
using BetweenBatches = std::function<absl::Status(const PageTree&)>;

// The file's bytes, padded with zeros to a whole page. Zero pages become holes.
absl::StatusOr<PageTree> LoadTree(Pool& pool, const std::filesystem::path& path,
                                  const BetweenBatches& between = {});
absl::Status SaveTree(const PageTree& tree, const std::filesystem::path& path,
                      const BetweenBatches& between = {});

// Visits, in order, pieces of at most 256 KiB that cover all the pages that are not zero.
using VisitRun = std::function<absl::Status(uint64_t offset_bytes, std::string_view bytes)>;
absl::Status ForEachRun(const PageTree& tree, const VisitRun& visit,
                        const BetweenBatches& between = {});

// A file of whole pages becomes a tree, and any other a string.
absl::StatusOr<StateFile> ReadStateFile(Pool& pool, const std::filesystem::path& path,
                                        const BetweenBatches& between = {});

// Every file below the folder.
absl::StatusOr<StateFiles> ReadStateFiles(Pool& pool, const std::filesystem::path& folder,
                                          const BetweenBatches& between = {});
// How much of that would stay in memory, by the files' sizes alone.
uint64_t BytesHeldToRead(const std::filesystem::path& folder);
// Makes the folder if need be, and refuses names that lead out of it.
absl::Status WriteStateFiles(const StateFiles& files, const std::filesystem::path& folder,
                             const BetweenBatches& between = {});

}  // namespace coppice
