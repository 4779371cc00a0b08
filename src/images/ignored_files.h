#pragma once

#include "images/dockerfile.h"

namespace coppice::images {

// The build's .dockerignore, or the like, as buildah needs it to leave out what Docker would.
absl::StatusOr<std::string> RulesForIgnoredFiles(const Build& build);

}  // namespace coppice::images
