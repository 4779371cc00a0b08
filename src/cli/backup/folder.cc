#include "cli/backup/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/threads.h"
#include "base/units.h"
#include "cli/local_files.h"
#include "store/checkpoints.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kIndexName[] = "index";
constexpr char kCopyName[] = "index.copy";
constexpr char kLockName[] = "backup.lock";
constexpr char kStoreName[] = "store";
constexpr std::string_view kIndexMagic = "coppice backup 2 ";
// A client that writes this one would drop an index's notes, and it refuses any other.
constexpr std::string_view kFirstIndexMagic = "coppice backup 1 ";
// For an index with answers. A client that knows none would delete their bodies.
constexpr std::string_view kAnswersIndexMagic = "coppice backup 3 ";

bool HasIndexMagic(std::string_view text) {
  return text.starts_with(kIndexMagic) || text.starts_with(kFirstIndexMagic) ||
         text.starts_with(kAnswersIndexMagic);
}

std::string HashOfIndex(std::string_view body) { return ToHex(Sha256(AsBytes(body))); }

std::string HeaderOf(const backup::Index& index, std::string_view body) {
  return fmt::format("{}{}\n", index.answers().empty() ? kIndexMagic : kAnswersIndexMagic,
                     HashOfIndex(body));
}

absl::Status InUse(const fs::path& path) {
  return absl::FailedPreconditionError(
      fmt::format("Another backup or restore is using {}. Wait for it to end.", path.string()));
}

