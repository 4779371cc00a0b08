#include "tree/authors.h"

#include <algorithm>
#include <optional>

#include "tree/keys.h"
#include "tree/receipts.h"

namespace coppice::tree {
namespace {

using Process = HostProcesses::Process;

// The revision of the last write that had been signed when the process at `index` ended, or by now.
int64_t LastSignedBy(const Authors::OfHost& host, int index) {
  const auto& list = host.listed().processes();
  return index + 1 < list.size() ? list[index + 1].found_revision() : host.signed_revision();
}

// The last revision that the process may have written at in that history. Nothing if it was not
// there.
std::optional<int64_t> FindLastWrite(const Authors::OfHost& host, const Process& process) {
  const auto& list = host.listed().processes();
  const auto found = std::ranges::find(list, process.token(), &Process::token);
  if (found == list.end()) {
    const bool has_dropped_off =
        list.size() == Receipts::kProcessesListed && process.epoch() < list[0].epoch();
    return has_dropped_off ? std::optional(list[0].found_revision()) : std::nullopt;
  }
  const int index = static_cast<int>(found - list.begin());
  const bool may_write_more = index + 1 == list.size() && !host.is_deposed();
  return may_write_more ? INT64_MAX : LastSignedBy(host, index);
}

}  // namespace

absl::StatusOr<Authors> ReadAuthors(Etcd& etcd) {
  const KeyRange ranges[] = {KeyRange::Under(keys::kProcesses), KeyRange::Under(keys::kSignatures),
                             KeyRange::Under(keys::kHosts)};
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, etcd.Read(ranges));
  Authors authors;
  for (const KeyValue& record : now.records) {
    const std::string& key = record.key();
    const auto host_after = [&](std::string_view prefix) {
      return &(*authors.mutable_hosts())[key.substr(prefix.size())];
    };
    bool is_whole = true;
    if (key.starts_with(keys::kProcesses)) {
      is_whole = host_after(keys::kProcesses)->mutable_listed()->ParseFromString(record.value());
    } else if (key.starts_with(keys::kSignatures)) {
      host_after(keys::kSignatures)->set_signed_revision(record.mod_revision());
    } else {
      Host host;
      is_whole = host.ParseFromString(record.value());
      host_after(keys::kHosts)->set_epoch(host.epoch());
    }
    if (!is_whole) return absl::DataLossError(key + " is damaged");
  }
  for (auto& [name, host] : *authors.mutable_hosts()) {
    const auto& list = host.listed().processes();
    host.set_is_deposed(list.empty() || list.rbegin()->epoch() != host.epoch());
  }
  return authors;
}

absl::StatusOr<std::map<std::string, int64_t>> ReadSignedRevisions(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Snapshot now, etcd.Read(KeyRange::Under(keys::kSignatures)));
  std::map<std::string, int64_t> revisions;
  for (const KeyValue& record : now.records) {
    revisions[record.key().substr(keys::kSignatures.size())] = record.mod_revision();
  }
  return revisions;
}

bool AreCurrent(const Authors& authors, const Tree& tree) {
  return std::ranges::all_of(tree.hosts(), [&](const auto& entry) {
    const auto& [name, record] = entry;
    const auto host = authors.hosts().find(name);
    if (host == authors.hosts().end() || host->second.epoch() < record.epoch()) return false;
    // A process that has just registered is not listed yet, and so looks deposed.
    return !host->second.is_deposed() || !tree.IsAlive(name);
  });
}

int64_t LastSharedRevision(const Authors& present, const Authors& noted) {
  int64_t last_shared_write = 0;
  int64_t first_foreign_start = INT64_MAX;
  for (const auto& [name, host] : present.hosts()) {
    const auto& list = host.listed().processes();
    // Releases that listed no process wrote before all that do.
    if (list.size() < Receipts::kProcessesListed) {
      last_shared_write = std::max(last_shared_write, LastSignedBy(host, -1));
    }
    const auto in_notes = noted.hosts().find(name);
    for (int i = 0; i < list.size(); ++i) {
      const std::optional<int64_t> last_write =
          in_notes == noted.hosts().end() ? std::nullopt : FindLastWrite(in_notes->second, list[i]);
      if (last_write) {
        last_shared_write =
            std::max(last_shared_write, std::min(*last_write, LastSignedBy(host, i)));
      } else if (list[i].started_revision() != 0) {
        first_foreign_start = std::min(first_foreign_start, list[i].started_revision());
      }
    }
  }
  // A process that never noticed that etcd went back writes in both histories.
  return std::min(last_shared_write, first_foreign_start);
}

int64_t LastSharedRevision(const Authors& present, const JournalNotes& notes) {
  Authors noted;
  if (!noted.ParseFromString(notes.authors())) return 0;
  if (notes.signed_revisions().empty()) return LastSharedRevision(present, noted);
  for (auto& [name, host] : *noted.mutable_hosts()) {
    const auto last = notes.signed_revisions().find(name);
    if (last != notes.signed_revisions().end()) host.set_signed_revision(last->second);
    host.set_is_deposed(true);  // The notes end here.
  }
  return LastSharedRevision(present, noted);
}

}  // namespace coppice::tree
