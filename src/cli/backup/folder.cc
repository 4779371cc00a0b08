#include "cli/backup/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/threads.h"
#include "base/units.h"
#include "cli/local_files.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kIndexName[] = "index";
constexpr char kLockName[] = "backup.lock";
constexpr char kStoreName[] = "store";
constexpr std::string_view kIndexMagic = "coppice backup 1 ";

std::string HeaderOf(std::string_view body) {
  return fmt::format("{}{}\n", kIndexMagic, ToHex(Sha256(AsBytes(body))));
}

absl::Status InUse(const fs::path& path) {
  return absl::FailedPreconditionError(
      fmt::format("Another backup or restore is using {}. Wait for it to end.", path.string()));
}

// A backup deletes what it does not need of a store, so it must never take a host's for its own.
absl::Status CheckIsOursOrEmpty(const fs::path& path) {
  std::error_code error;
  if (!fs::exists(path, error) || fs::exists(path / kLockName, error) ||
      ReadFile(path / kIndexName).value_or("").starts_with(kIndexMagic)) {
    return absl::OkStatus();
  }
  for (fs::directory_iterator next(path, error), end; !error && next != end;
       next.increment(error)) {
    if (next->path().filename() == "lost+found") continue;
    return absl::InvalidArgumentError(
        fmt::format("{} is not a backup, and not empty: it has {}. Choose another folder.",
                    path.string(), next->path().filename().string()));
  }
  return error ? FileError(error.value(), "list", path) : absl::OkStatus();
}

}  // namespace

std::string RootsOf(const SavedClusters& clusters) {
  std::string roots;
  for (const v1::SavedCluster& cluster : clusters) roots += cluster.roots();
  return roots;
}

absl::StatusOr<BackupFolder> BackupFolder::OpenToWrite(const fs::path& path) {
  RETURN_IF_ERROR(CheckIsOursOrEmpty(path));
  RETURN_IF_ERROR(MakeFolders(fs::absolute(path)));
  BackupFolder folder;
  folder.path_ = path;
  absl::StatusOr<FileDescriptor> lock = LockFile(path / kLockName, /*wait=*/false);
  if (absl::IsUnavailable(lock.status())) return InUse(path);
  ASSIGN_OR_RETURN(folder.lock_, std::move(lock));
  const absl::Status read = folder.ReadIndex();
  if (absl::IsDataLoss(read)) {
    return absl::DataLossError(
        fmt::format("{} To back up over it, remove that file.", std::string(read.message())));
  }
  if (!absl::IsNotFound(read)) RETURN_IF_ERROR(read);
  mkdir((path / kStoreName).c_str(), 0700);  // It has the guests' secrets. Open reports a failure.
  ASSIGN_OR_RETURN(folder.store_,
                   Store::Open(path / kStoreName,
                               {.numbers_file = path / "pack-numbers", .threads = kCopyThreads}));
  return folder;
}

absl::StatusOr<BackupFolder> BackupFolder::OpenToRead(const fs::path& path) {
  BackupFolder folder;
  folder.path_ = path;
  folder.lock_ = FileDescriptor(open((path / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(folder.lock_.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) return InUse(path);
  const absl::Status read = folder.ReadIndex();
  std::error_code error;
  const bool has_store = fs::is_directory(path / kStoreName, error);
  if (absl::IsNotFound(read) && !has_store) {
    return absl::NotFoundError(
        fmt::format("{} is not a folder that `coppice backup` wrote.", path.string()));
  }
  if (absl::IsNotFound(read) || (read.ok() && !has_store)) {
    return absl::DataLossError(fmt::format(
        "The backup in {} is partial: it has no {}. It did not finish, or was not copied whole.",
        path.string(), has_store ? kIndexName : kStoreName));
  }
  RETURN_IF_ERROR(read);
  ASSIGN_OR_RETURN(folder.store_, Store::Open(path / kStoreName, {.threads = kCopyThreads}));
  return folder;
}

absl::Status BackupFolder::ReadIndex() {
  const fs::path file = path_ / kIndexName;
  ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
  const std::string body = text.substr(std::min(text.size(), HeaderOf("").size()));
  if (text.starts_with(HeaderOf(body)) && index_.ParseFromString(body)) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("The backup's index, {}, is damaged{}.", file.string(),
                  text.starts_with(kIndexMagic) ? "" : ", or is that of a later release"));
}

SavedClusters BackupFolder::Clusters(bool with_retired) const {
  SavedClusters clusters(index_.clusters().begin(), index_.clusters().end());
  if (with_retired)
    clusters.insert(clusters.end(), index_.retired().begin(), index_.retired().end());
  return clusters;
}

absl::Status BackupFolder::Scrub(Meter& meter) const {
  const uint64_t bytes = store_->usage().disk_bytes;
  if (bytes == 0) return absl::OkStatus();
  meter.BeginChecking(bytes);
  return store_->Scrub(std::bind_front(&Meter::AddBytes, &meter)).status();
}

std::vector<absl::Status> BackupFolder::CheckWhole(const SavedClusters& clusters) const {
  std::vector<absl::Status> found(clusters.size());
  const auto check = [&](size_t i) {
    for (const Hash& root : HashesFromBytes(clusters[i].roots())) {
      found[i].Update(store_->Find(root));
    }
    return absl::OkStatus();
  };
  // The first goes alone, or every thread would walk what they all share.
  if (!clusters.empty()) check(0).IgnoreError();
  ForEachOnThreads(clusters.size(), kCopyThreads, check).IgnoreError();
  return found;
}

absl::Status BackupFolder::Commit(backup::Index index) {
  const std::string body = index.SerializeAsString();
  RETURN_IF_ERROR(WriteFileAtomically(path_ / kIndexName, HeaderOf(body) + body));
  index_ = std::move(index);
  return absl::OkStatus();
}

absl::Status BackupFolder::Collect() const {
  const SavedClusters clusters = Clusters(/*with_retired=*/true);
  if (std::ranges::all_of(CheckWhole(clusters), &absl::Status::ok)) {
    store_->WriteOffDamage(store_->usage().damaged_blobs);
  }
  return store_->Collect([&] { return HashesFromBytes(RootsOf(clusters)); });
}

}  // namespace coppice::cli
