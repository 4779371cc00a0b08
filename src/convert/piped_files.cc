#include "convert/piped_files.h"

#include <fstream>

#include "base/file.h"
#include "base/open_file.h"

namespace coppice::convert {

namespace fs = std::filesystem;

PipedFiles::~PipedFiles() {
  std::error_code only_wastes_space;
  if (!folder_.empty()) fs::remove_all(folder_, only_wastes_space);
}

absl::Status PipedFiles::ReplaceIn(Project& project) {
  RETURN_IF_ERROR(Replace(project.path, project));
  // As for `docker compose -f -`.
  if (!project.piped.empty() && !project.compose_folder) project.compose_folder = ".";
  for (fs::path& path : project.overrides) RETURN_IF_ERROR(Replace(path, project));
  return absl::OkStatus();
}

absl::Status PipedFiles::Replace(fs::path& path, Project& project) {
  const fs::path parent = path.parent_path();
  if (path != "/dev/stdin" && parent != "/dev/fd" && parent != "/proc/self/fd" &&
      !fs::is_fifo(path))
    return absl::OkStatus();
  std::ifstream pipe(path);
  if (!pipe) return FileError(errno, "read", path);
  const std::string text(std::istreambuf_iterator<char>(pipe), {});
  if (folder_.empty()) {
    std::string name = fs::temp_directory_path() / "coppice-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) return FileError(errno, "make", name);
    folder_ = name;
  }
  path = folder_ / fmt::format("environment.piped-{}.yaml", project.piped.size() + 1);
  project.piped.emplace(path, text);
  return WriteFile(path, text);
}

}  // namespace coppice::convert
