#pragma once

#include <absl/functional/function_ref.h>

#include "host/blobs/async_store.h"
#include "host/cold/cold_writes.h"
#include "host/recovery/lost_clusters.h"
#include "host/rpc/router.h"
#include "tree/journal.h"

namespace coppice {

// Brings cold clusters back into the mirror before a request that names them is handled, so that
// no handler needs to know of them. It moves only their records and logs. Their pages are fetched
// when a replay needs them.
class Thawer {
 public:
  struct Named {
    std::vector<tree::ClusterId> ids;
    std::vector<tree::ClusterId> with_descendants;  // Some of `ids`.
    std::string made_by;  // The id of a request, whose clusters count too if it is known.
    // Whose inputs are given up if they are proved lost. Otherwise none could ever be pruned.
    enum class GivesUp { kNone, kThoseOfPruned, kAll } gives_up = GivesUp::kNone;
  };

  Thawer(tree::Journal& journal, ColdWrites& writes, Router& router, AsyncStore& storage,
         LostClusters& lost_clusters)
      : journal_(journal),
        writes_(writes),
        router_(router),
        storage_(storage),
        lost_clusters_(lost_clusters) {}

  // False in a fleet that has no object store.
  bool MayHaveCold() const;
  // Thaws them, and runs `handle`. If one went cold meanwhile, `handle` may have taken it for
  // pruned. The outcome is then Unavailable, whatever `handle` said, so the client asks again.
  absl::Status WhileThawed(Named named, absl::FunctionRef<absl::Status()> handle);

  // Thaws those that are cold. One whose inputs are proved lost gives up its retained past.
  absl::Status ThawDespiteLoss(const std::set<tree::ClusterId>& ids);

  uint64_t thawed() const { return thawed_; }

 private:
  absl::Status ThawNamed(const Named& named);
  absl::Status Thaw(std::vector<tree::ColdCluster> records, const Named& named);
  // True if the request prunes this cluster, or every live one that descends from it.
  absl::StatusOr<bool> MayGiveUpInputs(const tree::ColdCluster& record, const Named& named);
  // DataLoss if the object store says that it lacks them.
  absl::Status FetchInputs(const tree::ColdCluster& record, bool accepts_loss, tree::ColdLog& log);
  std::vector<int64_t> EntryRevisionsOf(std::span<const tree::ClusterId> ids) const;
  // Unavailable if any of those that have left the mirror or come to it is cold or live.
  absl::Status CheckNoneWentCold(std::span<const tree::ClusterId> ids,
                                 std::span<const int64_t> entries);

  tree::Journal& journal_;
  ColdWrites& writes_;
  Router& router_;
  AsyncStore& storage_;
  LostClusters& lost_clusters_;
  Semaphore fetching_logs_{8};
  uint64_t thawed_ = 0;
};

}  // namespace coppice
