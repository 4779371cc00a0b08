#pragma once

#include "images/buildah.h"

namespace coppice::images {

// Returns a text from which buildah 1.28 builds what Docker would build from `file`
// (journal/translating-dockerfiles.md). Stages that the target does not need stay as they are.
absl::StatusOr<std::string> TranslateForBuildah(const Dockerfile& file, const Build& build,
                                                Architecture architecture, Buildah& buildah);

}  // namespace coppice::images
