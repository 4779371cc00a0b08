#pragma once

#include <filesystem>
#include <string>

#include "images/tool.h"

namespace coppice::cli {

// An environment's built folder (images/built_folder.h). It is removed unless it is moved away.
class BuiltEnvironment {
 public:
  // The folder will be beside `neighbour`.
  explicit BuiltEnvironment(const std::filesystem::path& neighbour);
  BuiltEnvironment(const BuiltEnvironment&) = delete;
  BuiltEnvironment& operator=(const BuiltEnvironment&) = delete;
  ~BuiltEnvironment();

  // `arch` is as the user gave it, and may be empty.
  absl::Status Build(const std::filesystem::path& environment_folder, const std::string& arch,
                     const images::Waiter& waiter);
  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace coppice::cli
