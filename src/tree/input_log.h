#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "tree/tree_view.h"

namespace coppice::tree {

inline constexpr size_t kMaxPayloadBytes = 64_KiB;  // Larger inputs go by `blob`.

struct OriginDigest {
  Life life;
  PagesDigest digest;
};

// How to rebuild a cluster: load the checkpoint, and play each segment in turn.
struct ReplayPlan {
  struct Segment {
    Life life;
    std::vector<Input> inputs;
    Position end;  // Run to here after the inputs, and check the fingerprint if there is one.
    std::optional<PagesDigest> digest;  // The cluster's latest, which may be outside the segment.
  };
  Checkpoint checkpoint;
  std::vector<Segment> segments;  // Oldest first. The last ends at the cluster's horizon.
};

// An input, and the cluster of a lineage that was given it.
struct GivenInput {
  ClusterId cluster;
  Input input;
};

// The part of the journal that keeps each cluster's inputs, and its horizon: the latest point that
// a client has been shown. Before a result leaves the host, its owner calls
//
//     log.Append(life, input);      // The command entered the cluster.
//     log.Reveal(life, ended_at);   // The result will tell the client of this instant.
//     log.Sync();                   // Now a recovery gives the same result.
//
// Append and Reveal only queue, and never block. Sync makes all that was queued before it durable,
// in one write that it shares with other callers. What was queued is never dropped or reordered: if
// Sync gives up (Unavailable), hold the results back and call it again.
class InputLog : public virtual TreeView {
 public:
  // `input.sequence` must be the next one. NotFound if the cluster was pruned.
  absl::Status Append(const Life& life, Input input);
  // Moves the horizon, the point that recovery runs to before it takes new inputs, up to `instant`.
  absl::Status Reveal(const Life& life, GuestTime instant);
  // The same, with a fingerprint for recovery to check.
  absl::Status Reveal(const Life& life, const Position& position);
  // Keeps the digest with the horizon, which must have reached it, unless a later one is there.
  absl::Status RecordDigest(const Life& life, const PagesDigest& digest);
  // Keeps the digest of each cluster's origin, whoever owns it. Those that are pruned are left out.
  absl::Status RecordOrigins(std::span<const OriginDigest> origins);
  // These are kept with the horizon too, and are queued as it is.
  absl::Status RecordTimers(const Life& life, const Timers& timers);
  absl::StatusOr<Timers> TimersOf(const ClusterId& id);
  absl::Status Sync();
  // Append cannot refuse an input that has entered its cluster, so ask this first.
  InputAccount AccountOf(const ClusterId& id);
  absl::StatusOr<Position> Horizon(const ClusterId& id);  // Includes what is still queued.
  // The same for any host's cluster, as etcd has it now. Its owner may yet move it further.
  absl::StatusOr<Position> RecordedHorizon(const ClusterId& id);
  // The revision of the last write to a known cluster's history: its horizon, or else its birth.
  absl::StatusOr<int64_t> RevisionOfHistory(const ClusterId& id);

  // Reads inputs from etcd. `until`, if given, is an earlier point of the cluster's history that is
  // still kept, such as a child's origin. It goes round checkpoints whose `ContentsOf` is in
  // `damaged`. DataLoss if one of those, or a forgotten one, was the only way.
  absl::StatusOr<ReplayPlan> PlanReplay(const ClusterId& id, std::optional<Position> until = {},
                                        const std::set<std::string>& damaged = {});

  // Reads from etcd the inputs from `first` up to `end` that led to a cluster of any host. If some
  // have been collected, it gives only those after the last of these.
  absl::StatusOr<std::vector<GivenInput>> ReadInputs(const ClusterId& id, uint64_t first,
                                                     uint64_t end);

 protected:
  InputLog() = default;
  ~InputLog() = default;
};

}  // namespace coppice::tree
