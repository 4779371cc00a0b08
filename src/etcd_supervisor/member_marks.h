#pragma once

// What the folder of a member of etcd says about itself, beside etcd's own data.

#include <cstdint>
#include <filesystem>

#include "base/status.h"

namespace coppice::tree {

// Which fleet a disk belongs to. etcd's ids cannot tell if an earlier build founded the fleet,
// since they then depend on its addresses alone.
struct FleetMark {
  uint64_t token = 0;  // Zero if the disk has no mark.
  // Every member has had the mark. A disk that lacks it is then an old one, or another fleet's.
  bool is_on_every_disk = false;
  bool operator==(const FleetMark&) const = default;
};
absl::StatusOr<FleetMark> ReadFleetMark(const std::filesystem::path& dir);
absl::Status WriteFleetMark(const std::filesystem::path& dir, FleetMark mark);

// Notes which folder has the member's latest data, by the time at which the file system made it.
absl::Status NoteDataIsCurrent(const std::filesystem::path& data);
// Whether a copy has since taken that folder's place, as when a backup is restored. False proves
// nothing: a snapshot of the whole file system is alike in this too.
bool IsRestoredCopy(const std::filesystem::path& data);

// Durably notes that one of etcd's only two voters takes the vote from the other, which it cannot
// hear. FailedPrecondition if the remover has itself been noted as removed. Each remover asks most
// members, so only one of the two can go on. etcd never uses an id twice, so no note is taken back.
// Calls for one folder must not overlap.
absl::Status NoteRemoval(const std::filesystem::path& dir, uint64_t remover, uint64_t removed);

}  // namespace coppice::tree
