#include "images/dockerfile.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "base/file.h"
#include "environment/image_name.h"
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
  for (const auto& [name, id] : build.built) {
    command.push_back(fmt::format("--build-context={}=container-image://{}", name, id));
  }
  command.push_back(build.context);
  RETURN_IF_ERROR(RunTool(command, waiter));
  ASSIGN_OR_RETURN(const std::string id, ReadFile(scratch / "id"));
  return id.substr(id.find(':') + 1);
}

}  // namespace

ImageSpellings ImagesNamedBy(const Build& build) {
  const auto normal = [](std::string_view name) {
    return ShortImageName(TaggedImageName(std::string(name)));
  };
  const fs::path usual =
      build.context /
      (fs::exists(build.context / "Containerfile") ? "Containerfile" : "Dockerfile");
  // buildah says what is wrong with a file that cannot be read.
  const std::string text =
      ReadFile(build.dockerfile.empty() ? usual : build.dockerfile).value_or("");
  std::map<std::string, std::string> variables;
  const auto define = [&](const std::string& name, const std::string& value) {
    const std::string expanded = absl::StrReplaceAll(value, variables);
    variables.emplace(fmt::format("${}", name), expanded);
    variables.emplace(fmt::format("${{{}}}", name), expanded);
  };
  for (const auto& [name, value] : build.arguments) define(name, value);
  ImageSpellings images;
  std::set<std::string> stages;
  const std::string joined = absl::StrReplaceAll(text, {{"\\\n", " "}, {"\\\r\n", " "}});
  for (const auto line : absl::StrSplit(joined, '\n')) {
    std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t\r=,\"'"), absl::SkipEmpty());
    if (words.size() < 2) continue;
    const auto is = [&](size_t i, const char* word) {
      return absl::EqualsIgnoreCase(words[i], word);
    };
    if (is(0, "ARG") && words.size() > 2) define(words[1], words[2]);
    if (!is(0, "FROM") && !words[1].starts_with("--")) continue;
    for (size_t i = 1; i < words.size(); ++i) {
      const std::string expanded = absl::StrReplaceAll(words[i], variables);
      const std::string name = normal(expanded);
      const bool is_source =
          is(i - 1, "from") || is(i - 1, "--from") || (i == 3 && is(1, "--platform"));
      if (is_source && !stages.contains(name)) images[name].insert({words[i], expanded});
      if (is(i - 1, "AS")) stages.insert(name);
    }
  }
  return images;
}

absl::StatusOr<std::string> BuildFromDockerfile(const Build& build, const std::string& name,
                                                Architecture architecture, const fs::path& target,
                                                const Waiter& waiter) {
  const fs::path scratch = fs::absolute(target).replace_extension(".scratch");
  const absl::Cleanup remove_scratch = [&] {
    std::error_code only_wastes_space;
    fs::remove_all(scratch, only_wastes_space);
  };
  waiter.progress("build " + name);
  ASSIGN_OR_RETURN(const std::string id, RunBuildah(build, architecture, scratch, waiter));
  RETURN_IF_ERROR(PlaceArchive(id + " " + name, target, [&](const fs::path& folder) {
    return RunTool({"buildah", "push", "--quiet", id, ArchiveTransport(name)}, waiter, folder);
  }));
  return id;
}

}  // namespace coppice::images
