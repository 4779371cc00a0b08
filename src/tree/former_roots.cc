#include "tree/former_roots.h"

#include <absl/strings/escaping.h>

#include "tree/keys.h"

namespace coppice::tree {

// The key holds the revision since which the journal named the root.
void RetireRoots(const Tree& tree, const ClusterId& id, const std::string& key,
                 const std::vector<std::string>& roots, Writes& writes) {
  const std::string prefix = keys::Numbered(keys::kFormerRoots, id, tree.RevisionOf(key));
  for (const std::string& root : roots) {
    writes.puts[prefix + "/" + absl::BytesToHexString(root)] = root;
  }
}

// The key holds the revision of its birth, and its life.
void RetireCluster(const Tree& tree, const Node& node, Writes& writes) {
  if (!tree.NamesStoreRoots(node.id())) return;
  const std::string prefix =
      keys::Numbered(keys::kFormerClusters, node.id(), tree.BirthRevisionOf(node));
  writes.puts[fmt::format("{}/{:016x}", prefix, node.life())];
}

std::set<Life> ListFormerClusters(const Tree& tree) {
  std::set<Life> lives;
  for (const std::string& key : tree.former_clusters()) {
    const auto [id, numbers] = keys::Parse(keys::kFormerClusters, key);
    lives.insert({id, numbers[1]});
  }
  return lives;
}

bool AwaitsMembers(const Tree& tree) {
  return !tree.former_roots().empty() || !tree.former_clusters().empty() ||
         tree.attendance().has_value();
}

Writes PlanRelease(const Tree& tree, const Attendance& attendance) {
  constexpr size_t kMaxOperations = 500;
  const int64_t still_since = tree.RevisionOf(keys::kAttendance);
  if (still_since > attendance.goal) return {};  // That is later news.
  Writes writes{.expected = {{keys::kAttendance, still_since}}};
  const bool is_unchanged = tree.attendance() == attendance.positions;
  if (attendance.least_revision >= attendance.goal) {
    if (still_since != 0) writes.deletes.push_back({keys::kAttendance});
  } else if (!is_unchanged) {
    writes.puts[keys::kAttendance] = attendance.positions;
  }
  const auto is_named_by_none = [&](std::string_view prefix, const std::string& key) {
    const int64_t named_at = static_cast<int64_t>(keys::Parse(prefix, key).numbers[0]);
    const int64_t retired_at = tree.RevisionOf(key);
    const bool was_missed = is_unchanged && named_at > still_since && retired_at <= attendance.goal;
    return retired_at <= attendance.least_revision || was_missed;
  };
  for (const auto& [key, root] : tree.former_roots()) {
    if (writes.operations() >= kMaxOperations) break;
    if (tree.Find(keys::Parse(keys::kFormerRoots, key).id) == nullptr ||
        is_named_by_none(keys::kFormerRoots, key)) {
      writes.deletes.push_back({key});
    }
  }
  for (const std::string& key : tree.former_clusters()) {
    if (writes.operations() >= kMaxOperations) break;
    if (is_named_by_none(keys::kFormerClusters, key)) writes.deletes.push_back({key});
  }
  return writes;
}

}  // namespace coppice::tree
