#include "base/control_groups.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace coppice {

namespace fs = std::filesystem;

std::vector<fs::path> ControlGroups(std::string_view controller, const fs::path& root) {
  std::vector<fs::path> groups;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && std::ranges::count(controllers, controller) == 0) continue;
    fs::path group = root / "sys/fs/cgroup" / fields[1];
    groups.push_back(group);
    for (const fs::path& part : fs::path(fields[2]).relative_path()) {
      groups.push_back(group /= part);
    }
  }
  return groups;
}

std::optional<uint64_t> MemoryLimitBytes(const fs::path& root) {
  std::optional<uint64_t> tightest;
  for (const fs::path& group : ControlGroups("memory", root)) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      std::ifstream file(group / name);
      uint64_t bytes = 0;  // "max", which is no number, means that there is no limit.
      if (file >> bytes) tightest = std::min(bytes, tightest.value_or(bytes));
    }
  }
  return tightest;
}

}  // namespace coppice
