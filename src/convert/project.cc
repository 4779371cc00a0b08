#include "convert/project.h"

#include <regex>

#include "base/file.h"
#include "convert/compose_project.h"

namespace coppice::convert {
namespace {

namespace fs = std::filesystem;

// By its text, so that a Compose file with a mistake gets Compose's own complaint.
bool IsCompose(const fs::path& path) {
  if (fs::is_directory(path)) return !UsualComposeFiles(path).empty();
  const std::regex top_key(R"((^|\n)(\xEF\xBB\xBF)?["']?(services|include)["']? *:)");
  return path.filename().string().find("compose") != std::string::npos ||
         std::regex_search(ReadFile(path).value_or(""), top_key);
}

absl::StatusOr<Draft> ConvertByKind(Project project, const fs::path& folder,
                                    const images::Waiter& waiter) {
  fs::path& path = project.path;
  if (path.filename() == "Chart.yaml" || path.stem() == "kustomization") {
    path = path.has_parent_path() ? path.parent_path() : ".";
  }
  const auto holds = [&](const char* name) {
    return fs::is_directory(path) && fs::exists(path / name);
  };
  if (holds("Chart.yaml") || path.extension() == ".tgz") return FromChart(project, folder, waiter);
  if (IsCompose(path)) return FromCompose(project, folder, waiter);
  if (!project.overrides.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "--values is for a chart or a Compose project, and {} is neither.", path.string()));
  }
  if (holds("kustomization.yaml") || holds("kustomization.yml"))
    return FromKustomization(path, folder, waiter);
  return FromManifests(path, folder);
}

}  // namespace

absl::StatusOr<Draft> Convert(const Project& project, const fs::path& folder,
                              const images::Waiter& waiter) {
  try {
    return ConvertByKind(project, folder, waiter);
  } catch (const std::exception& error) {  // From the file system, or a document of another shape.
    return absl::InvalidArgumentError(
        fmt::format("cannot read {}: {}", project.path.string(), error.what()));
  }
}

}  // namespace coppice::convert
