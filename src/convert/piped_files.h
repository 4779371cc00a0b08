#pragma once

#include <map>

#include "convert/project.h"

namespace coppice::convert {

// Copies of the files that only this process can read, and only once, such as /dev/stdin.
class PipedFiles {
 public:
  PipedFiles() = default;
  ~PipedFiles();
  PipedFiles(const PipedFiles&) = delete;
  PipedFiles& operator=(const PipedFiles&) = delete;

  // Has the project name a copy in place of each such file. The copies last as long as this does.
  absl::Status ReplaceIn(Project& project);

 private:
  absl::Status Replace(std::filesystem::path& path, Project& project);

  std::filesystem::path folder_;
};

}  // namespace coppice::convert
