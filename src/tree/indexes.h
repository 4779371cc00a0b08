#pragma once

// Indexes of the tree's nodes, so that no recurring question costs more as the tree grows. A base
// may have 100,000 children, so that goes for the children of one node too. Each index holds
// pointers to nodes, which must be taken out before they change.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "coppice/tree.pb.h"

namespace coppice::tree {

using ClusterId = std::string;

// Orders the positions of one lineage.
using PositionKey = std::pair<uint64_t, uint64_t>;
inline PositionKey KeyOf(const Position& position) {
  return {position.instant_ns(), position.inputs()};
}

// The children of one node, by the cut at which they left it, and by owner.
class Brood {
 public:
  // Adds a child, or with a negative sign takes it out.
  void Index(const Node& child, int sign);
  bool empty() const { return by_cut_.empty(); }

  // Calls `visit` for each child, pruned or not, whose cut is at `from` or later, until it returns
  // false. They come in order of cut, and then of id.
  void VisitFrom(PositionKey from, absl::FunctionRef<bool(const Node&)> visit) const;
  // Whether a child that left at this cut is `wanted`.
  bool HasChildAt(
      PositionKey cut,
      absl::FunctionRef<bool(const Node&)> wanted = [](const Node&) { return true; }) const;
  // Each distinct cut that is later than `after`, and no later than `until`.
  std::vector<Position> ListCuts(PositionKey after, PositionKey until) const;

  // These are about the children that are not pruned.
  std::vector<std::string> ListOwners() const;
  bool HasOwnerAt(const std::string& owner, PositionKey cut) const {
    return live_.contains({owner, cut});
  }

 private:
  absl::btree_map<std::pair<PositionKey, std::string_view>, const Node*> by_cut_;
  absl::btree_map<std::pair<std::string, PositionKey>, int> live_;  // By owner and cut.
};

// The order in which a lost host's clusters are given away. Those that are running come first, in
// case there is not room for all, and siblings are together.
struct InOrderOfAdoption {
  bool operator()(const Node* a, const Node* b) const {
    const auto key = [](const Node* node) {
      return std::tuple<bool, std::string_view, std::string_view, std::string_view>(
          node->settings().paused(), node->parent_id(), node->group_id(), node->id());
    };
    return key(a) < key(b);
  }
};
using OwnedNodes = absl::btree_set<const Node*, InOrderOfAdoption>;

// The nodes that are not pruned, by each of their labels.
class LabelIndex {
 public:
  using Labels = google::protobuf::Map<std::string, std::string>;

  void Index(const Node& node, int sign);
  // Calls `visit` for each node that has all the labels, of which there must be some, until it
  // returns false. It takes no more steps than the rarest label has nodes, for each label. Returns
  // how many it took.
  size_t Visit(const Labels& labels, absl::FunctionRef<bool(const Node&)> visit) const;

 private:
  absl::btree_set<std::pair<size_t, const Node*>> nodes_;  // By the hash of a key and its value.
};

bool HasLabels(const Node& node, const LabelIndex::Labels& labels);

}  // namespace coppice::tree
