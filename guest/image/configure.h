#pragma once

#include <filesystem>

#include "image/image.h"

namespace coppice::image {

// Boots the image in `folder`, whose initramfs holds configure.sh, and writes back its disk.
// Packages' scripts are riscv64 programs that expect to be root, and in a machine they can be.
absl::Status Configure(const std::filesystem::path& folder, size_t package_count,
                       const Progress& progress);

}  // namespace coppice::image
