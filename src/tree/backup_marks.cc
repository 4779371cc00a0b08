#include "tree/backup_marks.h"

#include <algorithm>
#include <set>

#include "tree/journal.h"
#include "tree/keys.h"

namespace coppice::tree {

absl::StatusOr<BackupMarks> ReadBackupMarks(Etcd& etcd) {
  ASSIGN_OR_RETURN(const auto snapshot, etcd.Read(KeyRange::Under(keys::kBackupMarks)));
  BackupMarks marks;
  for (const KeyValue& record : snapshot.records) {
    marks[record.key().substr(keys::kBackupMarks.size())] = record.mod_revision();
  }
  return marks;
}

void PlanBackupMarks(const BackupMarks& present, std::span<const std::string> names,
                     Writes& writes) {
  constexpr size_t kMostMarks = 4096;
  for (const std::string& name : names) writes.puts[keys::Of(keys::kBackupMarks, name)];
  if (std::ranges::count(names, kRestoreBegunMark) > 0)
    writes.puts[keys::kRestore] = NewClusterId();
  std::set<std::pair<int64_t, std::string>> others;
  for (const auto& [name, revision] : present) {
    std::string key = keys::Of(keys::kBackupMarks, name);
    if (!writes.puts.contains(key)) others.emplace(revision, std::move(key));
  }
  while (!others.empty() && others.size() + names.size() > kMostMarks) {
    writes.deletes.push_back({others.extract(others.begin()).value().second});
  }
}

}  // namespace coppice::tree
