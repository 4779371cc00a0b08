#include "etcd_supervisor/etcd_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>

namespace coppice::tree {

namespace fs = std::filesystem;

bool HasLostItsFolder(const Daemon& etcd, const fs::path& data) {
  constexpr std::string_view kDeleted = " (deleted)";
  bool has_stray_log = false;
  std::error_code error;
  for (fs::directory_iterator each(fmt::format("/proc/{}/fd", etcd.pid().value_or(0)), error), end;
       !error && each != end; each.increment(error)) {
    std::error_code closed;
    const fs::path target = fs::read_symlink(*each, closed);
    std::string name = target.filename();
    if (name.ends_with(kDeleted)) name.resize(name.size() - kDeleted.size());
    if (!name.ends_with(".wal") || target.parent_path().filename() != "wal") continue;

    struct stat held {};
    struct stat named {};
    if (stat(each->path().c_str(), &held) != 0) continue;
    // Any other error may be a failing disk's, and proves nothing.
    if (stat((data / "wal" / name).c_str(), &named) != 0 && errno != ENOENT) return false;
    // One is enough, since etcd itself deletes old ones.
    if (held.st_dev == named.st_dev && held.st_ino == named.st_ino) return false;
    has_stray_log |= fs::read_symlink(*each, closed) == target;  // Or its number was reused.
  }
  return has_stray_log && !error;
}

}  // namespace coppice::tree
