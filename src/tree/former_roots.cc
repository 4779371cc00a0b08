#include "tree/former_roots.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <sstream>

#include "tree/keys.h"

namespace coppice::tree {
namespace {

// A member that is behind has been at `position` since a revision. Zero stands for the revision of
// the record that says so.
struct Standstill {
  int64_t since = 0;
  std::string position;
  bool operator==(const Standstill&) const = default;
};
using Standstills = std::map<uint64_t, Standstill>;  // By member.

// It stands for those whose ids are not known.
constexpr uint64_t kUnheardMembers = 0;

Standstills ReadStandstills(const Tree& tree) {
  Standstills all;
  std::istringstream text(tree.attendance().value_or(""));
  Standstill one;
  for (uint64_t member = 0;
       text >> member >> one.since && std::getline(text.ignore(), one.position);) {
    if (one.since == 0) one.since = tree.RevisionOf(keys::kAttendance);
    all[member] = one;
  }
  return all;
}

std::string ToText(const Standstills& all) {
  std::string text;
  for (const auto& [member, one] : all)
    text += fmt::format("{} {} {}\n", member, one.since, one.position);
  return text;
}

// Each member has its own, or one that is down would seem to move whenever another is late.
Standstills UpdateStandstills(const Standstills& before, const Attendance& attendance) {
  Standstills after;
  const auto note = [&](uint64_t member, const std::string& position) {
    const auto known = before.find(member);
    const bool is_still =
        known != before.end() && (position.empty() || position == known->second.position);
    after[member] = is_still ? known->second : Standstill{.position = position};
  };
  for (const auto& [member, position] : attendance.behind) note(member, position);
  if (attendance.unheard == 0) return after;
  for (const auto& [member, one] : before) {
    if (member != kUnheardMembers && !attendance.current.contains(member))
      after.emplace(member, one);
  }
  if (after.size() < attendance.behind.size() + attendance.unheard) {
    note(kUnheardMembers, "not " + absl::StrJoin(attendance.current, ", "));
  }
  return after;
}

}  // namespace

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
  const int64_t recorded_at = tree.RevisionOf(keys::kAttendance);
  if (recorded_at > attendance.goal) return {};  // That is later news.
  Writes writes{.expected = {{keys::kAttendance, recorded_at}}};
  const Standstills before = ReadStandstills(tree);
  const Standstills after = UpdateStandstills(before, attendance);
  if (attendance.least_revision >= attendance.goal) {
    if (recorded_at != 0) writes.deletes.push_back({keys::kAttendance});
  } else if (after != before) {
    writes.puts[keys::kAttendance] = ToText(after);
  }
  int64_t still_since = after.empty() ? INT64_MAX : 0;
  for (const auto& [member, one] : after) {
    still_since = std::max(still_since, one.since != 0 ? one.since : INT64_MAX);
  }
  const auto is_named_by_none = [&](std::string_view prefix, const std::string& key) {
    const int64_t named_at = static_cast<int64_t>(keys::Parse(prefix, key).numbers[0]);
    const int64_t retired_at = tree.RevisionOf(key);
    const bool was_missed = named_at > still_since && retired_at <= attendance.goal;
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
