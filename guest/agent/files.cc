#include "agent/files.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kFlags = O_NONBLOCK | O_NOCTTY | O_CLOEXEC;

// Follows the links at the end of a path, and leaves its folders to the kernel. The text of a link
// in /proc may name another file than the link leads to, as for one in a container. That link
// stays.
fs::path FollowLastLinks(fs::path path) {
  for (std::error_code error; fs::is_symlink(path, error);) {
    fs::path target = path.parent_path() / fs::read_symlink(path, error);
    struct stat by_link {};
    struct stat by_text {};
    if (error || stat(path.c_str(), &by_link) != 0 || stat(target.c_str(), &by_text) != 0 ||
        by_link.st_dev != by_text.st_dev || by_link.st_ino != by_text.st_ino) {
      break;
    }
    path = std::move(target);
  }
  return path;
}

}  // namespace

FileRead::FileRead(Link& link, uint64_t id, std::string path)
    : Request(link, id), path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | kFlags)) {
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
    : Request(link, id), mode_(target.mode) {
  std::error_code error;
  path_ = FollowLastLinks(fs::path(".") / target.path);
  if (!fs::exists(path_, error) && !error) {
    fs::create_directories(path_.parent_path(), error);
  }
  errno = error.value();

  struct stat old {};
  const bool exists = !error && stat(path_.c_str(), &old) == 0;
  if (!error && (!exists || (S_ISREG(old.st_mode) && !fs::is_symlink(path_, error)))) {
    file_ = FileDescriptor(open(path_.parent_path().c_str(), O_TMPFILE | O_WRONLY | kFlags, 0600));
    in_place_ = !file_.valid() && (errno == EOPNOTSUPP || (exists && errno == EACCES));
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
  if (!WriteInputTo(file_) || (input_complete() && !in_place_ && !Publish())) {
    Fail("write", path_.native());
  } else if (input_complete()) {
    Finish({});
  }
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
