#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace coppice {

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path);

// Makes missing parent folders. It is neither atomic nor durable.
absl::Status WriteFile(const std::filesystem::path& path, std::string_view content,
                       mode_t mode = 0644);

// Durably, so that after any crash the file has either all its old content or all the new.
absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode = 0644);

// Creates the file if need be, and holds it against other threads and processes until the result is
// dropped. Without `wait`, a lock that is held elsewhere gives kUnavailable. It may be a folder.
absl::StatusOr<FileDescriptor> LockFile(const std::filesystem::path& path, bool wait = true);

// $COPPICE_CACHE, or "coppice" in the user's cache folder.
std::filesystem::path CacheFolder();
// The bin that this program is in, with the others that it runs.
std::filesystem::path ProgramFolder();
// What came with this program: share/coppice, beside its bin.
std::filesystem::path ShareFolder();

}  // namespace coppice
