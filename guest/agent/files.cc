#include "agent/files.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include "agent/paths.h"

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kFlags = O_NONBLOCK | O_NOCTTY | O_CLOEXEC;

FileDescriptor OpenToRead(const fs::path& path) {
  const fs::path resolved = Resolve(path);
  return FileDescriptor(resolved.empty() ? -1 : open(resolved.c_str(), O_RDONLY | kFlags));
}

bool IsMounted(const fs::path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

FileRead::FileRead(Link& link, uint64_t id, std::string path)
    : Request(link, id), path_(std::move(path)), file_(OpenToRead(path_)) {
  struct stat status {};
  if (!file_.valid() || fstat(file_.get(), &status) != 0) Fail("read", path_);
  awaits_writer_ = S_ISFIFO(status.st_mode);
}

void FileRead::Watch(Poller& poller) const {
  if (can_send()) poller.Watch(file_, POLLIN);
}

void FileRead::Advance(const Poller&) {
  if (!can_send()) return;
  // A pipe that has yet to have a writer reads as if it had ended. Only poll tells the two apart.
  if (pollfd pipe = {file_.get(), POLLIN}; awaits_writer_ && poll(&pipe, 1, 0) <= 0) return;
  awaits_writer_ = false;
  const ssize_t size = SendFrom(file_, protocol::Type::kOutput);
  if (size == 0) {
    struct stat status {};
    fstat(file_.get(), &status);
    Finish({.code = status.st_mode & ALLPERMS});
  } else if (size < 0 && errno != EAGAIN) {
    Fail("read", path_);
  }
}

FileWrite::FileWrite(Link& link, uint64_t id, const protocol::FileTarget& target)
    : Request(link, id), path_(Resolve(target.path)), mode_(target.mode) {
  if (path_.empty()) {
    Fail("write", target.path);
    return;
  }
  std::error_code error;
  if (!fs::exists(path_, error) && !error) {
    fs::create_directories(path_.parent_path(), error);
  }
  errno = error.value();

  struct stat old {};
  const bool exists = !error && stat(path_.c_str(), &old) == 0;
  if (!error && (!exists || (S_ISREG(old.st_mode) && !fs::is_symlink(path_, error)))) {
    mounted_ = exists && IsMounted(path_);
    file_ = FileDescriptor(open(path_.parent_path().c_str(), O_TMPFILE | O_RDWR | kFlags, 0600));
    in_place_ = !file_.valid() && (mounted_ || errno == EOPNOTSUPP || (exists && errno == EACCES));
  } else {
    in_place_ = exists;
  }
  if (in_place_) {
    file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | kFlags, mode_));
  }
  if (!file_.valid() || (!in_place_ && fchown(file_.get(), old.st_uid, old.st_gid) != 0)) {
    Fail("write", target.path);
  }
}

void FileWrite::Watch(Poller& poller) const {
  if (has_input()) poller.Watch(file_, POLLOUT);
}

void FileWrite::Advance(const Poller&) {
  if (!WriteInputTo(file_) ||
      (input_complete() && !in_place_ && !(mounted_ ? Overwrite() : Publish()))) {
    Fail("write", path_.native());
  } else if (input_complete()) {
    Finish({});
  }
}

// A rename over a mounted file is refused, or from another namespace detaches the mount. The room
// is reserved first, so that a full disk leaves the old content.
bool FileWrite::Overwrite() const {
  const FileDescriptor target(open(path_.c_str(), O_WRONLY | kFlags));
  const off_t size = lseek(file_.get(), 0, SEEK_CUR);
  if (!target.valid() ||
      (fallocate(target.get(), FALLOC_FL_KEEP_SIZE, 0, size) != 0 && errno == ENOSPC)) {
    return false;
  }
  for (off_t copied = 0; copied < size;) {
    if (sendfile(target.get(), file_.get(), &copied, size - copied) <= 0) return false;
  }
  fchmod(target.get(), mode_);
  return ftruncate(target.get(), size) == 0 && (fdatasync(target.get()) == 0 || errno == EINVAL);
}

// A link cannot replace a file, and a rename needs a name to start from. The data must reach the
// disk before the name can, or a crash would leave an empty file.
bool FileWrite::Publish() const {
  const fs::path staged = path_.parent_path() / ".coppice-write";
  unlink(staged.c_str());
  if (fchmod(file_.get(), mode_) != 0 || fdatasync(file_.get()) != 0 ||
      linkat(file_.get(), "", AT_FDCWD, staged.c_str(), AT_EMPTY_PATH) != 0) {
    return false;
  }
  if (rename(staged.c_str(), path_.c_str()) == 0) return true;
  const int error = errno;
  unlink(staged.c_str());
  errno = error;
  return false;
}

}  // namespace coppice::agent
