#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice::cli {

// Unpacks a tar archive that a guest made, and so may be hostile, into a folder that exists.
// Nothing is written outside the folder, nothing in it is made to lead outside, and no link that is
// there already is followed. Of a file's mode, only whether it is a program is kept.
//
// Returns the names of what it left out: devices, pipes, and links that point out of the folder.
absl::StatusOr<std::vector<std::string>> Unpack(const std::filesystem::path& archive,
                                                const std::filesystem::path& folder);

}  // namespace coppice::cli
