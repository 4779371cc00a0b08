#include "tree/checksum_upgrade.h"

#include <algorithm>

#include "base/units.h"
#include "tree/checksum.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

// With a comparison for each, they fit in one transaction.
constexpr int64_t kRecordsInAStep = 60;
constexpr size_t kBytesInAStep = 256_KiB;

// Every record that can have a checksum is in this range, and the ballast is not.
constexpr std::string_view kFirstKey = keys::kHorizons;

// As they are stored, with their checksums. No limit and the latest revision unless told.
absl::StatusOr<Etcd::Page> ReadStored(Etcd& etcd, const KeyRange& range, int64_t limit = 0,
                                      int64_t revision = 0) {
  etcdserverpb::TxnRequest request;
  etcdserverpb::RangeRequest& read = *request.add_success()->mutable_range();
  read.set_key(range.begin);
  read.set_range_end(range.end);
  read.set_limit(limit);
  read.set_revision(revision);
  ASSIGN_OR_RETURN(const auto reply, etcd.Transact(request));
  const etcdserverpb::RangeResponse& found = reply.responses(0).range();
  return Etcd::Page{{reply.header().revision(), {found.kvs().begin(), found.kvs().end()}},
                    found.more()};
}

bool IsBare(const KeyValue& record) { return LacksChecksum(record.key(), record.value()); }

}  // namespace

ChecksumUpgrade::ChecksumUpgrade(const std::vector<std::string>& addresses,
                                 const Credentials& credentials) {
  for (const std::string& address : addresses) {
    members_.push_back(std::make_unique<Etcd>(std::vector{address}, credentials));
  }
}

absl::Status ChecksumUpgrade::AskIfNeeded(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Page hosts, ReadStored(etcd, KeyRange::Under(keys::kHosts)));
  if (std::ranges::none_of(hosts.records, IsBare)) return absl::OkStatus();
  const Writes writes{.puts = {{keys::kChecksumCursor, ""}, {keys::kChanged, ""}}};
  return etcd.Transact(writes.ToRequest()).status();
}

absl::StatusOr<bool> ChecksumUpgrade::Step() {
  Etcd& etcd = *members_[0];
  ASSIGN_OR_RETURN(const Etcd::Snapshot cursor, etcd.Read(KeyRange{keys::kChecksumCursor}));
  if (cursor.records.empty()) return false;
  Writes writes{.expected = {{keys::kChecksumCursor, cursor.records[0].mod_revision()}},
                .puts = {{keys::kChanged, ""}}};

  const KeyRange rest{std::max(cursor.records[0].value(), std::string(kFirstKey)),
                      keys::EndOf(keys::kMirrored)};
  ASSIGN_OR_RETURN(const Etcd::Page page, ReadStored(etcd, rest, kRecordsInAStep, cursor.revision));
  for (size_t i = 1; i < members_.size(); ++i) {
    ASSIGN_OR_RETURN(const Etcd::Page other,
                     ReadStored(*members_[i], rest, kRecordsInAStep, cursor.revision));
    if (!std::ranges::equal(page.records, other.records, AreAlike)) {
      return absl::UnavailableError("The members of etcd disagree.");
    }
  }

  for (const KeyValue& record : page.records) {
    // To write a host's record again would depose it.
    if (IsBare(record) && !record.key().starts_with(keys::kHosts)) {
      if (writes.expected.size() > 1 && writes.bytes() + record.value().size() > kBytesInAStep)
        break;
      writes.expected[record.key()] = record.mod_revision();
      writes.puts[record.key()] = record.value();
    }
    writes.puts[keys::kChecksumCursor] = record.key() + '\0';
  }
  if (page.records.empty()) writes.deletes.push_back({keys::kChecksumCursor});
  RETURN_IF_ERROR(etcd.Transact(writes.ToRequest()).status());
  return true;
}

}  // namespace coppice::tree
