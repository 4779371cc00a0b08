#include "cli/episode_log.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "base/file.h"

namespace coppice::cli {
namespace {

std::filesystem::path EpisodeFolder(const std::filesystem::path& fleet_folder) {
  const char* const chosen = std::getenv("COPPICE_EPISODES");
  return chosen != nullptr && *chosen != '\0' ? chosen : fleet_folder / "episodes";
}

}  // namespace

std::string ListEpisodes(const std::filesystem::path& fleet_folder) {
  std::multimap<std::filesystem::file_time_type, nlohmann::json, std::greater<>> by_time;
  std::error_code ignored;  // There is no folder at first, and a trainer removes old files.
  for (const auto& file :
       std::filesystem::directory_iterator(EpisodeFolder(fleet_folder), ignored)) {
    if (file.path().extension() != ".episode" || !file.is_regular_file(ignored)) continue;
    std::string line;
    std::getline(std::ifstream(file.path()), line);
    auto summary = nlohmann::json::parse(line, /*cb=*/nullptr, /*allow_exceptions=*/false);
    if (summary.contains("id")) by_time.emplace(file.last_write_time(ignored), std::move(summary));
  }
  auto summaries = nlohmann::json::array();
  for (auto& [time, summary] : by_time) summaries.push_back(std::move(summary));
  return summaries.dump();
}

absl::StatusOr<std::string> ReadEpisode(const std::filesystem::path& fleet_folder,
                                        const std::string& id) {
  if (!std::ranges::all_of(id, absl::ascii_isalnum)) {
    return absl::NotFoundError("that is not an episode's id");
  }
  ASSIGN_OR_RETURN(const std::string lines,
                   ReadFile(EpisodeFolder(fleet_folder) / (id + ".episode")));
  return lines.substr(lines.find('\n') + 1);
}

}  // namespace coppice::cli
