#pragma once

#include <map>
#include <memory>
#include <set>

#include "host/blobs/local_replicas.h"
#include "host/cold/cold_writes.h"
#include "objects/archive.h"
#include "tree/cold_notes.h"
#include "tree/journal.h"

namespace coppice {

// The fleet's object store as one host uses it, by the protocol of tree/archive_index.h. Every call
// suspends the fiber. Only an object that the fleet's own store says it lacks is DataLoss.
class ObjectStore final : public AsyncStore::Archives {
 public:
  using Want = tree::ArchiveIndex::Want;

  // `bucket` is null if the host was given none.
  ObjectStore(tree::Journal& journal, ColdWrites& writes, AsyncStore& storage,
              LocalReplicas& copies, std::unique_ptr<Bucket> bucket)
      : journal_(journal),
        writes_(writes),
        storage_(storage),
        copies_(copies),
        bucket_(std::move(bucket)) {}

  bool is_given() const { return bucket_ != nullptr; }
  // Gives the fleet a folder in the store, unless it has one.
  absl::Status Join();
  // The same, with the folder that the fleet had in a history which etcd has lost.
  absl::Status Rejoin(const std::string& folder_name);
  // OK if the fleet has no object store, or if this host reaches the right one just now.
  absl::Status CheckAccess();

  // Has each holder hold its object, and writes those that the store lacks. One that cannot be
  // written does not stop the others.
  struct Saved {
    std::set<std::string> roots;  // Those that the store has whole.
    absl::Status failure;         // Why it lacks one of the others.
  };
  Saved Save(std::span<const Want> wants);

  std::optional<Presence> FetchIfArchived(const std::string& hash) override;
  Presence Search(const std::string& hash) override;
  // From then on a fetched object stays on the disk only while the engine uses it.
  void DropOldFetches();

  // These write and read the store's notes (tree/cold_notes.h).
  absl::Status WriteNote(tree::JournalNotes note);
  absl::Status ReadNotesInto(tree::ColdNotesMerger& merger);

  // Deletes what nothing holds, once `save_notes` has succeeded. One host does it for all.
  absl::Status Collect(absl::FunctionRef<absl::Status()> save_notes);
  // Describes the objects that the journal names and the store lacks. It reads no pack.
  absl::StatusOr<std::vector<std::string>> ListProblems(const std::function<bool()>& still_wanted);

  uint64_t written() const { return written_; }
  uint64_t fetched() const { return fetched_; }

 private:
  struct Fetch {
    LocalReplicas::Claim claim;
    WallClock::time_point asked;
  };

  struct Reading {
    ArchiveName base;
    WallClock::time_point at;
  };

  bool HasFleetOne() const;
  // The fleet's folder, which this host has not necessarily seen in its store.
  absl::StatusOr<std::shared_ptr<Archive>> Folder();
  // Reads the object and its bases.
  absl::Status CheckSound(Archive& archive, ArchiveName name);
  absl::Status WriteIfLacking(Archive& archive, const std::string& root,
                              const tree::ArchivedObject& object);
  absl::Status ReleaseOrphans();
  // Downloads whichever generation the store has, whatever the journal says.
  Presence DownloadAny(const std::string& hash);
  // Claims it, and says whether this host has it whole.
  bool KeepForAWhile(const std::string& hash);
  absl::Status Download(const std::string& hash, uint64_t generation);
  absl::StatusOr<std::optional<tree::ArchivedObject>> FindWholeRecord(const std::string& hash);

  tree::Journal& journal_;
  ColdWrites& writes_;
  AsyncStore& storage_;
  LocalReplicas& copies_;
  const std::unique_ptr<Bucket> bucket_;

  std::string folder_name_;
  std::shared_ptr<Archive> archive_;
  // A store that hangs holds a spare thread for each of these.
  Semaphore downloading_{6};
  Semaphore in_background_{4};
  KeyedMutex downloads_;  // By hash.
  std::map<std::string, Fetch> fetches_;
  std::map<std::pair<std::string, uint64_t>, Reading> read_lately_;  // By hash and generation.
  std::string orphans_place_;
  uint64_t written_ = 0;
  uint64_t fetched_ = 0;
};

}  // namespace coppice
