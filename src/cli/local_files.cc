#include "cli/local_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <optional>
#include <random>

#include "base/open_file.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLongestDraftStem = 200;
constexpr int kMostLinks = 40;

// EINVAL means that it has nothing to sync, as a pipe has not.
absl::Status Sync(const FileDescriptor& file, const fs::path& path) {
  if (fsync(file.get()) != 0 && errno != EINVAL) return FileError(errno, "sync", path);
  return absl::OkStatus();
}

// The descriptor of this process that a name such as /dev/stdout stands for.
std::optional<int> NamedDescriptor(fs::path path) {
  std::error_code error;
  for (int links = 0; links < kMostLinks && !error; ++links) {
    const fs::path folder = fs::absolute(path, error).parent_path();
    if (fs::equivalent(folder, "/proc/self/fd", error)) {
      int descriptor = 0;
      if (absl::SimpleAtoi(path.filename().string(), &descriptor)) return descriptor;
    }
    path = folder / fs::read_symlink(path, error);
  }
  return std::nullopt;
}

// Any other that can be read is the caller's own, to read the copy from where it stands.
bool IsRedirection(int descriptor) {
  return descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO ||
         (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY;
}

// Where a file system has no owners or modes, the draft stays as it was made.
void Inherit(const struct stat& old, bool is_program, int draft) {
  mode_t mode = old.st_mode & 0777;
  if (is_program && (mode & S_IXUSR) == 0) mode |= (mode & 0444) >> 2;
  if (fchown(draft, old.st_uid, old.st_gid) != 0 && fchown(draft, -1, old.st_gid) != 0) {
    mode &= 0707 | (mode & 07) << 3;  // The group is another, and gets no more than others do.
  }
  fchmod(draft, mode);
}

}  // namespace

mode_t ModeOfCopy(mode_t source, bool is_executable) {
  const mode_t readers = 0700 | (source & S_IRGRP ? 0070 : 0) | (source & S_IROTH ? 0007 : 0);
  return readers & (is_executable ? 0777 : 0666);
}

fs::path DraftPath(const fs::path& path) {
  std::random_device random;
  return path.parent_path() / fmt::format("{}.{:08x}{:08x}.partial",
                                          path.filename().string().substr(0, kLongestDraftStem),
                                          random(), random());
}

absl::Status SyncPath(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.valid()) return Sync(file, path);
  if (errno != EACCES) return FileError(errno, "sync", path);
  sync();  // A folder that may be written but not listed.
  return absl::OkStatus();
}

absl::Status SyncTree(const fs::path& folder) {
  std::error_code error;
  for (fs::recursive_directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    const fs::file_status kind = next->symlink_status(error);
    if (error) break;
    if (fs::is_regular_file(kind) || fs::is_directory(kind)) RETURN_IF_ERROR(SyncPath(*next));
  }
  return error ? FileError(error.value(), "list", folder) : SyncPath(folder);
}

absl::Status MakeFolders(const fs::path& folder) {
  std::error_code ignored;
  if (folder.empty() || fs::is_directory(folder, ignored)) return absl::OkStatus();
  const fs::path parent = fs::absolute(folder).parent_path();
  RETURN_IF_ERROR(MakeFolders(parent));
  if (mkdir(folder.c_str(), 0777) != 0) {
    const int error = errno;
    if (!fs::is_directory(folder, ignored)) return FileError(error, "make", folder);
  }
  return SyncPath(parent);
}

bool IsStream(const fs::path& path) {
  std::error_code ignored;
  if (!fs::exists(path, ignored)) return false;
  const std::string parent = fs::canonical(fs::absolute(path).parent_path(), ignored);
  const bool is_descriptor =
      fs::is_symlink(path, ignored) && (parent == "/dev" || parent.starts_with("/proc/"));
  return is_descriptor || !fs::is_regular_file(path, ignored);
}

OutputFile::~OutputFile() {
  if (file_.valid() && !draft_.empty()) unlink(draft_.c_str());
}

absl::Status OutputFile::Begin(mode_t mode, bool in_place) {
  if (!in_place) draft_ = DraftPath(path_);
  // A file that is opened anew has an offset of its own, and the shell would write over our bytes.
  std::error_code ignored;
  if (const std::optional<int> named = NamedDescriptor(path_);
      in_place && named && IsRedirection(*named) && fs::is_regular_file(path_, ignored)) {
    file_ = FileDescriptor(fcntl(*named, F_DUPFD_CLOEXEC, 0));
    return file_.valid() ? absl::OkStatus() : FileError(errno, "write", path_);
  }
  const int flags = O_WRONLY | O_NOCTTY | O_CLOEXEC | (in_place ? O_APPEND : O_CREAT | O_EXCL);
  struct stat old {};
  const bool replaces = !in_place && lstat(path_.c_str(), &old) == 0 && S_ISREG(old.st_mode);
  is_new_ = !in_place && !replaces;
  file_ = FileDescriptor(open((in_place ? path_ : draft_).c_str(), flags, replaces ? 0600 : mode));
  if (!file_.valid()) return FileError(errno, "write", path_);
  if (replaces) Inherit(old, (mode & S_IXUSR) != 0, file_.get());
  return absl::OkStatus();
}

void OutputFile::SetModeIfNew(mode_t mode) {
  if (!is_new_) return;
  const mode_t mask = umask(077);
  umask(mask);
  fchmod(file_.get(), mode & ~mask);
}

absl::Status OutputFile::Publish() {
  RETURN_IF_ERROR(Sync(file_, path_));
  if (!draft_.empty() && rename(draft_.c_str(), path_.c_str()) != 0) {
    return FileError(errno, "write", path_);
  }
  file_ = {};
  return absl::OkStatus();
}

absl::Status OutputFile::Finish() {
  RETURN_IF_ERROR(Publish());
  return draft_.empty() ? absl::OkStatus() : SyncPath(path_.parent_path());
}

}  // namespace coppice::cli
