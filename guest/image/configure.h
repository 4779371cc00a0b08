#pragma once

#include <filesystem>

#include "image/image.h"

namespace coppice::image {

// The text of configure.sh.
std::string ConfigureScript(Architecture architecture);

// Boots the image in `folder`, whose initramfs holds configure.sh, and writes back its disk.
// Packages' scripts are the guest's programs and expect to be root, and in a machine they can be.
absl::Status Configure(const std::filesystem::path& folder, Architecture architecture,
                       size_t package_count, const Progress& progress);

}  // namespace coppice::image
