#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/status.h"
#include "convert/draft.h"
#include "images/tool.h"

// Turns a project in another tool's format into an environment that runs it. That tool reads the
// project here, and runs it in the guests.
namespace coppice::convert {

struct Project {
  std::filesystem::path path;  // A file or a folder.
  // Further Compose files, or a chart's files of values.
  std::vector<std::filesystem::path> overrides;
  // Where a Compose project's relative paths begin. By default, its first file's folder.
  std::optional<std::filesystem::path> compose_folder = std::nullopt;
  // For Kubernetes objects that name none. Empty for `default`.
  std::string kubernetes_namespace = {};
  // The text of each of its files that will be gone after `init`, so the environment must keep it.
  std::map<std::filesystem::path, std::string> piped = {};
};

// Tells a Compose project, a chart and manifests apart. `folder` is where the environment will be.
absl::StatusOr<Draft> Convert(const Project& project, const std::filesystem::path& folder,
                              const images::Waiter& waiter);

absl::StatusOr<Draft> FromCompose(const Project& project, const std::filesystem::path& folder,
                                  const images::Waiter& waiter);
absl::StatusOr<Draft> FromChart(const Project& project, const std::filesystem::path& folder,
                                const images::Waiter& waiter);
absl::StatusOr<Draft> FromKustomization(const Project& project, const std::filesystem::path& folder,
                                        const images::Waiter& waiter);
absl::StatusOr<Draft> FromManifests(const Project& project, const std::filesystem::path& folder);

}  // namespace coppice::convert
