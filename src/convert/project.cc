#include "convert/project.h"

#include <regex>

#include "base/file.h"
#include "convert/compose_project.h"
#include "convert/piped_files.h"

namespace coppice::convert {
namespace {

namespace fs = std::filesystem;

// By its text, so that a Compose file with a mistake gets Compose's own complaint.
bool IsCompose(const fs::path& path) {
  const auto has_line = [](const fs::path& file, const std::string& start) {
    return std::regex_search(ReadFile(file).value_or(""),
                             std::regex("(^|\n)(\xEF\xBB\xBF)?" + start));
  };
  if (fs::is_directory(path))
    return !UsualComposeFiles(path).empty() ||
           has_line(path / ".env", " *(export +)?COMPOSE_FILE *[=:]");
  if (has_line(path, R"(["']?(services|include)["']? *:)")) return true;
  return path.filename().string().find("compose") != std::string::npos &&
         ReadFile(path).value_or("").find("apiVersion") == std::string::npos;
}

absl::StatusOr<Draft> ConvertByKind(Project project, const fs::path& folder,
                                    const images::Waiter& waiter) {
  static const std::regex kNamespace("([a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?)?");
  if (!std::regex_match(project.kubernetes_namespace, kNamespace)) {
    return absl::InvalidArgumentError(
        "--namespace takes up to 63 small letters, digits and inner hyphens, such as my-shop.");
  }
  PipedFiles piped;
  RETURN_IF_ERROR(piped.ReplaceIn(project));
  fs::path& path = project.path;
  if (!fs::is_directory(path) &&
      (path.filename() == "Chart.yaml" || path.filename() == "Kustomization" ||
       path.stem() == "kustomization")) {
    path = path.has_parent_path() ? path.parent_path() : ".";
  }
  const auto holds = [&](const char* name) {
    return fs::is_directory(path) && fs::exists(path / name);
  };
  if (holds("Chart.yaml") || path.extension() == ".tgz") return FromChart(project, folder, waiter);
  if (IsCompose(path)) {
    if (project.kubernetes_namespace.empty()) return FromCompose(project, folder, waiter);
    return absl::InvalidArgumentError(fmt::format(
        "--namespace is for a chart or manifests, and {} is a Compose project.", path.string()));
  }
  if (!project.overrides.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "--values is for a chart or a Compose project, and {} is neither.", path.string()));
  }
  if (holds("kustomization.yaml") || holds("kustomization.yml") || holds("Kustomization"))
    return FromKustomization(project, folder, waiter);
  return FromManifests(project, folder);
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
