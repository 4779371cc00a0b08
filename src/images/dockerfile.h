#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/architecture.h"
#include "images/tool.h"

// Images from Dockerfiles. Only BuildKit reads a Dockerfile, and it sees only a copy of a context.
namespace coppice::images {

struct Build {
  std::filesystem::path context;
  std::filesystem::path dockerfile;
  std::string stage;  // If it is empty, the last.
  std::map<std::string, std::string> arguments;

  bool operator==(const Build&) const = default;
};

struct BuildEntry {
  Build build;
  std::string name;
  std::string origin;  // Its file and line.
  std::filesystem::path target;
};

// Puts an archive at each entry's target. Where a Dockerfile names another entry, that one is built
// first. `output` is the folder being written, which no build sees even if it is in a context.
absl::Status BuildAll(const std::vector<BuildEntry>& entries, Architecture architecture,
                      const std::filesystem::path& output, const Waiter& waiter);

}  // namespace coppice::images
