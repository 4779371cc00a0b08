#pragma once

// The one place that decides what a backup lets go of. A state leaves the index only if
//
// - a state that descends from it takes its place;
// - `prune` is asked for, the backup is whole, and the fleet had given it up before the backup
// began;
// - or it is named in `drop`.

#include <map>
#include <set>
#include <string>

#include "cli/backup/marks.h"

namespace coppice::cli {

// What the operator has asked to lose.
struct Deletions {
  bool prune = false;
  std::set<std::string> drop;
};

// What one backup found in the fleet.
struct Harvest {
  std::map<std::string, v1::SavedCluster> saved;
  Problems unsaved;
  std::set<std::string> listed;  // Every cluster that was protected at some moment of it.
  bool ended_empty = false;      // None was at its end.
  // Those of `saved` that could not be saved again, after the fleet had perhaps gone back in time.
  std::set<std::string> doubted;
  // States that it saved before such a moment, and that those of `saved` may not descend from.
  SavedClusters displaced;
};

// Whether two saves of one cluster show that its fleet went back in time between them.
bool HasGoneBack(const v1::SavedCluster& earlier, const v1::SavedCluster& later);
// Whether the cluster had passed through the state of `earlier`, labels included. Clocks and counts
// of inputs are no proof, since a cluster that has gone back can run past them another way.
bool IsProvedToDescend(const v1::SavedCluster& later, const v1::SavedCluster& earlier);

// Gives `next` its clusters and its notes, and returns how many of the last index's were deleted.
size_t FillNextIndex(const backup::Index& last, const Harvest& harvest, const Standing& standing,
                     const Deletions& asked, backup::Index& next);

// Why `prune` spares a cluster. Empty if it does not.
std::string WhyHeld(const backup::Note& note);

}  // namespace coppice::cli
