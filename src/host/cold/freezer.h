#pragma once

#include <map>

#include "host/cold/object_store.h"
#include "host/recovery/cluster_table.h"

namespace coppice {

// Makes this host's unused clusters cold (see tree/cold_store.h). For each batch of them:
//
//     1. Read their logs from etcd. They are unloaded, and any use from now on calls this off.
//     2. Save their environments, their parents' checkpoints, and then their own objects and logs.
//        Each is written against the one before, so it takes only what differs.
//     3. Give the store a note of them (tree/cold_notes.h).
//     4. Seal them, so that none can be loaded, and move their records out of the mirror.
//
// Only step 4 lets hosts collect their copies. Every call suspends the fiber.
class Freezer {
 public:
  Freezer(tree::Journal& journal, ColdWrites& writes, AsyncStore& storage, ObjectStore& objects,
          ClusterTable& cluster_table)
      : journal_(journal),
        writes_(writes),
        storage_(storage),
        objects_(objects),
        cluster_table_(cluster_table) {}

  // Goes on through the mirror from where it was, for as long as it finds work.
  absl::Status FreezeDue(const std::function<bool()>& still_wanted);
  // Lets hosts drop the environments that have long had no cluster in the mirror.
  absl::Status ArchiveUnusedEnvironments();
  // Saves a cluster's objects, and says whether the store now has them all.
  bool Archive(const tree::ClusterId& id);

  uint64_t frozen() const { return frozen_; }

 private:
  struct Candidate {
    tree::Freezing freezing;
    bool is_live = false;
    std::set<std::string> roots;
  };

  // The records that were last written at this revision or earlier have rested for long enough.
  int64_t FindRestedRevision();
  // Adds those of the next slice of the mirror, until the batch is full. False if it had none.
  bool AddCandidates(int64_t rested_revision, std::vector<Candidate>& batch);
  absl::Status FreezeBatch(std::vector<Candidate> batch);
  absl::Status SealAndFreeze(std::span<Candidate> some);
  // If the logs are long, it leaves the last of the batch to a later round.
  absl::Status ReadLogs(std::vector<Candidate>& batch);
  // Removes from the batch those of which the store lacks anything, and says why.
  absl::Status SaveObjects(std::vector<Candidate>& batch);

  tree::Journal& journal_;
  ColdWrites& writes_;
  AsyncStore& storage_;
  ObjectStore& objects_;
  ClusterTable& cluster_table_;

  std::map<WallClock::time_point, int64_t> revisions_;  // Of the tree, as this host saw it.
  tree::ClusterId place_;
  // Since when each environment has had no cluster, by its key and the revision of its record.
  std::map<std::pair<std::string, int64_t>, WallClock::time_point> unused_since_;
  uint64_t frozen_ = 0;
};

}  // namespace coppice
