#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include "base/file_descriptor.h"
#include "cli/backup/meter.h"
#include "coppice/backup.pb.h"
#include "store/store.h"

namespace coppice::cli {

// So many threads read, check and write blobs, and so many clusters are copied together. Clusters
// share most of their blobs, and one alone may have too few new ones to keep the threads busy.
inline constexpr size_t kCopyThreads = 16;
inline constexpr size_t kClustersPerCopy = 32;

using SavedClusters = std::vector<v1::SavedCluster>;
// End to end, as in the API.
std::string RootsOf(const SavedClusters& clusters);
std::set<std::string> IdsOf(const SavedClusters& clusters);

using SavedAnswers = std::vector<backup::SavedAnswer>;

// What is wrong with a cluster, by its id, or with a recording, by ProblemNameOf.
using Problems = std::map<std::string, std::string>;
inline std::string ProblemNameOf(const std::string& recording) { return "recording " + recording; }

// A backup on disk: a Store, and an index that names its clusters and answers. The index is
// replaced in one step, after all that it names is durable, so the folder always holds the last
// backup that ended. No page is of use without the index, so it has a copy, which is read if the
// index cannot be. The store has it too, so that packs which are whole can be restored with no
// other file.
class BackupFolder {
 public:
  // Makes it if need be, and keeps all other commands out of it.
  static absl::StatusOr<BackupFolder> OpenToWrite(const std::filesystem::path& path);
  // It must have an index, and may be read-only. Only writers are kept out.
  static absl::StatusOr<BackupFolder> OpenToRead(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  const backup::Index& index() const { return index_; }  // Empty in a new folder.
  const std::string& index_hash() const { return index_hash_; }
  // Why index() is from a copy, if it is.
  const absl::Status& index_fault() const { return index_fault_; }
  SavedClusters Clusters(bool with_retired) const;
  // Those that others have displaced count as retired here, even if they are held.
  SavedAnswers Answers(bool with_retired) const;
  Store& store() const { return *store_; }

  // Reads and checks every blob. Until then the store takes its packs on trust.
  absl::Status Scrub(Meter& meter) const;
  std::vector<absl::Status> CheckWhole(const SavedClusters& clusters) const;
  absl::Status CheckWhole(const v1::Download& answer) const;
  Problems FindDamaged(bool with_retired) const;

  absl::Status Commit(backup::Index index);
  // Deletes what the index does not lead to. While anything in it is not whole this fails,
  // since a pack that is missing may lead to any other. Then it puts the index in the store.
  absl::Status Collect() const;

 private:
  absl::Status ReadIndex();
  absl::Status ReadIndexFile(const char* name);
  bool ReadIndexInStore();
  bool ParseIndex(const std::string& text);
  absl::Status DeleteUnneeded() const;

  std::filesystem::path path_;
  FileDescriptor lock_;
  std::unique_ptr<Store> store_;
  backup::Index index_;
  std::string index_hash_;
  absl::Status index_fault_;
};

}  // namespace coppice::cli
