#include "convert/compose_project.h"

#include <absl/strings/str_replace.h>
#include <yaml-cpp/yaml.h>

#include <span>

namespace coppice::convert {
namespace {

namespace fs = std::filesystem;

// Compose is a plugin of `docker`, or a program of its own.
std::vector<std::string> ComposeCommand() {
  if (images::AskTool({"docker", "compose", "version"}, {}).ok()) return {"docker", "compose"};
  return {"docker-compose"};
}

// How many of `keys` lead somewhere below `node`, and the line of the last that does.
std::pair<size_t, int> Follow(const YAML::Node& node, int line, std::span<const std::string> keys) {
  std::pair<size_t, int> best = {0, line};
  if (keys.empty()) return best;
  const auto descend = [&](const YAML::Node& name, const YAML::Node& value) {
    const auto [depth, found] = Follow(value, name.Mark().line + 1, keys.subspan(1));
    return std::pair(depth + 1, found);
  };
  for (size_t index = 0; const auto& item : node) {
    if (node.IsSequence()) {
      if (std::to_string(index++) == keys[0]) return descend(item, item);
    } else if (item.first.Scalar() == keys[0]) {
      return descend(item.first, item.second);
    } else if (item.first.Scalar() == "<<") {
      best = Follow(item.second, line, keys);
    }
  }
  return best;
}

}  // namespace

std::vector<fs::path> UsualComposeFiles(const fs::path& folder) {
  std::vector<fs::path> files;
  for (const char* kind : {"", ".override"}) {
    for (const char* pattern :
         {"compose{}.yaml", "compose{}.yml", "docker-compose{}.yml", "docker-compose{}.yaml"}) {
      const fs::path file = folder / fmt::format(fmt::runtime(pattern), kind);
      if (!fs::exists(file)) continue;
      files.push_back(file.lexically_normal());
      break;
    }
    if (files.empty()) break;
  }
  return files;
}

absl::StatusOr<ComposeProject> ComposeProject::Read(const Project& project,
                                                    const images::Waiter& waiter) {
  ComposeProject read;
  const bool is_folder = fs::is_directory(project.path);
  read.files_ = UsualComposeFiles(is_folder ? project.path : project.path.parent_path());
  if (!is_folder && (read.files_.empty() || !fs::equivalent(read.files_[0], project.path))) {
    read.files_ = {project.path};
  }
  if (!project.overrides.empty()) read.files_.resize(1);
  std::ranges::copy(project.overrides, std::back_inserter(read.files_));

  std::vector<std::string> command = ComposeCommand();
  if (project.compose_folder) {
    command.push_back("--project-directory=" + project.compose_folder->string());
  }
  read.folder_ = project.compose_folder.value_or(fs::absolute(read.files_[0]).parent_path());
  for (const fs::path& file : read.files_) command.push_back("--file=" + file.string());
  command.insert(command.end(), {"config", "--format=json"});
  ASSIGN_OR_RETURN(const std::string resolved, images::AskTool(command, waiter));
  command.emplace_back("--no-path-resolution");
  ASSIGN_OR_RETURN(const std::string as_written, images::AskTool(command, {.stop = waiter.stop}));
  read.model_ = Json::parse(resolved);
  read.with_paths_as_written_ = Json::parse(as_written);
  return read;
}

fs::path ComposeProject::Folder() const { return fs::canonical(folder_); }

std::string ComposeProject::Text(const Pointer& where) const {
  if (!model_.contains(where) || !model_[where].is_string()) return "";
  return absl::StrReplaceAll(model_[where].get<std::string>(), {{"$$", "$"}});
}

bool ComposeProject::IsProjectPath(const Pointer& where) const {
  const std::string written = with_paths_as_written_.value(where, "/");
  if (!written.starts_with('/') && !written.starts_with('~')) return true;
  return *fs::relative(Text(where), Folder()).begin() != "..";
}

std::string ComposeProject::OriginOf(const Pointer& where) const {
  std::vector<std::string> keys;
  for (Pointer rest = where; !rest.empty(); rest.pop_back()) keys.insert(keys.begin(), rest.back());
  std::string origin = files_[0];
  size_t deepest = 1;
  for (const fs::path& file : files_) {
    const auto [depth, line] = Follow(YAML::LoadFile(file), 1, keys);
    if (depth < deepest) continue;
    deepest = depth;
    origin = fmt::format("{}:{}", file.string(), line);
  }
  return origin;
}

}  // namespace coppice::convert
