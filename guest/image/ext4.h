#pragma once

#include <filesystem>

#include "image/files.h"

namespace coppice::image {

// Writes a sparse disk file that holds `files`, with room to configure them. Folders that are not
// listed are made. The same files give the same bytes.
//
// It has no journal yet, which would slow that down and be left full of dead blocks.
absl::Status WriteExt4(const Files& files, const std::filesystem::path& disk);

// Checks a disk that a machine has used and left clean, and gives it an empty journal.
absl::Status FinishExt4(const std::filesystem::path& disk);

}  // namespace coppice::image
