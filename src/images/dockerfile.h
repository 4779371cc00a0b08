#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/architecture.h"
#include "images/tool.h"

namespace coppice::images {

struct Build {
  std::filesystem::path context;
  std::filesystem::path dockerfile;  // If it is empty, the context's Dockerfile or Containerfile.
  std::string stage;                 // If it is empty, the last.
  std::map<std::string, std::string> arguments;
};

// Has buildah build it, reusing the layers in the user's storage, and puts an archive at `target`,
// in which the image is called `name`.
absl::Status BuildFromDockerfile(const Build& build, const std::string& name,
                                 Architecture architecture, const std::filesystem::path& target,
                                 const Waiter& waiter);

}  // namespace coppice::images
