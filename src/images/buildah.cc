#include "images/buildah.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "environment/table.h"
#include "images/ignored_files.h"
#include "images/layer_keys.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

std::string UsersRegistrySettings() {
  if (const char* chosen = std::getenv("CONTAINERS_REGISTRIES_CONF")) return chosen;
  const char* home = std::getenv("HOME");
  const fs::path own =
      fs::path(home != nullptr ? home : "/") / ".config/containers/registries.conf";
  return fs::exists(own) ? own : "/etc/containers/registries.conf";
}

// Dockerfiles assume Docker's registry for a short name, and buildah by default assumes none.
absl::Status WriteRegistrySettings(const fs::path& path) {
  const std::string source = UsersRegistrySettings();
  ASSIGN_OR_RETURN(std::string text, fs::exists(source) ? ReadFile(source) : "");
  ASSIGN_OR_RETURN(const toml::table settings, ParseToml(text, source));
  const bool is_version_1 = settings.contains("registries");
  if (!is_version_1 && !settings.contains("unqualified-search-registries")) {
    text.insert(0, "unqualified-search-registries = ['docker.io']\n");
  }
  return WriteFile(path, text);
}

// buildah takes a line of 64 KiB for the end of the file, so a long one is continued on others.
std::string WithShortLines(const std::string& text) {
  constexpr size_t kLongLineBytes = 32 << 10;
  const char* continuation = text.starts_with("#escape=`") ? "`\n" : "\\\n";
  std::string result;
  for (size_t column = 0; const char next : text) {
    const bool begins_character = absl::ascii_isgraph(next) || static_cast<uint8_t>(next) >= 0xc0;
    if (column >= kLongLineBytes && begins_character && next != '#' &&
        result.back() != *continuation) {
      result += continuation;
      column = 0;
    }
    result += next;
    column = next == '\n' ? 0 : column + 1;
  }
  return result;
}

}  // namespace

absl::StatusOr<std::string> Buildah::BuildImage(const std::string& text,
                                                const std::vector<std::string>& options) {
  LayerKeyCheck check;
  const auto read = [&](const std::string& line) {
    check.Read(line);
    waiter_.progress(line);
  };
  absl::StatusOr<std::string> id = Run(text, options, {read, waiter_.stop});
  has_met_unkeyed_step_ = check.MetUnkeyedStep();
  if (!check.ReusedUnkeyedLayer() || waiter_.stop.stop_requested()) return id;
  std::vector<std::string> afresh = options;
  afresh.emplace_back("--no-cache");
  return Run(text, afresh, waiter_);
}

// The label makes buildah give an id from its cache even to a stage with no steps.
absl::StatusOr<std::string> Buildah::IdAfter(const std::string& text) {
  return BuildImage(text + KeyLabel(""));
}

absl::StatusOr<ImageSettings> Buildah::SettingsAfter(const std::string& text) {
  ASSIGN_OR_RETURN(const std::string id, IdAfter(text));
  ASSIGN_OR_RETURN(const std::string said,
                   AskTool({"buildah", "inspect", "--type=image", id}, waiter_));
  const auto image = nlohmann::json::parse(said);
  const auto& config = image.at("OCIv1").at("config");
  ImageSettings settings{
      .id = id, .user = config.value("User", ""), .working_folder = config.value("WorkingDir", "")};
  for (const auto& [path, nothing] : config.value("Volumes", nlohmann::json::object_t())) {
    settings.volumes.push_back(path);
  }
  settings.shell = image.at("Docker").at("config").value("Shell", settings.shell);
  settings.labels = config.value("Labels", settings.labels);
  for (const std::string& each : config.value("Env", std::vector<std::string>())) {
    settings.variables.insert(absl::StrSplit(each, absl::MaxSplits('=', 1)));
  }
  return settings;
}

// Each commit gives a new id, above which no layer is cached. So the first is kept by its name.
absl::StatusOr<std::string> Buildah::WithoutVolumes(const std::string& id) {
  const std::string name = "localhost/coppice-without-volumes:of-" + id;
  if (AskTool({"buildah", "inspect", "--type=image", name}, {.stop = waiter_.stop}).ok())
    return name;
  ASSIGN_OR_RETURN(std::string container, AskTool({"buildah", "from", "--format=docker", id}, {}));
  absl::StripAsciiWhitespace(&container);
  const absl::Cleanup remove = [&] { AskTool({"buildah", "rm", container}, {}).IgnoreError(); };
  RETURN_IF_ERROR(RunTool({"buildah", "config", "--volume=-", container}, waiter_));
  RETURN_IF_ERROR(
      RunTool({"buildah", "commit", "--quiet", "--format=docker", container, name}, waiter_));
  return name;
}

std::string Buildah::AddFolder() {
  std::string name = fmt::format("coppice-input-{}", folders_.size());
  fs::create_directories(scratch_ / name);
  folders_.insert(name);
  return name;
}

fs::path Buildah::FolderNamed(const std::string& name) const {
  return folders_.contains(name) ? scratch_ / name : fs::path();
}

// Docker's format keeps HEALTHCHECK and SHELL, which OCI's drops.
absl::StatusOr<std::string> Buildah::Run(const std::string& text, std::vector<std::string> options,
                                         const Waiter& waiter) {
  RETURN_IF_ERROR(WriteRegistrySettings(scratch_ / "registries.conf"));
  RETURN_IF_ERROR(WriteFile(scratch_ / "Dockerfile", WithShortLines(text)));
  std::vector<std::string> command = {
      "buildah",
      "--registries-conf=" + (scratch_ / "registries.conf").string(),
      "build",
      "--layers",
      "--file=" + (scratch_ / "Dockerfile").string(),
      "--force-rm",
      "--format=docker",
      "--iidfile=" + (scratch_ / "id").string(),
      fmt::format("--platform=linux/{}", NameOf(architecture_))};
  const char* isolation = std::getenv("BUILDAH_ISOLATION");
  const bool ignores_network = isolation != nullptr && std::string_view(isolation) == "chroot";
  if (ignores_network && std::ranges::count(options, "--network=none") > 0) {
    command.insert(command.begin(), {"unshare", "--net"});
  }
  std::ranges::move(options, std::back_inserter(command));
  if (!fs::exists(scratch_ / "ignored")) {
    ASSIGN_OR_RETURN(const std::string rules, RulesForIgnoredFiles(build_));
    RETURN_IF_ERROR(WriteFile(scratch_ / "ignored", rules));
  }
  command.push_back("--ignorefile=" + (scratch_ / "ignored").string());
  for (const auto& [name, value] : build_.arguments) {
    command.push_back(fmt::format("--build-arg={}={}", name, value));
  }
  for (const auto& [name, id] : build_.built) {
    command.push_back(fmt::format("--build-context={}=container-image://{}", name, id));
  }
  for (const std::string& name : folders_) {
    command.push_back(fmt::format("--build-context={}={}", name, FolderNamed(name).string()));
  }
  command.push_back(fs::absolute(build_.context));
  RETURN_IF_ERROR(RunTool(command, waiter, scratch_));
  ASSIGN_OR_RETURN(const std::string id, ReadFile(scratch_ / "id"));
  return id.substr(id.find(':') + 1);
}

}  // namespace coppice::images
