#pragma once

// Splicing replaces a run of pruned ancestors, from which no survivor needs anything, by a stub:
// one pruned node that starts where the first of them did and ends where the last was forked.
//
//     kept - a - b - c - d - live     becomes     kept - a+ - d - live
//
// A stub is a cluster that was given no inputs or whose inputs have been collected, so whatever
// reads the tree, in this build or an earlier one, needs no rule for it. These invariants hold:
// - Every node keeps its origin and its generation, and a live node keeps its record as it is.
// - Roots, nodes with several children, and parents of live nodes stay.
// - A stub has an id of its own. `a` may have gone on after `b` left it, and a checkpoint or a
//   cached cut of that part must never be taken for part of the stub's history.

#include "tree/etcd.h"
#include "tree/needs.h"
#include "tree/tree.h"

namespace coppice::tree {

bool IsStub(const Node& node);

// Whether a stub could stand for the node, whose Needs these are.
bool IsRedundant(const Tree& tree, const Node& node, const Needs& needs);

// Adds the writes that have one stub lead from the origin of `top` to that of its descendant
// `below`. The stub is `top`, if that is one. The caller deletes the other nodes above `below`.
void PutStub(const Node& top, const Node& below, Writes& writes);

}  // namespace coppice::tree
