#include "etcd_supervisor/etcd_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/file.h"
#include "base/open_file.h"
#include "etcd_supervisor/member_marks.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr char kDatabase[] = "snap/db";
constexpr std::chrono::seconds kListEvery{1};

absl::Status CopyDurably(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::create_directories(to.parent_path(), error);
  if (!error) fs::copy_file(from, to, fs::copy_options::overwrite_existing, error);
  if (error) return FileError(error.value(), "write", to);
  ASSIGN_OR_RETURN(const OpenFile copy, OpenFile::Open(to, O_RDONLY));
  RETURN_IF_ERROR(copy.Sync());
  return SyncFolder(to.parent_path());
}

std::vector<fs::path> ListSnapshotFiles(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code absent;
  for (fs::directory_iterator each(folder / "snap", absent), end; !absent && each != end;
       each.increment(absent)) {
    if (each->path().extension() == ".snap") paths.push_back(*each);
  }
  return paths;
}

absl::Status CopySnapshotFiles(const fs::path& from, const fs::path& to) {
  for (const fs::path& path : ListSnapshotFiles(from)) {
    RETURN_IF_ERROR(CopyDurably(path, to / "snap" / path.filename()));
  }
  return absl::OkStatus();
}

std::shared_ptr<FileDescriptor> OpenToHold(const fs::path& path) {
  return std::make_shared<FileDescriptor>(open(path.c_str(), O_PATH | O_CLOEXEC));
}

fs::path PathOf(const FileDescriptor& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

bool IsMissingOrEmpty(const fs::path& path) {
  std::error_code error;
  return fs::is_empty(path, error) || error == std::errc::no_such_file_or_directory;
}

absl::Status MakeEmptyAndPrivate(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (!error) fs::create_directories(folder, error);
  if (!error) fs::permissions(folder, fs::perms::owner_all, error);
  return error ? FileError(error.value(), "make", folder) : absl::OkStatus();
}

}  // namespace

absl::Status CopyEtcdFolder(const fs::path& from, const fs::path& to) {
  RETURN_IF_ERROR(MakeEmptyAndPrivate(to));
  std::error_code error;
  for (fs::recursive_directory_iterator each(from, error), end; !error && each != end;
       each.increment(error)) {
    // etcd allocates the next file of its log ahead of time, under such a name.
    if (std::error_code unknown; each->is_directory(unknown) || each->path().extension() == ".tmp")
      continue;
    RETURN_IF_ERROR(CopyDurably(*each, to / each->path().lexically_relative(from)));
  }
  return error ? FileError(error.value(), "list", from) : SyncFolder(to);
}

// Any other error may be a failing disk's, and proves nothing.
bool EtcdFiles::File::IsAt(const fs::path& path) const {
  struct stat found {};
  if (stat(path.c_str(), &found) != 0) return errno != ENOENT && errno != ENOTDIR;
  return found.st_dev == device && found.st_ino == inode;
}

void EtcdFiles::List() {
  constexpr std::string_view kDeleted = " (deleted)";
  // The file that names the process may have gone with the others.
  const auto is_open = [](const File& file) { return file.IsAt(file.descriptor); };
  pid_ = etcd_.pid().value_or(std::ranges::any_of(files_, is_open) ? pid_ : 0);
  files_.clear();
  listed_at_ = Clock::now();
  std::error_code gone;
  for (fs::directory_iterator each(fmt::format("/proc/{}/fd", pid_), gone), end;
       !gone && each != end; each.increment(gone)) {
    std::error_code closed;
    const fs::path target = fs::read_symlink(*each, closed);
    std::string name = target.parent_path().filename() / target.filename();
    if (name.ends_with(kDeleted)) name.resize(name.size() - kDeleted.size());
    if (name != kDatabase && !(name.starts_with("wal/") && name.ends_with(".wal"))) continue;
    struct stat held {};
    // Its number may have been reused meanwhile.
    if (stat(each->path().c_str(), &held) != 0 || fs::read_symlink(*each, closed) != target)
      continue;
    files_.push_back({*each, target.parent_path().parent_path(), name, held.st_dev, held.st_ino});
  }
  std::ranges::sort(files_, {}, &File::name);
}

bool EtcdFiles::AreLost() {
  const auto is_in_place = [&](const File& file) { return file.IsAt(data_ / file.name); };
  const bool is_fresh = !files_.empty() && Clock::now() < listed_at_ + kListEvery;
  if (is_fresh && std::ranges::all_of(files_, is_in_place)) return false;
  List();
  // etcd itself deletes its log's older files, and replaces its database before it closes that.
  return std::ranges::any_of(files_, [&](const File& file) {
    const auto stands_for_it = [&](const File& it) {
      return it.name == file.name && is_in_place(it);
    };
    return (file.name == kDatabase || &file == &files_.back()) &&
           std::ranges::none_of(files_, stands_for_it) && file.IsAt(file.descriptor);
  });
}

