#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tree/tree.h"

namespace coppice {

// Says who would take over each of one host's clusters. A lost host's clusters are back when the
// last has been replayed, so no heir gets more than it can replay at once, unless all must. Within
// that, siblings stay together, since a host that has one has the cut that they all started from.
// A child of another fork of the same parent does not count, because it started from another cut.
//
// It refers to the tree, so it must not outlast the read.
class FailoverTargets {
 public:
  // A host that is `shunned` inherits nothing, and one that is `busy` is a last choice.
  FailoverTargets(const tree::Tree& tree, const std::string& owner,
                  const std::set<std::string>& shunned = {},
                  const std::set<std::string>& busy = {});

  // The host that is `replaying` it already, or else that of its standby, if they can inherit. Ask
  // once for each cluster, since it keeps count.
  std::optional<std::string> Choose(const tree::Node& node, const std::string& replaying = "");
  // Its standby, if an heir has that and it is later than any checkpoint.
  const tree::Standby* StandbyOf(const tree::Node& node) const;

 private:
  using Origin = std::pair<tree::ClusterId, tree::PositionKey>;  // A parent, and a cut of it.
  struct Heir {
    bool busy = false;
    bool shares_rack = false;  // With the owner, so a standby there may be lost with it.
    size_t clusters = 0;
    std::set<Origin> origins;  // Of the clusters that it has been given.
  };

  bool CanInherit(const std::string& host, const tree::Node& node) const;
  static Origin OriginOf(const tree::Node& node);
  static void Give(const tree::Node& node, Heir& heir);

  const tree::Tree& tree_;
  std::map<std::string, Heir> heirs_;
  size_t even_share_ = 0;
};

}  // namespace coppice
