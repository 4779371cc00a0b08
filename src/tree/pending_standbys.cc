#include "tree/pending_standbys.h"

#include "tree/keys.h"

namespace coppice::tree {

absl::Status PublishPendingStandbys(Etcd& etcd) {
  constexpr size_t kMaxPerTransaction = 60;  // etcd limits the comparisons.
  ASSIGN_OR_RETURN(const auto pending, etcd.Read(KeyRange::Under(keys::kPendingStandbys)));
  for (std::span rest(pending.records); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kMaxPerTransaction));
    rest = rest.subspan(batch.size());
    Writes writes;
    writes.puts[keys::kChanged];
    for (const KeyValue& record : batch) {
      const ClusterId id = keys::Parse(keys::kPendingStandbys, record.key()).id;
      writes.expected[record.key()] = record.mod_revision();
      writes.deletes.push_back({record.key()});
      writes.puts[keys::Of(keys::kStandbys, id)] = record.value();
    }
    // If a comparison fails, the next call reads them again.
    RETURN_IF_ERROR(etcd.Transact(writes.ToRequest()).status());
  }
  return absl::OkStatus();
}

}  // namespace coppice::tree
