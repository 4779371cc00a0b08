#pragma once

#include <filesystem>
#include <vector>

#include "image/files.h"

namespace coppice::image {

struct Package {
  Files control;  // "/control", "/postinst" and so on.
  Files data;
};

absl::StatusOr<Package> ReadPackage(const std::filesystem::path& deb);
// The same, on several threads.
absl::StatusOr<std::vector<Package>> ReadPackages(const std::vector<std::filesystem::path>& debs);

// The root that `dpkg --unpack` would leave, its database included, except that no script has run
// and that manuals and translations are left out. Decompressing is most of the work of installing,
// and this does it at the host's speed.
absl::StatusOr<Files> Unpack(std::vector<Package> packages);

}  // namespace coppice::image
