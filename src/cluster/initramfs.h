#pragma once

#include <string_view>

#include "machine/boot.h"

namespace coppice {

// Adds a file, which replaces any earlier one at that path. Its folder must be there already.
void AddToInitramfs(std::string_view path, std::string_view content, uint32_t permissions,
                    Image& image);

}  // namespace coppice
