#include "images/dockerfile.h"

#include <absl/cleanup/cleanup.h>

#include "base/file.h"
#include "environment/table.h"
#include "images/archive_cache.h"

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

// Returns the image's id. Docker's format keeps HEALTHCHECK and SHELL, which OCI's drops.
absl::StatusOr<std::string> RunBuildah(const Build& build, Architecture architecture,
                                       const fs::path& scratch, const Waiter& waiter) {
  RETURN_IF_ERROR(WriteRegistrySettings(scratch / "registries.conf"));
  std::vector<std::string> command = {"buildah",
                                      "--registries-conf=" + (scratch / "registries.conf").string(),
                                      "build",
                                      "--layers",
                                      "--force-rm",
                                      "--format=docker",
                                      "--iidfile=" + (scratch / "id").string(),
                                      fmt::format("--platform=linux/{}", NameOf(architecture))};
  if (!build.dockerfile.empty()) command.push_back("--file=" + build.dockerfile.string());
  if (!build.stage.empty()) command.push_back("--target=" + build.stage);
  for (const auto& [name, value] : build.arguments) {
    command.push_back(fmt::format("--build-arg={}={}", name, value));
  }
  command.push_back(build.context);
  RETURN_IF_ERROR(RunTool(command, waiter));
  ASSIGN_OR_RETURN(const std::string id, ReadFile(scratch / "id"));
  return id.substr(id.find(':') + 1);
}

}  // namespace

absl::Status BuildFromDockerfile(const Build& build, const std::string& name,
                                 Architecture architecture, const fs::path& target,
                                 const Waiter& waiter) {
  const fs::path scratch = fs::absolute(target).replace_extension(".scratch");
  const absl::Cleanup remove_scratch = [&] {
    std::error_code only_wastes_space;
    fs::remove_all(scratch, only_wastes_space);
  };
  waiter.progress("build " + name);
  ASSIGN_OR_RETURN(const std::string id, RunBuildah(build, architecture, scratch, waiter));
  return PlaceArchive(id + " " + name, target, [&](const fs::path& folder) {
    return RunTool({"buildah", "push", "--quiet", id, ArchiveTransport(name)}, waiter, folder);
  });
}

}  // namespace coppice::images
