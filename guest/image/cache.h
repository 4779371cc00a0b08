#pragma once

// Folders of the user's cache that are built once, and named for what went into them.

#include <filesystem>
#include <functional>
#include <string>

#include "image/image.h"

namespace coppice::image {

std::string KeyOf(std::initializer_list<std::string_view> inputs);

// Unless `folder` exists, has `build` fill an empty one, which then appears whole or not at all.
absl::Status BuildOnce(const std::filesystem::path& folder, const Progress& progress,
                       const std::function<absl::Status(const std::filesystem::path&)>& build);

}  // namespace coppice::image
