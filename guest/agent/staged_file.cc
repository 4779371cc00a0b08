#include "agent/staged_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <cstring>

#include "protocol/messages.h"

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

// A process that has a file open for longer than this is taken to keep it open.
constexpr auto kLongestRead = std::chrono::seconds(1);

bool IsMounted(const fs::path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// A machine has one CPU, so while this lives no other process runs unless the caller blocks.
class RealTimePriority {
 public:
  RealTimePriority() { Set(SCHED_FIFO, sched_get_priority_max(SCHED_FIFO)); }
  RealTimePriority(const RealTimePriority&) = delete;
  RealTimePriority& operator=(const RealTimePriority&) = delete;
  ~RealTimePriority() { Set(SCHED_OTHER, 0); }

 private:
  static void Set(int policy, int priority) {
    const sched_param parameters{.sched_priority = priority};
    sched_setscheduler(0, policy | SCHED_RESET_ON_FORK, &parameters);
  }
};

bool CopyOver(const FileDescriptor& target, const FileDescriptor& source, off_t size) {
  for (off_t copied = 0; copied < size;) {
    if (sendfile(target.get(), source.get(), &copied, size - copied) <= 0) return false;
  }
  return ftruncate(target.get(), size) == 0;
}

// ext4 commits its journal in order, so there it is enough for the data to have reached the disk.
// That spares a commit for each file.
bool WriteOut(const FileDescriptor& file, StagedFile::Durability durability) {
  struct statfs system {};
  if (durability == StagedFile::Durability::kSynced || fstatfs(file.get(), &system) != 0 ||
      system.f_type != EXT4_SUPER_MAGIC) {
    return fdatasync(file.get()) == 0;
  }
  return sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
}

}  // namespace

StagedFile::StagedFile(fs::path path, uint32_t mode)
    : path_(std::move(path)), mode_(mode & ALLPERMS) {
  if (struct stat old{}; lstat(path_.c_str(), &old) == 0 && S_ISREG(old.st_mode)) {
    old_ = old;
    mounted_ = IsMounted(path_);
    if (mode & protocol::kKeepMode) mode_ = old.st_mode & ALLPERMS;
  }
  file_ = FileDescriptor(open(path_.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  // A mounted file may be writable in a folder that is not.
  if (!file_.valid() && mounted_) file_ = FileDescriptor(memfd_create("staged", MFD_CLOEXEC));
}

bool StagedFile::Publish(Durability durability) {
  return mounted_ ? Overwrite(durability) : Replace(durability);
}

// A rename over a mounted file is refused, or from another namespace detaches the mount. The room
// is reserved first, so that a full disk leaves the old content. The lease is granted once nobody
// else has the file open, and makes those who open it wait.
bool StagedFile::Overwrite(Durability durability) {
  const FileDescriptor target(open(path_.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  const off_t size = lseek(file_.get(), 0, SEEK_CUR);
  if (!target.valid() ||
      (fallocate(target.get(), FALLOC_FL_KEEP_SIZE, 0, size) != 0 && errno == ENOSPC)) {
    return false;
  }
  if (!wait_for_readers_until_) wait_for_readers_until_ = Clock::now() + kLongestRead;
  {
    const RealTimePriority alone;
    if (fcntl(target.get(), F_SETLEASE, F_WRLCK) != 0 && errno == EAGAIN &&
        Clock::now() < *wait_for_readers_until_) {
      return false;
    }
    if (!CopyOver(target, file_, size)) return false;
    fchmod(target.get(), mode_);
    fcntl(target.get(), F_SETLEASE, F_UNLCK);
  }
  return durability == Durability::kWholeOrAbsent || fdatasync(target.get()) == 0 ||
         errno == EINVAL;
}

// A link cannot replace a file, and a rename needs a name to start from. The data must reach the
// disk before the name can, or a crash would leave an empty file.
bool StagedFile::Replace(Durability durability) const {
  if (fchown(file_.get(), old_ ? old_->st_uid : 0, old_ ? old_->st_gid : 0) != 0) return false;
  if (old_) CopyAttributes();
  if (fchmod(file_.get(), mode_) != 0) return false;
  if (!WriteOut(file_, durability)) return false;

  const auto link_as = [&](const fs::path& name) {
    return linkat(file_.get(), "", AT_FDCWD, name.c_str(), AT_EMPTY_PATH) == 0;
  };
  if (!old_ && link_as(path_)) return true;
  const fs::path staged = path_.parent_path() / (".coppice-write-" + std::to_string(getpid()));
  unlink(staged.c_str());
  if (!link_as(staged)) return false;
  if (rename(staged.c_str(), path_.c_str()) == 0) return true;
  const int error = errno;
  unlink(staged.c_str());
  errno = error;
  return false;
}

// They include the access control list, without which the mode would mean something else. A
// program's capabilities are left out, since Linux drops them at any write.
void StagedFile::CopyAttributes() const {
  static char names[XATTR_LIST_MAX];
  static char value[XATTR_SIZE_MAX];
  const ssize_t names_size = llistxattr(path_.c_str(), names, sizeof(names));
  for (const char* name = names; name - names < names_size; name += strlen(name) + 1) {
    if (strcmp(name, "security.capability") == 0) continue;
    const ssize_t size = lgetxattr(path_.c_str(), name, value, sizeof(value));
    if (size >= 0) fsetxattr(file_.get(), name, value, size, 0);
  }
}

}  // namespace coppice::agent
