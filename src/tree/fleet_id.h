#pragma once

// A host deletes whatever in its store the tree does not name, so it must never join another fleet
// with the same folder. etcd has an id that the first host drew, and each host keeps it in a file.

#include <filesystem>

#include "tree/etcd.h"

namespace coppice::tree {

// FailedPrecondition if both have an id, and those differ.
absl::Status CheckFleetId(Etcd& etcd, const std::filesystem::path& file);
// Gives the id to whichever of the two lacks it, once the host has been let in.
absl::Status KeepFleetId(Etcd& etcd, const std::filesystem::path& file);

}  // namespace coppice::tree
