#pragma once

#include <filesystem>

#include "image/files.h"
#include "machine/boot.h"

namespace coppice::image {

struct Kernel {
  std::string image;   // As Image::kernel.
  Files modules;       // For the root: those that our board has a use for, and their indexes.
  Files boot_modules;  // For the initramfs: uncompressed, and named in the order to load them in.
};

// Takes apart Debian's kernel package. `scratch` is a folder to work in.
absl::StatusOr<Kernel> ReadKernel(const std::filesystem::path& deb,
                                  const std::filesystem::path& scratch, Architecture architecture);

}  // namespace coppice::image
