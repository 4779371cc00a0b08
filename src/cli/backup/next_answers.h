#pragma once

// Decides which recorded answers a backup lets go of, as next_index.h does for clusters.
//
// An answer that the fleet no longer has is *retired* if the fleet is known to have given it up:
// it made the last backup, and has neither gone back in time nor had a restore since. Otherwise it
// is *held*. `prune` deletes the retired ones, and only `drop` the held ones.
//
// A recording has one answer to each request. So if the fleet now has another, the earlier one
// moves to a recording of its own, such as "default.0c9f3k1m7hqa".

#include "cli/backup/next_index.h"
#include "cli/backup/recordings.h"

namespace coppice::cli {

void FillNextAnswers(const backup::Index& last, const RecordingsHarvest& harvest,
                     const Standing& standing, const Deletions& asked, backup::Index& next);

// By ProblemNameOf, why `prune` spares some answers of a recording.
Problems ListHeldRecordings(const backup::Index& index);

}  // namespace coppice::cli
