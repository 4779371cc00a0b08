#include "host/api/upload.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/mutex.h"
#include "base/open_file.h"
#include "host/rpc/errors.h"
#include "store/disk_reserve.h"
#include "tree/tree_store.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

// Exports come in small pieces, and each trip to a spare thread costs about as much as one.
constexpr size_t kBatchBytes = 4_MiB;

absl::Status FailureOf(const std::string& path) { return FileError(errno, "receive", path); }

// Writes for all uploads take turns, so that each sees the room that the others have left.
Mutex writing;

absl::Status CheckRoom(const fs::path& folder, const v1::FileChunk& chunk) {
  // The data may straddle two more blocks, and each folder on the way may be new.
  const uint64_t blocks = 3 + std::ranges::count(chunk.path(), '/');
  if (chunk.data().size() + blocks * 4_KiB <= RoomBeyondReserve(folder)) return absl::OkStatus();
  return FileError(ENOSPC, "receive", chunk.path());
}

}  // namespace

Upload::Upload(const fs::path& parent) : folder_(parent / tree::NewClusterId()) {}

Upload::~Upload() {
  Blocking([this] {
    std::error_code ignored;
    return fs::remove_all(folder_, ignored);
  });
}

absl::Status Upload::Receive(const Reader<v1::CreateRequest>& read) {
  for (bool more = true; more;) {
    std::vector<v1::FileChunk> chunks;
    v1::CreateRequest message;
    for (size_t bytes = 0; bytes < kBatchBytes && (more = read(message));) {
      bytes += message.ByteSizeLong() + 1;
      chunks.push_back(std::move(*message.mutable_chunk()));
    }
    RETURN_IF_ERROR(Blocking([&] {
      for (const v1::FileChunk& chunk : chunks) RETURN_IF_ERROR(Write(chunk));
      return absl::OkStatus();
    }));
  }
  return absl::OkStatus();
}

absl::Status Upload::Write(const v1::FileChunk& chunk) const {
  const fs::path relative = chunk.path();
  if (relative.empty() || relative.is_absolute() || std::ranges::count(relative, "..") != 0) {
    return Refuse(v1::Error::INVALID_REQUEST, "the path '{}' is not inside the folder",
                  chunk.path());
  }
  // It could name any of the host's files, such as its keys.
  if (S_ISLNK(chunk.mode())) {
    return Refuse(v1::Error::BAD_ENVIRONMENT,
                  "{} is a symbolic link. Send what it points to, or make it in a set-up command",
                  chunk.path());
  }
  const Lock lock(writing);
  std::error_code error;
  if (fs::create_directories(folder_, error)) fs::permissions(folder_, fs::perms::owner_all, error);
  RETURN_IF_ERROR(CheckRoom(folder_, chunk));
  const fs::path path = folder_ / relative;
  fs::create_directories(S_ISDIR(chunk.mode()) ? path : path.parent_path(), error);
  if (error) return FileError(error.value(), "receive", chunk.path());
  if (S_ISDIR(chunk.mode())) return absl::OkStatus();

  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.get() < 0) return FailureOf(chunk.path());
  std::string_view data = chunk.data();
  for (auto offset = static_cast<off_t>(chunk.offset()); !data.empty();) {
    const ssize_t written = pwrite(file.get(), data.data(), data.size(), offset);
    if (written < 0) return FailureOf(chunk.path());
    data.remove_prefix(written);
    offset += written;
  }
  if (ftruncate(file.get(), static_cast<off_t>(chunk.file_bytes())) != 0 ||
      fchmod(file.get(), (chunk.mode() & ACCESSPERMS) | S_IRUSR | S_IWUSR) != 0) {
    return FailureOf(chunk.path());
  }
  return absl::OkStatus();
}

}  // namespace coppice