// A backup deletes what it does not need of a store, so it must never take a host's for its own.
absl::Status CheckIsOursOrEmpty(const fs::path& path) {
  std::error_code error;
  const auto is_index = [&](const char* name) {
    return HasIndexMagic(ReadFile(path / name).value_or(""));
  };
  if (!fs::exists(path, error) || fs::exists(path / kLockName, error) || is_index(kIndexName) ||
      is_index(kCopyName)) {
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

std::set<std::string> IdsOf(const SavedClusters& clusters) {
  std::set<std::string> ids;
  for (const v1::SavedCluster& each : clusters) ids.insert(each.cluster().id());
  return ids;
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
    return absl::DataLossError(fmt::format("{} Put a sound one back, or choose another folder.",
                                           std::string(read.message())));
  }
  if (!absl::IsNotFound(read)) RETURN_IF_ERROR(read);
  mkdir((path / kStoreName).c_str(), 0700);  // It has the guests' secrets. Open reports a failure.
  ASSIGN_OR_RETURN(folder.store_,
                   Store::Open(path / kStoreName,
                               {.numbers_file = path / "pack-numbers", .threads = kCopyThreads}));
  if (!read.ok() && folder.store_->usage().packs > 0) {
    return absl::DataLossError(
        fmt::format("{} has packs but no index, so a backup would delete them. Put the file `{}` "
                    "back, or choose another folder.",
                    path.string(), kIndexName));
  }
  // In a new folder, a blank copy shows that no index has yet named the packs. A blank index keeps
  // out clients that write no copy, and so would leave this one blank beside their backups.
  if (!read.ok()) RETURN_IF_ERROR(folder.Commit({}));
  return folder;
}

absl::StatusOr<BackupFolder> BackupFolder::OpenToRead(const fs::path& path) {
  BackupFolder folder;
  folder.path_ = path;
  folder.lock_ = FileDescriptor(open((path / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(folder.lock_.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) return InUse(path);
  absl::Status read = folder.ReadIndex();
  if (folder.index_.made_unix_ms() == 0) read.Update(folder.index_fault_);  // No backup has ended.
  std::error_code error;
  const bool has_store = fs::is_directory(path / kStoreName, error);
  if (absl::IsNotFound(read) && !has_store) {
    return absl::NotFoundError(
        fmt::format("{} is not a folder that `coppice backup` wrote.", path.string()));
  }
  if (has_store) {
    ASSIGN_OR_RETURN(folder.store_, Store::Open(path / kStoreName, {.threads = kCopyThreads}));
    if (!read.ok() && folder.ReadIndexInStore()) return folder;
  }
  if (absl::IsNotFound(read) || (read.ok() && !has_store)) {
    return absl::DataLossError(fmt::format(
        "The backup in {} is partial: it has no {}. It did not finish, or was not copied whole.",
        path.string(), has_store ? kIndexName : kStoreName));
  }
  RETURN_IF_ERROR(read);
  return folder;
}

absl::Status BackupFolder::ReadIndex() {
  index_fault_ = ReadIndexFile(kIndexName);
  if (index_fault_.ok() && index_.ByteSizeLong() == 0) {
    index_fault_ = FileError(ENOENT, "read", path_ / kIndexName);
  }
  if (index_fault_.ok()) return absl::OkStatus();
  const absl::Status copy = ReadIndexFile(kCopyName);
  // Even a damaged index shows that a backup may have ended, which a blank copy would deny.
  if (!absl::IsNotFound(index_fault_) && index_.ByteSizeLong() == 0) return index_fault_;
  return copy.ok() || absl::IsNotFound(index_fault_) ? copy : index_fault_;
}

absl::Status BackupFolder::ReadIndexFile(const char* name) {
  const fs::path file = path_ / name;
  ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
  if (ParseIndex(text)) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("The backup's index, {}, is damaged{}.", file.string(),
                  HasIndexMagic(text) ? "" : ", or is that of a later release"));
}

// Each backup writes it last, so the newest pack that has one has the latest.
bool BackupFolder::ReadIndexInStore() {
  BytesReader reader(*store_);
  return std::ranges::any_of(store_->ListBranches(), [&](const Hash& hash) {
    return ReadManifest(*store_, hash).value_or(Manifest()).size() == 1 &&
           HasIndexMagic(reader.Read(hash, 0, kIndexMagic.size()).value_or("")) &&
           ParseIndex(GetBytes(*store_, hash).value_or(""));
  });
}

bool BackupFolder::ParseIndex(const std::string& text) {
  const std::string body = text.substr(std::min(text.size(), HeaderOf({}, "").size()));
  index_hash_ = HashOfIndex(body);
  return HasIndexMagic(text) &&
         std::string_view(text).substr(kIndexMagic.size()).starts_with(index_hash_ + "\n") &&
         index_.ParseFromString(body);
}

SavedClusters BackupFolder::Clusters(bool with_retired) const {
  SavedClusters clusters(index_.clusters().begin(), index_.clusters().end());
  if (with_retired)
    clusters.insert(clusters.end(), index_.retired().begin(), index_.retired().end());
  return clusters;
}

SavedAnswers BackupFolder::Answers(bool with_retired) const {
  SavedAnswers answers;
  std::ranges::copy_if(index_.answers(), std::back_inserter(answers), [&](const auto& each) {
    return with_retired ||
           (each.state() != backup::SavedAnswer::RETIRED && each.former_recording().empty());
  });
  return answers;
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

absl::Status BackupFolder::CheckWhole(const v1::Download& answer) const {
  for (const std::string& piece : answer.pieces()) {
    const std::optional<Hash> root = HashFromBytes(piece);
    RETURN_IF_ERROR(root ? store_->Find(*root) : absl::DataLossError("a piece's id is wrong"));
  }
  return absl::OkStatus();
}

Problems BackupFolder::FindDamaged(bool with_retired) const {
  const SavedClusters clusters = Clusters(with_retired);
  const std::vector<absl::Status> found = CheckWhole(clusters);
  Problems damaged;
  for (size_t i = 0; i < clusters.size(); ++i) {
    if (!found[i].ok()) damaged[clusters[i].cluster().id()] = std::string(found[i].message());
  }
  for (const backup::SavedAnswer& answer : Answers(with_retired)) {
    const absl::Status whole = CheckWhole(answer.download());
    if (!whole.ok()) damaged[ProblemNameOf(answer.recording())] = std::string(whole.message());
  }
  return damaged;
}

absl::Status BackupFolder::Commit(backup::Index index) {
  std::string body;
  if (!index.SerializeToString(&body)) {
    return absl::FailedPreconditionError(
        "The backup's index would have over 2 GiB. Give `--prune`, or protect fewer clusters. Any "
        "earlier backup is as it was.");
  }
  // In this order, the copy is never the older of the two.
  for (const char* name : {kCopyName, kIndexName}) {
    RETURN_IF_ERROR(WriteFileAtomically(path_ / name, HeaderOf(index, body) + body));
  }
  index_hash_ = HashOfIndex(body);
  index_ = std::move(index);
  return absl::OkStatus();
}

// In this order, a full disk does not keep a backup from making room.
absl::Status BackupFolder::Collect() const {
  absl::Status status = DeleteUnneeded();
  if (index_.made_unix_ms() == 0) return status;
  const std::string body = index_.SerializeAsString();
  status.Update(PutBytes(*store_, HeaderOf(index_, body) + body).status());
  return status;
}

absl::Status BackupFolder::DeleteUnneeded() const {
  if (const Problems damaged = FindDamaged(/*with_retired=*/true); !damaged.empty()) {
    return absl::DataLossError(fmt::format("{} is not whole", damaged.begin()->first));
  }
  store_->WriteOffDamage(store_->usage().damaged_blobs);
  std::string roots = RootsOf(Clusters(/*with_retired=*/true));
  for (const backup::SavedAnswer& answer : index_.answers()) {
    for (const std::string& piece : answer.download().pieces()) roots += piece;
  }
  return store_->Collect([&] { return HashesFromBytes(roots); });
}

}  // namespace coppice::cli
