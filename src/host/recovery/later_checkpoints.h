#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "host/blobs/async_store.h"
#include "host/recovery/lost_prunes.h"
#include "tree/tree_view.h"

namespace coppice {

// If etcd goes back to an old disk, its journal may name a checkpoint that was freed when a later
// one took its place. Nothing in the store says whose the later one is. So a host keeps a file of
// the latest that it has of each cluster, and exports that if the journal's own is lost.
//
// Save and Rescue suspend the fiber.
class LaterCheckpoints {
 public:
  using Export = std::function<absl::Status(const tree::ClusterId&, const tree::Checkpoint&)>;

  LaterCheckpoints(tree::TreeView& journal, AsyncStore& storage, std::filesystem::path file,
                   LostPrunes::FindData find_data, Export export_checkpoint);

  // Brings the file up to date. Call it before the store frees anything.
  absl::Status Save();
  // Decides about those that the journal lacked at the start, as far as other hosts answer.
  absl::Status Rescue();
  // The store must keep these until then.
  std::set<std::string> Roots() const;

 private:
  using ByLife = std::map<tree::Life, tree::Checkpoint>;

  bool IsHere(const tree::Checkpoint& checkpoint) const;

  tree::TreeView& journal_;
  AsyncStore& storage_;
  const std::filesystem::path file_;
  const LostPrunes::FindData find_data_;
  const Export export_;
  std::string saved_;
  ByLife undecided_;
  KeyedMutex turns_;
};

}  // namespace coppice
