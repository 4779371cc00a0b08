#include "images/dockerfile.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "base/file.h"
#include "environment/image_name.h"
#include "environment/table.h"
#include "images/archive_cache.h"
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

// Returns the image's id. Docker's format keeps HEALTHCHECK and SHELL, which OCI's drops.
absl::StatusOr<std::string> RunBuildah(const std::string& dockerfile, const Build& build,
                                       Architecture architecture, bool reuse_layers,
                                       const fs::path& scratch, const Waiter& waiter) {
  RETURN_IF_ERROR(WriteRegistrySettings(scratch / "registries.conf"));
  RETURN_IF_ERROR(WriteFile(scratch / "Dockerfile", dockerfile));
  std::vector<std::string> command = {"buildah",
                                      "--registries-conf=" + (scratch / "registries.conf").string(),
                                      "build",
                                      "--layers",
                                      "--file=" + (scratch / "Dockerfile").string(),
                                      "--force-rm",
                                      "--format=docker",
                                      "--iidfile=" + (scratch / "id").string(),
                                      fmt::format("--platform=linux/{}", NameOf(architecture))};
  if (!reuse_layers) command.emplace_back("--no-cache");
  for (const char* ending : {".containerignore", ".dockerignore"}) {
    const std::string ignored = build.dockerfile.string() + ending;
    if (fs::exists(ignored)) command.push_back("--ignorefile=" + ignored);
  }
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

absl::StatusOr<std::string> BuildWithKeys(const Build& build, Architecture architecture,
                                          const fs::path& scratch, const Waiter& waiter) {
  const auto build_id = [&](const std::string& text) -> absl::StatusOr<std::string> {
    LayerKeyCheck check;
    const auto read = [&](const std::string& line) {
      check.Read(line);
      waiter.progress(line);
    };
    absl::StatusOr<std::string> id =
        RunBuildah(text, build, architecture, /*reuse_layers=*/true, scratch, {read, waiter.stop});
    if (!check.ReusedUnkeyedLayer() || waiter.stop.stop_requested()) return id;
    return RunBuildah(text, build, architecture, /*reuse_layers=*/false, scratch, waiter);
  };
  ASSIGN_OR_RETURN(const std::string text, ReadFile(build.dockerfile));
  ASSIGN_OR_RETURN(const std::string keyed,
                   WithLayerKeys(ParseDockerfile(text), build, architecture, build_id));
  return build_id(keyed);
}

}  // namespace

std::map<std::string, std::string> GlobalArguments(const Dockerfile& file, const Build& build,
                                                   Architecture architecture) {
  std::map<std::string, std::string> variables = build.arguments;
  variables.emplace("TARGETOS", "linux");
  variables.emplace("TARGETARCH", NameOf(architecture));
  variables.emplace("TARGETPLATFORM", fmt::format("linux/{}", NameOf(architecture)));
  for (const Instruction& instruction : file.instructions) {
    if (instruction.keyword != "ARG") break;
    for (const std::string& word : instruction.Words()) {
      const size_t equals = word.find('=');
      const std::string name = word.substr(0, equals);
      if (equals != std::string::npos && !build.arguments.contains(name))
        variables[name] = ExpandVariables(word.substr(equals + 1), variables);
    }
  }
  return variables;
}

ImageSpellings ImagesNamedBy(const Build& build, Architecture architecture) {
  // The build says what is wrong with a file that cannot be read.
  const Dockerfile file = ParseDockerfile(ReadFile(build.dockerfile).value_or(""));
  const std::map<std::string, std::string> variables = GlobalArguments(file, build, architecture);
  ImageSpellings images;
  std::set<std::string> stages;
  for (const Instruction& instruction : file.instructions) {
    for (const std::string& word : SourcesOf(instruction)) {
      const std::string expanded = ExpandVariables(word, variables);
      if (!stages.contains(absl::AsciiStrToLower(expanded)))
        images[ShortImageName(TaggedImageName(expanded))].insert({word, expanded});
    }
    if (instruction.keyword == "FROM" && instruction.Words().size() == 3)
      stages.insert(absl::AsciiStrToLower(instruction.Words()[2]));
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
  ASSIGN_OR_RETURN(const std::string id, BuildWithKeys(build, architecture, scratch, waiter));
  RETURN_IF_ERROR(PlaceArchive(id + " " + name, target, [&](const fs::path& folder) {
    return RunTool({"buildah", "push", "--quiet", id, ArchiveTransport(name)}, waiter, folder);
  }));
  return id;
}

}  // namespace coppice::images
