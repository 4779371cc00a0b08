#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice::images {

// The user who waits for a client's work.
struct Waiter {
  std::function<void(const std::string&)> progress = [](const std::string&) {};
  std::stop_token stop;
};

// These run one of the user's tools. An error quotes its last lines, or says to install it. It gets
// SIGTERM if the waiter stops.

// Returns its standard output.
absl::StatusOr<std::string> AskTool(const std::vector<std::string>& command, const Waiter& waiter,
                                    const std::string& folder = "");
// All that it prints is progress.
absl::Status RunTool(const std::vector<std::string>& command, const Waiter& waiter,
                     const std::string& folder = "");

}  // namespace coppice::images
