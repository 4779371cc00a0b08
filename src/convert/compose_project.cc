#include "convert/compose_project.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <yaml-cpp/yaml.h>

#include <span>

namespace coppice::convert {
namespace {

namespace fs = std::filesystem;

// Compose is a plugin of `docker`, or a program of its own. It takes $PWD for the path of its
// folder, and so do many projects, so a shell sets that to the path without links.
absl::StatusOr<std::vector<std::string>> ComposeCommand() {
  std::vector<std::string> command = {"sh", "-c", R"(cd -P . && export PWD && exec "$0" "$@")"};
  if (images::AskTool({"docker", "compose", "version"}, {}).ok()) {
    command.insert(command.end(), {"docker", "compose"});
  } else {
    RETURN_IF_ERROR(images::AskTool({"docker-compose", "version"}, {}).status());
    command.emplace_back("docker-compose");
  }
  return command;
}

// The files that $COMPOSE_FILE names for Compose in this folder, whose .env may set it.
absl::StatusOr<std::vector<fs::path>> ChosenFiles(std::vector<std::string> command,
                                                  const fs::path& folder) {
  constexpr char kQuestion[] = R"({name: p, services: {p: {image: p, labels:
      {files: "${COMPOSE_FILE:-}", separator: "${COMPOSE_PATH_SEPARATOR:-:}"}}}})";
  command.insert(command.begin(), {"sh", "-c", R"(echo "$0" | "$@")", kQuestion});
  command.insert(command.end(), {"--file=-", "config", "--format=json"});
  ASSIGN_OR_RETURN(const std::string answer, images::AskTool(command, {}, folder));
  const nlohmann::json labels = nlohmann::json::parse(answer).at("services").at("p").at("labels");
  const std::vector<std::string> names =
      absl::StrSplit(labels.value("files", ""), labels.value("separator", ":"), absl::SkipEmpty());
  std::vector<fs::path> files;
  files.reserve(names.size());
  for (const std::string& name : names) files.push_back((folder / name).lexically_normal());
  return files;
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
  using Names = std::array<const char*, 4>;
  for (const Names& names :
       {Names{"compose.yaml", "compose.yml", "docker-compose.yml", "docker-compose.yaml"},
        Names{"compose.override.yml", "compose.override.yaml", "docker-compose.override.yml",
              "docker-compose.override.yaml"}}) {
    for (const char* name : names) {
      const fs::path file = folder / name;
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
  const fs::path folder = is_folder ? project.path : project.path.parent_path();
  ASSIGN_OR_RETURN(std::vector<std::string> command, ComposeCommand());
  ASSIGN_OR_RETURN(read.files_, ChosenFiles(command, folder));
  if (read.files_.empty()) {
    read.files_ = UsualComposeFiles(folder);
    // As with Compose's own -f, the usual override gives way.
    if (!project.overrides.empty() && read.files_.size() > 1) read.files_.pop_back();
  }
  std::error_code absent;
  const bool is_usual =
      !read.files_.empty() && (is_folder || fs::equivalent(read.files_[0], project.path, absent));
  if (!is_usual) read.files_ = {project.path};
  std::ranges::copy(project.overrides, std::back_inserter(read.files_));
  read.folder_ = project.compose_folder.value_or(fs::absolute(read.files_[0]).parent_path());

  // For its usual files Compose runs in the folder, whose .env may be far from the first of them.
  const bool names_files = !is_usual || project.compose_folder;
  if (!names_files && !project.overrides.empty()) {
    std::vector<std::string> paths;
    paths.reserve(read.files_.size());
    for (const fs::path& file : read.files_)
      paths.push_back(fs::weakly_canonical(fs::absolute(file).parent_path()) / file.filename());
    command.insert(command.begin(), {"env", "COMPOSE_PATH_SEPARATOR=\n",
                                     "COMPOSE_FILE=" + absl::StrJoin(paths, "\n")});
  } else if (names_files) {
    command.push_back("--project-directory=" + read.Folder().string());
    for (const fs::path& file : read.files_) command.push_back("--file=" + file.string());
  }
  const fs::path run_in = names_files ? fs::path() : folder;
  command.insert(command.end(), {"config", "--format=json"});
  ASSIGN_OR_RETURN(const std::string resolved, images::AskTool(command, waiter, run_in));
  command.emplace_back("--no-path-resolution");
  ASSIGN_OR_RETURN(const std::string as_written,
                   images::AskTool(command, {.stop = waiter.stop}, run_in));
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
