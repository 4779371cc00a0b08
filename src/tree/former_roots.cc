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

bool AwaitsMembers(const Tree& tree) {
  return !tree.former_roots().empty() || tree.attendance().has_value();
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
  for (const auto& [key, root] : tree.former_roots()) {
    if (writes.operations() >= kMaxOperations) break;
    const auto [id, numbers] = keys::Parse(keys::kFormerRoots, key);
    const int64_t named_at = static_cast<int64_t>(numbers[0]);
    const int64_t retired_at = tree.RevisionOf(key);
    const bool was_missed = is_unchanged && named_at > still_since && retired_at <= attendance.goal;
    if (tree.Find(id) == nullptr || retired_at <= attendance.least_revision || was_missed) {
      writes.deletes.push_back({key});
    }
  }
  return writes;
}

}  // namespace coppice::tree
