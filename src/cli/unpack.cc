#include "cli/unpack.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <archive_entry.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/open_file.h"
#include "base/units.h"
#include "cli/disk_reserve.h"
#include "cli/local_files.h"
#include "cli/remote_task.h"
#include "tar/tar_reader.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

// It may climb, through the real folders that it lies in, and then only descend. A later ".." would
// climb from wherever another link had led.
bool StaysInside(const fs::path& link, const fs::path& text) {
  fs::path target;
  for (const fs::path& part : text) {
    if (part != ".") target /= part;
  }
  const auto descent = std::ranges::find_if(target, [](auto& part) { return part != ".."; });
  return text.is_relative() && !text.empty() &&
         std::find(descent, target.end(), "..") == target.end() &&
         std::distance(target.begin(), descent) < std::distance(link.begin(), link.end());
}

// From lines such as "tar: ./log: File shrank by 9 bytes; padding with zeros". The name has C's
// escapes, and a backslash before any colon.
std::map<std::string, int64_t> PaddingByName(const std::string& complaints) {
  constexpr std::string_view kProgram = "tar: ", kShrank = ": File shrank by ";
  std::map<std::string, int64_t> padding;
  for (const absl::string_view piece : absl::StrSplit(complaints, '\n')) {
    const std::string line(piece);
    const size_t begin = line.find(kProgram), end = line.rfind(kShrank);
    if (begin >= end || end == std::string::npos || !line.ends_with("padding with zeros")) continue;
    const std::string quoted = line.substr(begin + kProgram.size(), end - begin - kProgram.size());
    if (std::string name; absl::CUnescape(absl::StrReplaceAll(quoted, {{"\\:", ":"}}), &name)) {
      padding[name] = std::max(std::strtoll(&line[end + kShrank.size()], nullptr, 10), 0LL);
    }
  }
  return padding;
}

// Adds each to `folders`.
absl::Status MakeRealFolders(fs::path path, const fs::path& below, std::set<fs::path>& folders,
                             mode_t mode = 0777) {
  for (const fs::path& part : below) {
    folders.insert(path /= part);
    struct stat info {};
    if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return FileError(errno, "make", path);
    if (lstat(path.c_str(), &info) != 0 || !S_ISDIR(info.st_mode)) {
      return absl::FailedPreconditionError(fmt::format(
          "{:?} is a link or a file, where the copy has a folder. Remove it, or copy elsewhere.",
          path.string()));
    }
  }
  return absl::OkStatus();
}

absl::Status WriteNewFile(TarReader& tar, archive_entry* entry, const fs::path& path,
                          int64_t padding_bytes, CheckLimits check, const DiskReserve& reserve) {
  if (archive_entry_sparse_count(entry) != 0) {
    return absl::AbortedError("The machine sent a sparse entry, which was not asked for.");
  }
  OutputFile file(path);
  const mode_t mode = archive_entry_perm(entry);
  RETURN_IF_ERROR(file.Begin(ModeOfCopy(mode, (mode & S_IXUSR) != 0)));
  const int64_t content_bytes = std::max(archive_entry_size(entry), padding_bytes) - padding_bytes;
  int64_t read_bytes = 0;
  RETURN_IF_ERROR(tar.Read([&](uint64_t, std::string_view piece) {
    RETURN_IF_ERROR(check());
    RETURN_IF_ERROR(reserve.Check(piece.size()));
    const int64_t left_bytes = std::max<int64_t>(content_bytes - read_bytes, 0);
    read_bytes += std::ssize(piece);
    return WriteAll(file.fd(), piece.substr(0, left_bytes));
  }));
  if (read_bytes != archive_entry_size(entry)) {
    return absl::AbortedError("The machine sent an entry with less content than its size.");
  }
  return file.Publish();
}

// False if it is left out.
absl::StatusOr<bool> UnpackEntry(TarReader& tar, archive_entry* entry, const fs::path& folder,
                                 bool is_new_folder, std::set<fs::path>& folders,
                                 int64_t padding_bytes, CheckLimits check,
                                 const DiskReserve& reserve) {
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
    const mode_t mode = ModeOfCopy(archive_entry_perm(entry), /*is_executable=*/true);
    if (std::error_code ignored; name.empty() && is_new_folder) {
      fs::permissions(folder, static_cast<fs::perms>(0777 & ~mode), fs::perm_options::remove,
                      ignored);
    }
    RETURN_IF_ERROR(MakeRealFolders(folder, name, folders, mode));
    return true;
  }
  const char* target = archive_entry_symlink(entry);
  const bool is_link = type == AE_IFLNK && target != nullptr && StaysInside(name, target);
  const bool is_file = type == AE_IFREG && archive_entry_hardlink(entry) == nullptr;
  if (name.empty() || !(is_link || is_file)) return false;

  RETURN_IF_ERROR(MakeRealFolders(folder, name.parent_path(), folders));
  const fs::path path = folder / name;
  if (is_file) RETURN_IF_ERROR(WriteNewFile(tar, entry, path, padding_bytes, check, reserve));
  if (is_link) unlink(path.c_str());
  if (is_link && symlink(target, path.c_str()) != 0) return FileError(errno, "write", path);
  return true;
}

}  // namespace

absl::StatusOr<std::vector<std::string>> Unpack(const fs::path& archive, const fs::path& folder,
                                                CheckLimits check, const std::string& complaints) {
  const std::map<std::string, int64_t> padding = PaddingByName(complaints);
  ASSIGN_OR_RETURN(TarReader tar, TarReader::Open(archive, TarReader::Format::kPlain));
  std::error_code ignored;
  const bool is_new = !fs::exists(folder, ignored);
  RETURN_IF_ERROR(MakeFolders(folder));
  std::vector<std::string> left_out;
  std::set<fs::path> folders = {folder};
  const DiskReserve reserve(folder);
  while (true) {
    RETURN_IF_ERROR(check());
    ASSIGN_OR_RETURN(archive_entry* const entry, tar.Next());
    if (entry == nullptr) break;
    RETURN_IF_ERROR(reserve.Check());
    const auto padded = padding.find(archive_entry_pathname(entry));
    const int64_t padding_bytes = padded != padding.end() ? padded->second : 0;
    ASSIGN_OR_RETURN(const bool unpacked, UnpackEntry(tar, entry, folder, is_new, folders,
                                                      padding_bytes, check, reserve));
    if (!unpacked) left_out.emplace_back(archive_entry_pathname(entry));
  }
  for (const fs::path& each : folders) {
    RETURN_IF_ERROR(check());
    RETURN_IF_ERROR(SyncPath(each));
  }
  return left_out;
}

}  // namespace coppice::cli
