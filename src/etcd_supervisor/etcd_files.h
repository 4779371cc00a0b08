#pragma once

// etcd goes on writing to the files that it has open, though its folder is deleted or replaced. No
// later start would find what it then confirms, and the process has the only copy of that.

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "etcd_supervisor/deletion_watch.h"
#include "tree/daemon.h"

namespace coppice::tree {

// The log and the database that a running etcd has open, and the folder that they belong in.
class EtcdFiles {
 public:
  EtcdFiles(Daemon etcd, std::filesystem::path data)
      : etcd_(std::move(etcd)), data_(std::move(data)) {}

  // Whether they are shown not to be in that folder. Most calls cost only a `stat` of each.
  bool AreLost();
  // Keeps them from vanishing with the process, and keeps its `.snap` files, which etcd does not
  // have open. Call it several times a second. With `deletions`, which must always be the same, it
  // also sees them lost if etcd has ended since.
  void Hold(DeletionWatch* deletions = nullptr);
  bool HoldsAny() const { return !held_.empty(); }
  // Takes over the deleted `.snap` files of this folder that another process holds.
  void HoldSnapshotsOf(pid_t holder);
  // Puts those back, unless the folder has a later one. etcd's other files must be in place.
  absl::Status PutBackSnapshots() const;
  // Whether etcd has ended after Hold saw them lost, and no rescue has put them back: the folder
  // has no log or no database, is a copy that no rescue made, or has other files in their places.
  bool AreOrphaned() const;
  // Durably makes `folder` one that etcd can resume from. etcd must be paused, or have left
  // orphans.
  absl::Status CopyTo(const std::filesystem::path& folder);

 private:
  struct File {
    bool IsAt(const std::filesystem::path& path) const;

    std::filesystem::path descriptor;  // In /proc.
    std::filesystem::path folder;      // Where the kernel last knew etcd's folder to be.
    std::filesystem::path name;        // Within that.
    dev_t device = 0;
    ino_t inode = 0;
  };
  void List();
  void HoldListed(DeletionWatch* deletions);
  bool WereReplacedWithinFolder() const;

  Daemon etcd_;
  std::filesystem::path data_;
  pid_t pid_ = 0;
  std::vector<File> files_;  // By name, so the log's newest file is last.
  std::chrono::steady_clock::time_point listed_at_;

  using Held = std::map<std::filesystem::path, std::shared_ptr<FileDescriptor>>;  // By name.
  Held held_;
  Held held_snapshots_;
  std::shared_ptr<FileDescriptor> held_folder_;  // The one that etcd ran on.
  // The database and the log's newest file, by what DeletionWatch::Add gave.
  std::map<int, std::shared_ptr<FileDescriptor>> watched_;
  pid_t held_pid_ = 0;
  std::chrono::steady_clock::time_point held_at_;
  bool were_lost_ = false;
  bool were_lost_while_open_ = false;  // AreLost said so, and not only a DeletionWatch.
};

// Durably makes `to` a copy of the folder of an etcd that is not running.
absl::Status CopyEtcdFolder(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace coppice::tree
