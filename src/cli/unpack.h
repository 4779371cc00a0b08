#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice::cli {

// Is called between small pieces of work. An error ends the work.
using CheckLimits = absl::FunctionRef<absl::Status()>;

// Unpacks a tar archive that a guest made, and so may be hostile, into a folder that exists.
// Nothing is written outside the folder, nothing in it is made to lead outside, and no link that is
// there already is followed. Of a file's mode, only whether it is a program is kept. Each file
// replaces an old one whole, and all are on the disk when this returns.
//
// `complaints` are those of the tar that made it. They say which files it has padded with zeros.
//
// Returns the names of what it left out: devices, pipes, and links that point out of the folder.
absl::StatusOr<std::vector<std::string>> Unpack(const std::filesystem::path& archive,
                                                const std::filesystem::path& folder,
                                                CheckLimits check,
                                                const std::string& complaints = "");

}  // namespace coppice::cli
