#pragma once

#include <csignal>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

struct ProgramSetting {
  std::vector<std::string> environment;  // NAME=value, over this process's own.
  std::string directory;
  // Is given the new lines of its standard error, if any, several times a second and once the
  // program has ended. It returns false to have the program killed.
  std::function<bool(const std::vector<std::string>& lines)> watch;
  int stop_signal = SIGKILL;
  bool merge_output = false;  // Its standard output goes to its standard error.
};

// Runs a program from PATH to its end, with no input, and returns its standard output. Unless it
// exits with 0, the result is an error: Unavailable if SIGKILL ended it, and else one that quotes
// the end of its standard error.
absl::StatusOr<std::string> RunProgram(const std::vector<std::string>& arguments,
                                       const ProgramSetting& setting = {});

}  // namespace coppice
