#include "cli/tree_drawing.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "cli/output.h"

namespace coppice::cli {
namespace {

using Siblings = std::vector<const v1::Cluster*>;

constexpr size_t kShownAlike = 3;
// A lineage can be hundreds deep. Below this depth an only child is not indented any further.
constexpr int kMaxChainIndent = 8;

class Drawing {
 public:
  Drawing(const google::protobuf::RepeatedPtrField<v1::Cluster>& clusters, bool every_sibling)
      : every_sibling_(every_sibling) {
    std::set<std::string> ids;
    for (const v1::Cluster& cluster : clusters) ids.insert(cluster.id());
    for (const v1::Cluster& cluster : clusters) {
      children_[ids.contains(cluster.parent_id()) ? cluster.parent_id() : ""].push_back(&cluster);
    }
  }

  std::string Draw() {
    for (const v1::Cluster* root : children_[""]) Add(root, "", "", 0);
    return Align(rows_);
  }

 private:
  // `branch` leads to its own line, and `indent` goes before the lines below it.
  void Add(const v1::Cluster* cluster, std::string branch, const std::string& indent, int depth) {
    for (;; branch = indent + "↳ ") {
      cluster = AddLine(cluster, branch, depth == 0);
      const Siblings& children = children_[cluster->id()];
      if (children.size() != 1 || depth < kMaxChainIndent) break;
      cluster = children[0];
    }
    const Siblings& children = children_[cluster->id()];
    for (size_t first = 0, end = 0; first < children.size(); first = end) {
      for (end = first + 1; end < children.size() && Alike(*children[first], *children[end]);)
        ++end;
      const size_t shown = end - first > kShownAlike + 1 ? kShownAlike : end - first;
      for (size_t i = first; i < first + shown; ++i) {
        const bool last = i + 1 == children.size();
        Add(children[i], indent + (last ? "└─ " : "├─ "), indent + (last ? "   " : "│  "),
            depth + 1);
      }
      if (shown == end - first) continue;
      rows_.push_back({fmt::format("{}{} and {} more", indent, end == children.size() ? "└─" : "├─",
                                   end - first - shown)});
    }
  }

  // Returns the last cluster that the line stands for.
  const v1::Cluster* AddLine(const v1::Cluster* cluster, const std::string& branch, bool root) {
    std::vector<std::string>& row = rows_.emplace_back();
    row = {branch + cluster->id(), DescribeState(*cluster),
           cluster->pruned() ? "" : cluster->host(), root ? cluster->environment() : "",
           DescribeLabels(*cluster)};
    const uint64_t first_generation = cluster->generation();
    while (cluster->pruned()) {
      const Siblings& children = children_[cluster->id()];
      if (children.size() != 1 || !children[0]->pruned()) break;
      cluster = children[0];
    }
    // Some of them may have been spliced out, and are not listed.
    const uint64_t generations = cluster->generation() - first_generation + 1;
    if (generations > 1) row[1] = fmt::format("{} generations pruned", generations);
    return cluster;
  }

  bool Alike(const v1::Cluster& a, const v1::Cluster& b) {
    const auto looks = [](const v1::Cluster& c) {
      return std::tuple(c.group_id(), c.host(), c.paused(), c.quarantined().empty(),
                        c.is_protected(), DescribeLabels(c));
    };
    return !every_sibling_ && children_[a.id()].empty() && children_[b.id()].empty() &&
           looks(a) == looks(b);
  }

  const bool every_sibling_;
  std::map<std::string, Siblings> children_;
  Table rows_ = {{"CLUSTER", "STATE", "HOST", "ENVIRONMENT", "LABELS"}};
};

}  // namespace

std::string DrawTree(const google::protobuf::RepeatedPtrField<v1::Cluster>& clusters,
                     bool every_sibling) {
  return Drawing(clusters, every_sibling).Draw();
}

}  // namespace coppice::cli
