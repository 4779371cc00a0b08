#pragma once

// The part of the journal that says what the object store has, and what may be deleted from it.
//
//     Hold({cluster, root})     // The object gets a record, with a random generation, and a use.
//     ...                       // The host writes that generation, and reads it back.
//     MarkWhole(root)           // Only now may a cluster go cold with it.
//     ReleaseOrphans()          // The cluster has been pruned and collected, so its use goes.
//     Condemn()                 // The object has no use, so its record goes.
//     ...                       // A host deletes that generation.
//     ForgetCondemned(root)
//
// Whoever holds the same hash after Condemn gets another generation. So a deletion that is held up
// for any time cannot touch what has been written since. model/cold.pml checks this.
//
// A holder is a cluster, by its id, or an environment, by HolderOfEnvironment.

#include <map>
#include <span>
#include <string>
#include <vector>

#include "tree/tree_view.h"

namespace coppice::tree {

std::string HolderOfEnvironment(const std::string& key);

using ArchivedObjects = std::map<std::string, ArchivedObject>;  // By the bytes of the hash.

// ArchiveIndex::FindArchived, for the journal's other parts.
absl::StatusOr<ArchivedObjects> ReadArchived(JournalParts& parts,
                                             std::span<const std::string> roots);

class ArchiveIndex : public virtual TreeView {
 public:
  // Reading an object takes the index of each base under it.
  static constexpr uint32_t kMaxDepth = 6;

  struct Want {
    std::string holder;
    std::string root;
    std::vector<std::string> bases;  // A new record takes the first that is whole.
  };
  struct Condemned {
    std::string root;
    uint64_t generation = 0;
  };

  // Gives the fleet's folder in the object store this name, unless it has one.
  absl::Status NameObjects(const std::string& name);

  // Leaves out those that have no record.
  absl::StatusOr<ArchivedObjects> FindArchived(std::span<const std::string> roots);
  // The next few records after this hash, in order.
  absl::StatusOr<ArchivedObjects> ListArchived(const std::string& after);

  // Returns the objects' records. It passes over a holder that is not in the mirror.
  absl::StatusOr<ArchivedObjects> Hold(std::span<const Want> wants);
  // A generation that has been condemned meanwhile is condemned again, for what was written late.
  absl::Status MarkWhole(const ArchivedObjects& written);
  // Lets hosts drop their copies of an environment, which must hold its whole manifest. It does
  // nothing if the environment's record has changed since `revision`, or if it has a cluster.
  absl::Status ArchiveEnvironment(const std::string& key, int64_t revision);

  // Looks at the next few holdings after `place`, and returns the holders that have gone.
  std::vector<std::string> ListOrphans(std::string& place) const;
  // Ends their holdings. It passes over one that has come back.
  absl::Status ReleaseOrphans(std::vector<std::string> orphans);
  // Condemns some objects that have no use. Returns some of those that are yet to be deleted.
  absl::StatusOr<std::vector<Condemned>> Condemn();
  absl::Status ForgetCondemned(std::span<const Condemned> deleted);

 protected:
  ArchiveIndex() = default;
  ~ArchiveIndex() = default;
};

}  // namespace coppice::tree
