#include "images/dockerfile.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "base/file.h"
#include "environment/image_name.h"
#include "images/archive_cache.h"
#include "images/buildah.h"
#include "images/translation.h"

namespace coppice::images {

namespace fs = std::filesystem;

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
  Buildah buildah(build, architecture, scratch, waiter);
  ASSIGN_OR_RETURN(const std::string text, ReadFile(build.dockerfile));
  ASSIGN_OR_RETURN(const std::string keyed,
                   TranslateForBuildah(ParseDockerfile(text), build, architecture, buildah));
  ASSIGN_OR_RETURN(const std::string id, buildah.BuildImage(keyed, {"--target=" + build.stage}));
  RETURN_IF_ERROR(PlaceArchive(id + " " + name, target, [&](const fs::path& folder) {
    return RunTool({"buildah", "push", "--quiet", id, ArchiveTransport(name)}, waiter, folder);
  }));
  return id;
}

}  // namespace coppice::images
