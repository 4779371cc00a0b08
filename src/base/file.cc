#include "base/file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstdlib>

#include "base/open_file.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

FileDescriptor Create(const fs::path& path, int flags, mode_t mode) {
  std::error_code reported_by_open;
  fs::create_directories(path.parent_path(), reported_by_open);
  return FileDescriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, mode));
}

}  // namespace

absl::StatusOr<std::string> ReadFile(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.valid()) return FileError(errno, "read", path);
  std::string content;
  for (char buffer[65536];;) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(file.get(), buffer, sizeof(buffer)));
    if (size < 0) return FileError(errno, "read", path);
    if (size == 0) return content;
    content.append(buffer, size);
  }
}

absl::Status WriteFile(const fs::path& path, std::string_view content, mode_t mode) {
  const FileDescriptor file = Create(path, O_TRUNC, mode);
  if (!file.valid()) return FileError(errno, "write", path);
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(file.get(), content.data(), content.size()));
    if (size < 0) return FileError(errno, "write", path);
    content.remove_prefix(size);
  }
  return absl::OkStatus();
}

absl::Status WriteFileAtomically(const fs::path& path, std::string_view content, mode_t mode) {
  const fs::path draft = path.string() + ".draft";
  RETURN_IF_ERROR(WriteFile(draft, content, mode));
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(draft, O_RDONLY));
  RETURN_IF_ERROR(file.Sync());
  if (::rename(draft.c_str(), path.c_str()) != 0) return FileError(errno, "replace", path);
  return SyncFolder(fs::absolute(path).parent_path());
}

absl::StatusOr<FileDescriptor> LockFile(const fs::path& path, bool wait) {
  FileDescriptor file = Create(path, 0, 0644);
  if (!file.valid() && errno == EISDIR) {
    file = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  if (!file.valid() || TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_EX | (wait ? 0 : LOCK_NB)))) {
    return FileError(errno, "lock", path);
  }
  return file;
}

fs::path CacheFolder() {
  for (const auto& [variable, below] : {std::pair{"COPPICE_CACHE", ""},
                                        {"XDG_CACHE_HOME", "coppice"},
                                        {"HOME", ".cache/coppice"}}) {
    const char* value = std::getenv(variable);
    if (value != nullptr && *value != '\0') return fs::absolute(value) / below;
  }
  return fs::absolute(".cache/coppice");
}

fs::path ProgramFolder() {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/exe", ignored).parent_path();
}

fs::path ShareFolder() { return ProgramFolder().parent_path() / "share/coppice"; }

}  // namespace coppice
