#pragma once

// Reads the scored episodes that the Python client leaves in a fleet's folder, for the web page.
// python/coppice/rl/episode_log.py writes them, and describes their files.

#include <filesystem>
#include <string>

#include "base/status.h"

namespace coppice::cli {

// A JSON array of their summaries, newest first.
std::string ListEpisodes(const std::filesystem::path& fleet_folder);

// One's trajectory, as JSON.
absl::StatusOr<std::string> ReadEpisode(const std::filesystem::path& fleet_folder,
                                        const std::string& id);

}  // namespace coppice::cli
