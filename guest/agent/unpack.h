#pragma once

#include <sys/types.h>

#include <filesystem>

namespace coppice::agent {

// Unpacks the archive on standard input, in GNU tar's format, into a folder, which is made with
// `mode` if it is missing. Folders that exist, and links to them, stay as they are. Unlike tar, it
// follows those links as Resolve does, and replaces each file whole, keeping its mode and owner.
// At the first failure it says why and exits with 1.
void Unpack(const std::filesystem::path& folder, mode_t mode);

}  // namespace coppice::agent
