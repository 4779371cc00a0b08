#include "tree/history_hold.h"

#include <cstdlib>

#include "tree/etcd_call.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

constexpr std::chrono::seconds kRenewHoldEvery{5};
// A part of the read may begin just before a renewal is due.
constexpr std::chrono::seconds kHoldLasts = 2 * kRenewHoldEvery + kEtcdReadTimeout;

}  // namespace

void HistoryHold::Keep(int64_t revision) {
  if (revision == 0 || std::chrono::steady_clock::now() < due_) return;
  due_ = std::chrono::steady_clock::now() + kRenewHoldEvery;
  const absl::StatusOr<int64_t> lease = etcd_.GrantLease(kHoldLasts);
  if (!lease.ok()) return;
  etcdserverpb::TxnRequest request;
  etcdserverpb::PutRequest& put = *request.add_success()->mutable_put();
  put.set_key(fmt::format("{}{:016x}", keys::kHeldRevisions, revision));
  put.set_lease(*lease);
  etcd_.Transact(request).IgnoreError();
}

absl::StatusOr<std::optional<int64_t>> FindHeldRevision(Etcd& etcd) {
  KeyRange earliest = KeyRange::Under(keys::kHeldRevisions);
  earliest.limit = 1;
  ASSIGN_OR_RETURN(const Etcd::Snapshot held, etcd.Read(earliest));
  if (held.records.empty()) return std::nullopt;
  return std::strtoll(held.records[0].key().c_str() + keys::kHeldRevisions.size(), nullptr, 16);
}

}  // namespace coppice::tree
