#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

// Runs a program from PATH to its end, with no input, and returns its standard output. Unless it
// exits with 0, the result is an error that quotes the end of its standard error.
absl::StatusOr<std::string> RunProgram(const std::vector<std::string>& arguments);

}  // namespace coppice
