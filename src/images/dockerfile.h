#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "base/architecture.h"
#include "images/instructions.h"
#include "images/tool.h"

namespace coppice::images {

struct Build {
  std::filesystem::path context;
  std::filesystem::path dockerfile;
  std::filesystem::path output;  // The folder being written, which may be inside the context.
  std::string stage;             // If it is empty, the last.
  std::map<std::string, std::string> arguments;
  std::map<std::string, std::string> built;  // The ids of other builds, by its words for them.

  bool operator==(const Build&) const = default;
};

// By an image's short name, a Dockerfile's words for it. Each is there with its variables expanded
// too, since buildah looks some up before it expands them.
using ImageSpellings = std::map<std::string, std::set<std::string>>;
// What its FROM, COPY --from and RUN --mount name, in any stage.
ImageSpellings ImagesNamedBy(const Build& build, Architecture architecture);

// The variables that a FROM sees: the build's, the platform's, and those that precede any FROM.
std::map<std::string, std::string> GlobalArguments(const Dockerfile& file, const Build& build,
                                                   Architecture architecture);

// Has buildah build it, reusing the layers in the user's storage, and puts an archive at `target`,
// in which the image is called `name`. Returns its id.
absl::StatusOr<std::string> BuildFromDockerfile(const Build& build, const std::string& name,
                                                Architecture architecture,
                                                const std::filesystem::path& target,
                                                const Waiter& waiter);

}  // namespace coppice::images
