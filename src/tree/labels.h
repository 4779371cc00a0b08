#pragma once

// The order of a cluster's labels across backups. Labels are no part of a saved state, and two sets
// of them do not show which came first, so a node names the version that its own descend from.

#include "coppice/tree.pb.h"

namespace coppice::tree {

// Names the node's labels together with their descent. It is stored, so it must never change.
uint64_t VersionOfLabels(const Node& node);
bool HaveEqualLabels(const Node& a, const Node& b);
// Whether `later` is known to have the labels of `earlier`, or to have been relabelled from them.
bool LabelsDescend(const Node& later, const Node& earlier);

}  // namespace coppice::tree
