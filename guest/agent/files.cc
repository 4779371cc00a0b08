#include "agent/files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "agent/paths.h"

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kFlags = O_NONBLOCK | O_NOCTTY | O_CLOEXEC;

FileDescriptor OpenToRead(const fs::path& path) {
  const fs::path resolved = Resolve(path);
  return FileDescriptor(resolved.empty() ? -1 : open(resolved.c_str(), O_RDONLY | kFlags));
}

// Whether it keeps what is written to it, as a file of /proc or /sys does not.
bool IsStored(const fs::path& path) {
  struct statfs system {};
  return statfs(path.c_str(), &system) == 0 &&
         (system.f_blocks > 0 || system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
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
    : Request(link, id), path_(Resolve(target.path)) {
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
  bool in_place = exists;
  if (!error &&
      (!exists || (S_ISREG(old.st_mode) && !fs::is_symlink(path_, error) && IsStored(path_)))) {
    staged_.emplace(path_, target.mode);
    in_place = !file().valid() && (errno == EOPNOTSUPP || (exists && errno == EACCES));
  }
  if (in_place) {
    staged_.reset();
    // With O_CREAT, Debian refuses even root another user's pipe or file in a folder like /tmp.
    const int creates = exists ? 0 : O_CREAT;
    in_place_ = FileDescriptor(
        open(path_.c_str(), O_WRONLY | creates | O_TRUNC | kFlags, target.mode & ALLPERMS));
  }
  if (!file().valid()) Fail("write", target.path);
}

void FileWrite::Watch(Poller& poller) const {
  if (has_input()) poller.Watch(file(), POLLOUT);
  if (input_complete()) poller.WakeAt(Clock::now() + StagedFile::kRetryAfter);
}

void FileWrite::Advance(const Poller&) {
  if (!WriteInputTo(file())) return Fail("write", path_.native());
  if (!input_complete()) return;
  if (!staged_ || staged_->Publish(StagedFile::Durability::kSynced)) return Finish({});
  if (errno != EAGAIN) Fail("write", path_.native());
}

}  // namespace coppice::agent
