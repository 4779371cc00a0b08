#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/architecture.h"
#include "base/status.h"
#include "pages/hash.h"

namespace coppice {

struct ContainerArchive {
  struct Layer {
    std::string path;
    std::string digest;  // Of its plain tar.
  };

  // The manifest.json that `docker load` must be given with it. Empty if the archive's own will do.
  std::string manifest;
  std::map<std::string, Hash> images;  // A hash of each one's configuration, by each of its names.
  std::vector<Layer> layers;           // Of its first image, from the bottom up.
  std::string config_path;             // Of its first image.
};

// Checks that an archive of container images, from `docker save` or in OCI's layout, can run in a
// machine. Docker would load another architecture without a word, and fail when it is run.
// `name`, unless it is empty, replaces the name of the archive's one image.
absl::StatusOr<ContainerArchive> ReadContainerArchive(const std::filesystem::path& archive,
                                                      const std::string& name,
                                                      Architecture architecture);

}  // namespace coppice
