#pragma once

#include "tree/etcd.h"
#include "tree/journal.h"
#include "tree/tree.h"

namespace coppice::tree {

// A recipe without its inputs: the walk from `end` in the cluster's history, up its lineage, to the
// nearest checkpoint.
absl::StatusOr<Recipe> Outline(const Tree& tree, const ClusterId& id, const Position& end,
                               const std::set<std::string>& damaged = {});

// Reads an outline's inputs. DataLoss if one is missing.
absl::Status FetchInputs(Etcd& etcd, Recipe& recipe);

}  // namespace coppice::tree
