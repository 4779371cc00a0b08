#pragma once

#include <memory>
#include <optional>

#include "host/cluster/loaded_cluster.h"

namespace coppice {

// A cut in the engine, with all else that a cluster needs to carry on from it.
struct LoadedCut {
  std::shared_ptr<const CutHandle> cut;
  tree::Position position;
  TaskLog::Snapshot tasks;
  uint64_t memory_bytes = 0;          // Of all its machines. Set only if it was loaded.
  std::vector<std::string> machines;  // Likewise.
  uint32_t machine_version = 0;       // Likewise.
  uint32_t architecture = 0;          // Likewise.
  engine::CutTaken taken;             // If it was loaded, this has only its replay cost and date.
  // Only the draft of machine version 3 has run it, and it goes on as the released one. No replay
  // can cross such a point, so it needs a checkpoint before it runs.
  bool ends_draft = false;
};

// Cuts a cluster as soon as its members are level, and lets it run on. Any `siblings` are made from
// the cut in the same round trip to the engine.
absl::StatusOr<LoadedCut> TakeCut(LoadedCluster& cluster,
                                  std::optional<engine::Start> siblings = std::nullopt);
// For the host's own upkeep, which must not change when a command enters. One that is waiting for
// the cluster to catch up with the wall clock goes on waiting, and the cut lacks it.
absl::StatusOr<LoadedCut> TakeCutInPassing(LoadedCluster& cluster);

// The origin of the cut's forks: its position, with the timers that they inherit.
tree::Position OriginAt(const LoadedCut& cut);

// Whether the cut is at this position, with the same fingerprint if the position has one.
bool IsAt(const LoadedCut& cut, const tree::Position& position);

// Opens a checkpoint, whose pages are fetched as they are needed. A crash in the work on it is
// blamed `on_behalf_of`, or if that is empty, fails the call for good.
absl::StatusOr<LoadedCut> LoadCut(const std::shared_ptr<EngineLink>& engine,
                                  const std::string& manifest, uint64_t inputs,
                                  TaskLog::Snapshot tasks, uint64_t replay_cost_ns = 0,
                                  const tree::ClusterId& on_behalf_of = "", bool is_diff = false);

// Has the engine fetch its memory ahead of need.
void Warm(const LoadedCut& cut, engine::Warm::Part part = engine::Warm::ALL);

// Starts `cluster` there, paused. It was admitted once, so the budget does not refuse it now.
absl::Status StartAgain(LoadedCluster& cluster, const LoadedCut& from,
                        const tree::Settings& settings);

// The part of an engine request that starts clusters with these settings. The caller names them.
engine::Start StartWith(const tree::Settings& settings);

}  // namespace coppice
