#pragma once

#include <filesystem>

#include "base/status.h"

namespace coppice {

// Makes the folder and its parents if need be, and closes the folder itself to other users.
absl::Status MakePrivateFolder(const std::filesystem::path& folder);

}  // namespace coppice
