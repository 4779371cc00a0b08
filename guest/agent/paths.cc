#include "agent/paths.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <deque>

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxLinks = 40;  // As in Linux.

bool IsInProc(const fs::path& folder) {
  struct statfs system {};
  return statfs(folder.c_str(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

// Whether it is a folder of the name that the path gives it, or could be made as one.
bool IsPlainFolder(const fs::path& path) {
  struct stat status {};
  return path.filename() != ".." &&
         (lstat(path.c_str(), &status) == 0 ? S_ISDIR(status.st_mode) : errno == ENOENT);
}

// Not even root may follow another user's link in a folder such as /tmp.
bool MayFollow(const fs::path& link) {
  struct stat status {};
  return stat(link.c_str(), &status) == 0 || errno != EACCES;
}

}  // namespace

const char* Home() {
  struct stat status {};
  return stat("/root", &status) == 0 && S_ISDIR(status.st_mode) ? "/root" : "/";
}

fs::path Resolve(const fs::path& path) {
  const fs::path whole = path.is_absolute() ? path : Home() / path;
  std::deque<fs::path> rest(whole.begin(), whole.end());
  fs::path root = "/";
  fs::path found;
  std::error_code error;
  for (int links = 0; !rest.empty();) {
    const fs::path name = std::move(rest.front());
    rest.pop_front();
    const fs::path next = found / name;
    if (name.is_absolute()) {
      found = root;
    } else if (name == "..") {
      if (found != root) found = IsPlainFolder(found) ? found.parent_path() : next;
    } else if (name.empty() || name == ".") {
      if (rest.empty()) found = next;
    } else if (!fs::is_symlink(next, error) || !MayFollow(next)) {
      found = next;
    } else if (IsInProc(found)) {
      if (name == "root" || name == "cwd") root = found / "root";
      found = next;
    } else if (++links <= kMaxLinks) {
      const fs::path text = fs::read_symlink(next, error);
      rest.insert(rest.begin(), text.begin(), text.end());
      if (error) found = next;
    } else {
      errno = ELOOP;
      return {};
    }
  }
  return found;
}

}  // namespace coppice::agent
