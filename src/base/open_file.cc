#include "base/open_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

namespace coppice {

absl::StatusOr<OpenFile> OpenFile::Open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int fd = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (fd < 0) return FileError(errno, "open", path);
  return OpenFile(path, fd);
}

absl::Status OpenFile::ReadAt(uint64_t offset_bytes, std::span<std::byte> out) const {
  while (!out.empty()) {
    const ssize_t count = pread(fd_.get(), out.data(), out.size(), offset_bytes);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return FileError(errno, "read", path_);
    if (count == 0) {
      return absl::OutOfRangeError(
          fmt::format("{} ends before byte {}", path_.string(), offset_bytes));
    }
    out = out.subspan(count);
    offset_bytes += count;
  }
  return absl::OkStatus();
}

absl::Status OpenFile::WriteAt(uint64_t offset_bytes, std::span<const std::byte> in) const {
  while (!in.empty()) {
    const ssize_t count = pwrite(fd_.get(), in.data(), in.size(), offset_bytes);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return FileError(errno, "write", path_);
    in = in.subspan(count);
    offset_bytes += count;
  }
  return absl::OkStatus();
}

absl::Status OpenFile::Resize(uint64_t size_bytes) const {
  if (ftruncate(fd_.get(), size_bytes) != 0) return FileError(errno, "resize", path_);
  return absl::OkStatus();
}

absl::Status OpenFile::Allocate(uint64_t size_bytes) const {
  if (fallocate(fd_.get(), 0, 0, size_bytes) != 0) return FileError(errno, "allocate", path_);
  return absl::OkStatus();
}

void OpenFile::DropCache() const { posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

absl::Status OpenFile::Sync() const {
  if (fsync(fd_.get()) != 0) return FileError(errno, "sync", path_);
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> OpenFile::Size() const {
  struct stat status;
  if (fstat(fd_.get(), &status) != 0) return FileError(errno, "examine", path_);
  if (!S_ISREG(status.st_mode)) {
    return absl::InvalidArgumentError(fmt::format("{} is not a regular file", path_.string()));
  }
  return status.st_size;
}

std::optional<uint64_t> OpenFile::NextData(uint64_t offset_bytes) const {
  const off_t data = lseek(fd_.get(), offset_bytes, SEEK_DATA);
  if (data >= 0) return data;
  if (errno == ENXIO) return std::nullopt;
  return offset_bytes;  // This file system does not know about holes.
}

absl::Status FileError(int error_number, std::string_view action,
                       const std::filesystem::path& path) {
  const std::string what = fmt::format("cannot {} {}", action, path.string());
  const absl::Status status = absl::ErrnoToStatus(error_number, what);
  if (error_number == EIO || error_number == ESTALE)
    return absl::UnavailableError(status.message());
  return error_number == EFBIG ? absl::ResourceExhaustedError(status.message()) : status;
}

absl::Status SyncFolder(const std::filesystem::path& folder) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(folder, O_RDONLY | O_DIRECTORY));
  // EINVAL means that the file system has nothing to sync, as a read-only one has not.
  const absl::Status synced = file.Sync();
  return absl::IsInvalidArgument(synced) ? absl::OkStatus() : synced;
}

}  // namespace coppice