void EtcdFiles::Hold(DeletionWatch* deletions) {
  const bool are_lost = AreLost();
  for (const auto& [number, file] : watched_) {
    struct stat about {};
    were_lost_ |= deletions != nullptr && deletions->TakeChange(number) &&
                  fstat(file->get(), &about) == 0 && about.st_nlink == 0;
  }
  if (files_.empty()) {
    // A process that is ending has closed its files some time before it is gone.
    if (!etcd_.pid() && !AreOrphaned()) *this = EtcdFiles(etcd_, data_);
    return;
  }
  if (std::exchange(held_pid_, pid_) != pid_) {
    held_snapshots_.clear();
    held_folder_ = OpenToHold(data_);
  }
  // A process that is ending has closed its files, and so does not show them to be lost.
  const auto is_in_place = [&](const File& file) { return file.IsAt(data_ / file.name); };
  were_lost_ = are_lost || (were_lost_ && !std::ranges::all_of(files_, is_in_place));
  were_lost_while_open_ = are_lost || (were_lost_while_open_ && were_lost_);
  if (std::exchange(held_at_, listed_at_) != listed_at_) HoldListed(deletions);
}

void EtcdFiles::HoldSnapshotsOf(pid_t holder) {
  std::error_code gone;
  const fs::path folder = fs::weakly_canonical(data_ / "snap", gone);
  for (fs::directory_iterator each(fmt::format("/proc/{}/fd", holder), gone), end;
       !gone && each != end; each.increment(gone)) {
    const auto file = OpenToHold(*each);
    std::error_code closed;
    fs::path target = fs::read_symlink(PathOf(*file), closed);
    if (target.parent_path() != folder || target.extension() != ".snap (deleted)") continue;
    held_snapshots_["snap" / target.replace_extension(".snap").filename()] = file;
  }
}

absl::Status EtcdFiles::PutBackSnapshots() const {
  if (files_.empty()) return absl::OkStatus();
  const std::vector<fs::path> present = ListSnapshotFiles(data_);
  for (const auto& [name, file] : held_snapshots_) {
    if (!present.empty() && std::ranges::max(present) >= data_ / name) continue;
    ASSIGN_OR_RETURN(const std::string bytes, ReadFile(PathOf(*file)));
    RETURN_IF_ERROR(WriteFileAtomically(data_ / name, bytes, 0600));
  }
  return absl::OkStatus();
}

void EtcdFiles::HoldListed(DeletionWatch* deletions) {
  constexpr size_t kSnapshotsHeld = 2;
  Held open_files;
  for (const File& file : files_) {
    const auto earlier = held_.find(file.name);
    const bool is_held = earlier != held_.end() && file.IsAt(PathOf(*earlier->second));
    open_files[file.name] = is_held ? earlier->second : OpenToHold(file.descriptor);
    if (!file.IsAt(PathOf(*open_files[file.name]))) return;  // etcd has just closed it.
  }
  if (were_lost_) open_files.merge(held_);  // The list is short if etcd ended while it was made.
  held_ = std::move(open_files);
  if (deletions != nullptr) {
    watched_.clear();
    for (const auto& file : {held_.begin()->second, held_.rbegin()->second}) {
      watched_[deletions->Add(PathOf(*file))] = file;
    }
  }
  for (const fs::path& path : ListSnapshotFiles(data_)) {
    const fs::path name = "snap" / path.filename();
    if (held_snapshots_.contains(name)) continue;
    if (const auto file = OpenToHold(path); file->valid()) held_snapshots_[name] = file;
  }
  while (held_snapshots_.size() > kSnapshotsHeld) held_snapshots_.erase(held_snapshots_.begin());
}

bool EtcdFiles::AreOrphaned() const {
  if (!were_lost_ || !files_.empty() || held_.empty() || etcd_.pid()) return false;
  return IsMissingOrEmpty(data_ / kDatabase) || IsMissingOrEmpty(data_ / "wal") ||
         IsRestoredCopy(data_) || WereReplacedWithinFolder();
}

// A rescue or a rejoin makes a new folder. etcd replaces its own database when it is defragmented
// or sent a snapshot, but never the newest file of its log.
bool EtcdFiles::WereReplacedWithinFolder() const {
  const auto is_at = [](const FileDescriptor& file, const fs::path& path) {
    struct stat about {};
    return fstat(file.get(), &about) == 0 &&
           File{.device = about.st_dev, .inode = about.st_ino}.IsAt(path);
  };
  const auto is_replaced = [&](const Held::value_type& held) {
    return !is_at(*held.second, data_ / held.first);
  };
  return is_at(*held_folder_, data_) &&
         (is_replaced(*held_.rbegin()) || (were_lost_while_open_ && is_replaced(*held_.begin())));
}

absl::Status EtcdFiles::CopyTo(const fs::path& folder) {
  RETURN_IF_ERROR(MakeEmptyAndPrivate(folder));
  List();
  if (files_.empty() && !AreOrphaned()) return absl::UnavailableError(etcd_.name() + " has ended");
  for (const Held& held : {held_snapshots_, files_.empty() ? held_ : Held()}) {
    for (const auto& [name, file] : held)
      RETURN_IF_ERROR(CopyDurably(PathOf(*file), folder / name));
  }
  for (const File& file : files_) RETURN_IF_ERROR(CopyDurably(file.descriptor, folder / file.name));
  // etcd does not keep these open. They never change, so those of any copy will do.
  RETURN_IF_ERROR(CopySnapshotFiles(data_, folder));
  if (!files_.empty()) RETURN_IF_ERROR(CopySnapshotFiles(files_.back().folder, folder));
  return SyncFolder(folder);
}

}  // namespace coppice::tree
