#pragma once

// A host deletes whatever in its store the tree does not name, so it must never join another fleet
// with the same folder. etcd has two ids from the first host, and each host keeps them in files.
//
// With one member of etcd, the first id is that member's, so a backup from before etcd had ids
// comes to the same again. But members that an earlier release founded at one address are alike.
// The second id is always random. It binds only a host that has something to lose, since an empty
// one may have drawn it for such a backup.

#include <filesystem>

#include "tree/etcd.h"

namespace coppice::tree {

// FailedPrecondition if both etcd and the host's folder have an id, and those differ.
absl::Status CheckFleetId(Etcd& etcd, const std::filesystem::path& folder, bool is_store_empty);
// Gives the ids to whichever of the two lacks them, once the host has been let in.
absl::Status KeepFleetId(Etcd& etcd, const std::filesystem::path& folder);
// False only if the folder is seen to have neither id.
bool MayHaveFleetId(const std::filesystem::path& folder);
// The random id, or "" if etcd has none.
absl::StatusOr<std::string> ReadFleetId(Etcd& etcd);
// The same, as a host has kept it.
absl::StatusOr<std::string> FleetIdOfFolder(const std::filesystem::path& folder);

}  // namespace coppice::tree
