#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string>

#include "base/status.h"

namespace coppice::images {

// What a tool calls the archive that it is to write into its current folder, for an image of this
// name. Its layers are not compressed, since a guest is slow to inflate them.
std::string ArchiveTransport(const std::string& name);

// Puts at `target` the archive that the user's cache has for `identity`, which must decide its
// content. If there is none, `write` is first given an empty folder for ArchiveTransport. The cache
// drops what was least recently used beyond 8 GiB.
absl::Status PlaceArchive(const std::string& identity, const std::filesystem::path& target,
                          absl::FunctionRef<absl::Status(const std::filesystem::path&)> write);

// The same for the base of a build, which is a folder of files. Bases have 8 GiB of their own.
std::string BaseTransport();
absl::Status PlaceBase(const std::string& identity, const std::filesystem::path& target,
                       absl::FunctionRef<absl::Status(const std::filesystem::path&)> write);

}  // namespace coppice::images
