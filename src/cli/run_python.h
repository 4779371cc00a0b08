#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace coppice::cli {

// Replaces this process with a module of the Python package. Returns only if it fails.
absl::Status RunPython(const std::string& module, std::vector<std::string> words);

}  // namespace coppice::cli
