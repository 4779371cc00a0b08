#pragma once

#include <nlohmann/json.hpp>

#include "convert/project.h"

namespace coppice::convert {

// The files that Compose reads in a folder when it is given none: the main one, and its override.
std::vector<std::filesystem::path> UsualComposeFiles(const std::filesystem::path& folder);

// A project as Compose itself understands it: merged, with its variables filled in, and in the long
// syntax. A dollar sign is written twice.
class ComposeProject {
 public:
  using Json = nlohmann::json;
  using Pointer = Json::json_pointer;

  static absl::StatusOr<ComposeProject> Read(const Project& project, const images::Waiter& waiter);

  Json& model() { return model_; }
  std::filesystem::path Folder() const;
  // The string there, with single dollar signs, or "" if there is none.
  std::string Text(const Pointer& where) const;
  // Whether the path there, which the model has as an absolute one, belongs with the project.
  bool IsProjectPath(const Pointer& where) const;
  // "FILE:LINE" of what is there, or of the nearest thing around it that a file spells out.
  std::string OriginOf(const Pointer& where) const;

 private:
  Json model_;
  Json with_paths_as_written_;
  std::vector<std::filesystem::path> files_;
  std::filesystem::path folder_;
};

}  // namespace coppice::convert
