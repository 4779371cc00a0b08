#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace coppice {

// Checks that an archive of container images, from `docker save` or in OCI's layout, can run in a
// machine. Docker would load another architecture without a word, and fail when it is run.
//
// Returns the manifest.json that `docker load` must be given with it, or nothing if the archive's
// own will do. `name`, unless it is empty, replaces the name of the archive's one image.
absl::StatusOr<std::string> ManifestForDocker(const std::filesystem::path& archive,
                                              const std::string& name);

}  // namespace coppice
