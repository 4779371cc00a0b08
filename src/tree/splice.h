#pragma once

// Splicing replaces a run of pruned ancestors, from which no survivor needs anything, by a stub:
// one pruned node that starts where the first of them did and ends where the last was forked.
//
//     kept - a - b - c - d - live     becomes     kept - a+ - d - live
//
// A stub is a cluster that was given no inputs or whose inputs have been collected, so whatever
// reads the tree needs no rule for it. These invariants hold:
// - Every node keeps its origin and its generation, and a live node keeps its record as it is.
// - Roots, nodes with several children, and parents of live nodes stay.
// - A stub has an id of its own. `a` may have gone on after `b` left it, and a checkpoint or a
//   cached cut of that part must never be taken for part of the stub's history.

#include <span>
#include <vector>

#include "tree/etcd.h"
#include "tree/needs.h"
#include "tree/tree.h"

namespace coppice::tree {

// So that a lineage of any length takes bounded room.
inline constexpr int kMaxSplicedIds = 256;

bool IsStub(const Node& node);

// Whether a stub could stand for the node, whose Needs these are.
bool IsRedundant(const Tree& tree, const Node& node, const Needs& needs);

// Adds the writes that have one stub stand for `run`, the ancestors of `below` from its parent up.
// The stub is the last of them, if that is one. The caller deletes the others.
void PutStub(std::span<const Node* const> run, const Node& below, Writes& writes);

// The ids, but with each that was spliced out replaced by its stub's, which has the same live
// descendants. NotFound if one is unknown, and may be among those that a stub no longer lists.
absl::StatusOr<std::vector<ClusterId>> ResolveSpliced(const Tree& tree,
                                                      std::span<const ClusterId> ids);

}  // namespace coppice::tree
