#include "cli/folder_chunks.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/units.h"
#include "cli/local_files.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFileChunkBytes = 1_MiB;
constexpr char kLostAndFound[] = "lost+found";  // An empty file system may have one.

// Returns whether to go on.
absl::StatusOr<bool> ReadChunks(const fs::path& path, v1::FileChunk& chunk,
                                absl::FunctionRef<bool(const v1::FileChunk&)> send) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_RDONLY));
  std::optional<uint64_t> offset = file.NextData(0);
  if (!offset) return send(chunk);
  for (std::string& data = *chunk.mutable_data(); offset && *offset < chunk.file_bytes();
       offset = file.NextData(*offset + data.size())) {
    data.resize(std::min(kFileChunkBytes, chunk.file_bytes() - *offset));
    RETURN_IF_ERROR(file.ReadAt(*offset, std::as_writable_bytes(std::span(data))));
    chunk.set_offset(*offset);
    if (!send(chunk)) return false;
  }
  return true;
}

bool IsEmptyBesides(const fs::path& folder, const fs::path& draft) {
  std::error_code error;
  for (fs::directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    if (next->path() != draft && next->path().filename() != kLostAndFound) return false;
  }
  return !error;
}

// Not valid if a running export has the draft, or if its file system has no locks.
FileDescriptor LockDraft(const fs::path& draft) {
  FileDescriptor lock(open(draft.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  return flock(lock.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(lock) : FileDescriptor();
}

// The Python client's drafts have fewer digits, and less of the folder's name.
bool IsDraftOf(const fs::path& folder, const fs::path& path) {
  constexpr size_t kFewestDigits = 12;
  const std::string tag = path.stem().extension();
  return path.extension() == ".partial" && tag.size() > kFewestDigits &&
         std::all_of(tag.begin() + 1, tag.end(), absl::ascii_isxdigit) &&
         folder.filename().string().starts_with(path.stem().stem().string());
}

void RemoveAbandonedDrafts(const fs::path& folder) {
  std::error_code error;  // What stays makes the folder count as not empty.
  for (fs::directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    if (!IsDraftOf(folder, *next)) continue;
    if (const FileDescriptor lock = LockDraft(*next); lock.valid()) fs::remove_all(*next, error);
  }
}

// Root may be filling another user's private folder. Nobody else can give a file away.
void GiveToOwnerOf(const fs::path& folder, const fs::path& draft) {
  struct stat old {};
  if (stat(folder.c_str(), &old) != 0) return;
  std::error_code error;
  for (fs::recursive_directory_iterator next(draft, error), end; !error && next != end;
       next.increment(error)) {
    std::ignore = lchown(next->path().c_str(), old.st_uid, old.st_gid);
  }
  std::ignore = lchown(draft.c_str(), old.st_uid, old.st_gid);
}

// An import needs every file, so a part of them does not pass for an export.
absl::Status MoveContents(const fs::path& from, const fs::path& to) {
  std::error_code error;
  std::set<fs::path> names;
  for (fs::directory_iterator next(from, error), end; !error && next != end;
       next.increment(error)) {
    names.insert(next->path().filename());
  }
  if (!error && !IsEmptyBesides(to, from)) return FileError(ENOTEMPTY, "make", to);
  for (const fs::path& name : names) {
    if (!error) fs::rename(from / name, to / name, error);
  }
  return error ? FileError(error.value(), "make", to) : SyncPath(to);
}

// With its links followed, and no slash at its end.
fs::path RealPath(const fs::path& folder) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(fs::absolute(folder), error);
  return ((error ? fs::absolute(folder) : real) / "").lexically_normal().parent_path();
}

}  // namespace

absl::Status ReadFolder(const fs::path& folder,
                        absl::FunctionRef<bool(const v1::FileChunk&)> send) {
  std::error_code error;
  std::set<fs::path> paths;
  for (fs::recursive_directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    if (next.depth() == 0 && next->path().filename() == kLostAndFound) {
      next.disable_recursion_pending();
    }
    paths.insert(next->path());
  }
  if (error) return FileError(error.value(), "list", folder);
  for (const fs::path& path : paths) {
    struct stat info {};
    if (lstat(path.c_str(), &info) != 0) return FileError(errno, "read", path);
    v1::FileChunk chunk;
    chunk.set_path(path.lexically_relative(folder));
    chunk.set_mode(info.st_mode);
    bool go_on = true;
    if (S_ISREG(info.st_mode)) {
      chunk.set_file_bytes(info.st_size);
      ASSIGN_OR_RETURN(go_on, ReadChunks(path, chunk, send));
    } else if (S_ISLNK(info.st_mode) || S_ISDIR(info.st_mode)) {
      if (S_ISLNK(info.st_mode)) chunk.set_data(fs::read_symlink(path, error));
      go_on = send(chunk);
    }
    if (!go_on) break;
  }
  return absl::OkStatus();
}

FolderWriter::FolderWriter(const fs::path& folder)
    : folder_(RealPath(folder)), draft_(DraftPath(folder_)) {}

FolderWriter::~FolderWriter() {
  std::error_code ignored;
  fs::remove_all(draft_, ignored);
}

absl::Status FolderWriter::Begin() {
  RemoveAbandonedDrafts(folder_);
  std::error_code error;
  if (fs::exists(folder_, error) && !IsEmptyBesides(folder_, draft_)) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not an empty folder. Remove it, or choose another.", folder_.string()));
  }
  RETURN_IF_ERROR(MakeFolders(folder_.parent_path()));
  const fs::path beside = draft_;
  if (fs::exists(folder_, error)) draft_ = folder_ / beside.filename();
  if (mkdir(draft_.c_str(), 0700) != 0) return FileError(errno, "make", folder_);
  lock_ = LockDraft(draft_);
  // If the draft cannot leave the folder, as with a mount point, it cannot take its place either.
  if (!fs::exists(folder_ / kLostAndFound, error) && rename(draft_.c_str(), beside.c_str()) == 0) {
    draft_ = beside;
  }
  return absl::OkStatus();
}

absl::Status FolderWriter::Write(const v1::FileChunk& chunk) {
  if (!open_file_ || chunk.path() != open_path_) {
    const fs::path name = chunk.path();
    if (name.is_absolute() || std::ranges::find(name, "..") != name.end()) {
      return absl::InternalError(fmt::format("Refusing to write '{}'.", chunk.path()));
    }
    std::error_code reported_by_open;
    fs::create_directories((draft_ / name).parent_path(), reported_by_open);
    ASSIGN_OR_RETURN(open_file_, OpenFile::Open(draft_ / name, O_WRONLY | O_CREAT, 0600));
    RETURN_IF_ERROR(open_file_->Resize(chunk.file_bytes()));
    open_path_ = chunk.path();
  }
  return open_file_->WriteAt(chunk.offset(), AsBytes(chunk.data()));
}

absl::Status FolderWriter::Finish() {
  RETURN_IF_ERROR(SyncTree(draft_));
  GiveToOwnerOf(folder_, draft_);
  // Whoever is in a folder would not see another that took its place.
  if (std::error_code absent;
      draft_.parent_path() == folder_ || fs::equivalent(folder_, ".", absent)) {
    return MoveContents(draft_, folder_);
  }
  if (struct stat old{}; stat(folder_.c_str(), &old) == 0) {
    chmod(draft_.c_str(), (old.st_mode & ALLPERMS) | S_IRWXU);  // Not every file system has modes.
  }
  if (rename(draft_.c_str(), folder_.c_str()) != 0) return FileError(errno, "make", folder_);
  return SyncPath(folder_.parent_path());
}

}  // namespace coppice::cli
