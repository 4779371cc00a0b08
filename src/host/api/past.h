#pragma once

#include <vector>

#include "coppice/v1/coppice.pb.h"
#include "host/api/parts.h"

// What forks of the past, captures and histories have in common.
namespace coppice::api {

// The part of an open cluster's own history that is retained, up to now. All of it is journaled.
class Past {
 public:
  static absl::StatusOr<Past> Of(const ClusterParts& host, const LoadedClusterPtr& cluster);

  const tree::Position& earliest() const { return earliest_; }
  const tree::Position& now() const { return now_; }

  // These say what is retained if the instant is not. Its point comes before any input that entered
  // at it, as far as that is retained.
  absl::StatusOr<tree::Position> Find(uint64_t instant_ns) const;
  absl::StatusOr<LoadedCut> Revisit(uint64_t instant_ns,
                                    const Replayer::StillWanted& still_wanted) const;
  // An error if an input entered at that instant, just before the earliest point that is retained.
  absl::Status CheckUnambiguous(uint64_t instant_ns) const;
  absl::StatusOr<std::vector<tree::Input>> InputsBetween(const tree::Position& from,
                                                         const tree::Position& to) const;

 private:
  Past(const ClusterParts& host, LoadedClusterPtr cluster)
      : host_(&host), cluster_(std::move(cluster)) {}

  absl::Status NotRetained(uint64_t instant_ns) const;

  const ClusterParts* host_;
  LoadedClusterPtr cluster_;
  tree::Position earliest_;
  tree::Position now_;
};

// The cut that a request with `replay_to` or `at_ns` names.
absl::StatusOr<LoadedCut> Recompute(const ClusterParts& host, const LoadedClusterPtr& parent,
                                    const v1::ForkRequest& request,
                                    const Replayer::StillWanted& still_wanted);
// DataLoss if that cut does not lead to the memory and disks that the first run had afterwards.
// If that cannot be found out, it is an error too, unless `allow_unchecked`.
absl::Status CheckRecomputed(const ClusterParts& host, const LoadedClusterPtr& parent,
                             const LoadedCut& cut, bool allow_unchecked,
                             const Replayer::StillWanted& still_wanted);

}  // namespace coppice::api
