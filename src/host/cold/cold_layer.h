#pragma once

#include "host/cold/freezer.h"
#include "host/cold/thawer.h"
#include "host/recovery/recovery_layer.h"

namespace coppice {

// The fleet's object store, and the clusters and environments that go there while they are unused.
class ColdLayer final : public Layer {
  RpcLayer& rpc_;
  BlobLayer& blobs_;
  RecoveryLayer& recovery_;
  ColdWrites writes_;

 public:
  // `bucket` is null if the host was given none.
  ColdLayer(RpcLayer& rpc, BlobLayer& blobs, RecoveryLayer& recovery,
            std::unique_ptr<Bucket> bucket);

  void StartJobs(Jobs& jobs) override;
  void AddCounters(Counters& counters) override;

  ObjectStore objects;
  Freezer freezer{rpc_.journal, writes_, blobs_.storage, objects, recovery_.cluster_table};
  Thawer thawer{rpc_.journal, writes_, rpc_.router, blobs_.storage, recovery_.lost_clusters};

 private:
  absl::StatusOr<std::set<tree::ClusterId>> AddColdNotes(tree::JournalNotes& notes,
                                                         const tree::Authors& present);
  absl::Status Join();
  absl::Status Collect();
};

}  // namespace coppice
