#pragma once

#include "tree/etcd.h"
#include "tree/journal.h"
#include "tree/tree.h"

namespace coppice::tree {

// Tells checkpoints apart by all that they store. Two may have the same pages, and yet only one of
// them have lost its log of tasks.
std::string ContentsOf(const Checkpoint& checkpoint);

// A plan without its inputs: the walk from `end` in the cluster's history, up its lineage, to the
// nearest checkpoint.
absl::StatusOr<ReplayPlan> Outline(const Tree& tree, const ClusterId& id, const Position& end,
                                   const std::set<std::string>& damaged = {});

// Reads an outline's inputs. DataLoss if one is missing.
absl::Status FetchInputs(Etcd& etcd, ReplayPlan& plan);
// Reads the digest of each segment's cluster that has one.
absl::Status FetchDigests(Etcd& etcd, ReplayPlan& plan);

// Where the inputs from `first` up to `end` of the cluster's lineage are in etcd, oldest first.
std::vector<KeyRange> InputRanges(const Tree& tree, const ClusterId& id, uint64_t first,
                                  uint64_t end);
// Reads the unbroken run of them that leads up to `end`.
absl::StatusOr<std::vector<GivenInput>> FetchKept(Etcd& etcd, std::span<const KeyRange> ranges,
                                                  uint64_t end);

}  // namespace coppice::tree
