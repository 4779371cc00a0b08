#include "cli/unpack.h"

#include <archive_entry.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/open_file.h"
#include "base/units.h"
#include "tar/tar_reader.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

// It may climb, through the real folders that it lies in, and then only descend. A later ".." would
// climb from wherever another link had led.
bool StaysInside(const fs::path& link, const fs::path& target) {
  const auto descent = std::ranges::find_if(target, [](auto& part) { return part != ".."; });
  return target.is_relative() && !target.empty() &&
         std::find(descent, target.end(), "..") == target.end() &&
         std::distance(target.begin(), descent) < std::distance(link.begin(), link.end());
}

absl::Status MakeRealFolders(fs::path path, const fs::path& below) {
  for (const fs::path& part : below) {
    path /= part;
    struct stat info {};
    if (mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) return FileError(errno, "make", path);
    if (lstat(path.c_str(), &info) != 0 || !S_ISDIR(info.st_mode)) {
      return absl::FailedPreconditionError(fmt::format(
          "{:?} is a link or a file, where the copy has a folder. Remove it, or copy elsewhere.",
          path.string()));
    }
  }
  return absl::OkStatus();
}

absl::Status WriteNewFile(TarReader& tar, archive_entry* entry, const fs::path& path) {
  const mode_t mode = archive_entry_perm(entry) & S_IXUSR ? 0777 : 0666;
  if (mknod(path.c_str(), S_IFREG | mode, 0) != 0) return FileError(errno, "write", path);
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_WRONLY | O_NOFOLLOW));
  RETURN_IF_ERROR(tar.Read([&](uint64_t offset, std::string_view piece) {
    return file.WriteAt(offset, AsBytes(piece));
  }));
  return file.Resize(archive_entry_size(entry));
}

// False if it is left out.
absl::StatusOr<bool> UnpackEntry(TarReader& tar, archive_entry* entry, const fs::path& folder) {
  fs::path name;
  for (const fs::path& part : fs::path(archive_entry_pathname(entry))) {
    if (part == ".." || part.is_absolute()) {
      return absl::AbortedError(fmt::format("The machine sent {:?}, which is outside the folder.",
                                            std::string_view(archive_entry_pathname(entry))));
    }
    if (part != "." && !part.empty()) name /= part;
  }
  const mode_t type = archive_entry_filetype(entry);
  if (type == AE_IFDIR) {
    RETURN_IF_ERROR(MakeRealFolders(folder, name));
    return true;
  }
  const char* target = archive_entry_symlink(entry);
  const bool is_link = type == AE_IFLNK && target != nullptr && StaysInside(name, target);
  const bool is_file = type == AE_IFREG && archive_entry_hardlink(entry) == nullptr;
  if (name.empty() || !(is_link || is_file)) return false;

  RETURN_IF_ERROR(MakeRealFolders(folder, name.parent_path()));
  const fs::path path = folder / name;
  unlink(path.c_str());
  if (is_file) RETURN_IF_ERROR(WriteNewFile(tar, entry, path));
  if (is_link && symlink(target, path.c_str()) != 0) return FileError(errno, "write", path);
  return true;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> Unpack(const fs::path& archive, const fs::path& folder) {
  ASSIGN_OR_RETURN(TarReader tar, TarReader::Open(archive));
  std::vector<std::string> left_out;
  while (true) {
    ASSIGN_OR_RETURN(archive_entry* const entry, tar.Next());
    if (entry == nullptr) return left_out;
    ASSIGN_OR_RETURN(const bool unpacked, UnpackEntry(tar, entry, folder));
    if (!unpacked) left_out.emplace_back(archive_entry_pathname(entry));
  }
}

}  // namespace coppice::cli
