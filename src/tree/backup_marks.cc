#include "tree/backup_marks.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "tree/journal.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

constexpr size_t kMostRestores = 64;

std::vector<std::string> RestoresIn(const Tree& tree) {
  return absl::StrSplit(tree.restores(), ' ', absl::SkipEmpty());
}

}  // namespace

absl::StatusOr<BackupMarks> ReadBackupMarks(Etcd& etcd) {
  ASSIGN_OR_RETURN(const auto snapshot, etcd.Read(KeyRange::Under(keys::kBackupMarks)));
  BackupMarks marks;
  for (const KeyValue& record : snapshot.records) {
    marks[record.key().substr(keys::kBackupMarks.size())] = record.mod_revision();
  }
  return marks;
}

void PlanBackupMarks(const Tree& tree, const BackupMarks& present,
                     std::span<const std::string> names, Writes& writes) {
  constexpr size_t kMostMarks = 4096;
  for (const std::string& name : names) writes.puts[keys::Of(keys::kBackupMarks, name)];
  if (std::ranges::count(names, kRestoreBegunMark) > 0) {
    std::vector<std::string> restores = RestoresIn(tree);
    if (restores.size() >= kMostRestores) restores.erase(restores.begin());
    restores.push_back(fmt::format("{}:{}", tree.RevisionOf(keys::kChanged), NewClusterId()));
    writes.puts[keys::kRestores] = fmt::format("{}", fmt::join(restores, " "));
  }
  std::set<std::pair<int64_t, std::string>> others;
  for (const auto& [name, revision] : present) {
    std::string key = keys::Of(keys::kBackupMarks, name);
    if (!writes.puts.contains(key)) others.emplace(revision, std::move(key));
  }
  while (!others.empty() && others.size() + names.size() > kMostMarks) {
    writes.deletes.push_back({others.extract(others.begin()).value().second});
  }
}

std::string LatestRestore(const Tree& tree) {
  return tree.restores().substr(tree.restores().rfind(' ') + 1);
}

bool MayFollowRestore(const Tree& tree, uint64_t life, const std::string& name) {
  if (name == LatestRestore(tree)) return false;
  const std::vector<std::string> restores = RestoresIn(tree);
  const auto known = std::ranges::find(restores, name);
  return known == restores.end() || life > std::strtoull(std::next(known)->c_str(), nullptr, 10);
}

}  // namespace coppice::tree
