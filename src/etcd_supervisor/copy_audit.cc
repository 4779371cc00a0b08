#include "etcd_supervisor/copy_audit.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <future>

#include "tree/etcd.h"
#include "tree/etcd_quota.h"

namespace coppice::tree {
namespace {

using Clock = std::chrono::steady_clock;
using Kind = Damage::Kind;

constexpr std::chrono::seconds kBetweenQuestions{1};
constexpr std::chrono::seconds kBetweenAuditsOfACopy{5};  // It doubles while they settle nothing.
constexpr int kMostDoublings = 6;

bool HaveQuorumWithoutOne(std::span<const std::string> others, const Credentials& tls) {
  const auto serves = [&](const std::string& other) { return Etcd({other}, tls).HasQuorum(); };
  return 2 * std::ranges::count_if(others, serves) > std::ssize(others) + 1;
}

// `revision` is that of `earlier`, or zero for the latest.
absl::StatusOr<Damage> CompareAt(int64_t revision, Etcd& member, const EtcdDatabase& earlier,
                                 const std::function<bool()>& stop) {
  EtcdDatabase::Comparison comparison(earlier);
  for (KeyRange rest : ListAuditedRanges()) {
    for (bool has_more = true; has_more;) {
      if (stop()) return absl::CancelledError("The audit of etcd was stopped.");
      ASSIGN_OR_RETURN(const Etcd::Page page, member.ReadPage(rest, revision));
      for (const KeyValue& record : page.records) {
        if (!comparison.MayHaveLedTo(record)) return Damage{Kind::kDisputed, record.key()};
      }
      has_more = page.has_more;
      if (has_more) rest.begin = page.records.back().key() + '\0';
    }
  }
  if (revision == 0 || comparison.has_seen_all()) return Damage();
  return Damage{Kind::kDisputed, "that it lacks"};
}

}  // namespace

Witnesses FindWitnesses(uint64_t origin, std::span<const std::string> members,
                        const Credentials& tls) {
  // All at once, since each that is silent takes the whole deadline.
  std::vector<std::future<absl::StatusOr<DatabaseOrigin>>> answers;
  for (const std::string& member : members) {
    answers.push_back(
        std::async(std::launch::async, [&] { return ReadDatabaseOrigin(member, tls); }));
  }
  Witnesses witnesses;
  for (size_t i = 0; i < members.size(); ++i) {
    const absl::StatusOr<DatabaseOrigin> theirs = answers[i].get();
    witnesses.has_heard_all &= theirs.ok();
    if (theirs.ok() && theirs->origin != origin) {
      witnesses.addresses.push_back(members[i]);
    }
  }
  return witnesses;
}

absl::StatusOr<Damage> AuditPossibleCopy(const std::string& address,
                                         std::span<const std::string> others,
                                         const std::filesystem::path& data, const Credentials& tls,
                                         const std::function<bool()>& stop,
                                         const IsDamaged& is_damaged) {
  ASSIGN_OR_RETURN(const DatabaseOrigin own, ReadDatabaseOrigin(address, tls));
  if (!own.is_copy()) return AuditMember(address, others, data, tls, stop);

  const Witnesses witnesses = FindWitnesses(own.origin, others, tls);
  const bool has_witness = !witnesses.addresses.empty();
  ASSIGN_OR_RETURN(Damage damage, AuditMember(address, has_witness ? witnesses.addresses : others,
                                              data, tls, stop));
  if (damage.kind == Kind::kNone && (has_witness || witnesses.has_heard_all)) {
    RETURN_IF_ERROR(VouchForDatabase(address, own, tls));
  }
  if (damage.kind == Kind::kNone || !has_witness) return damage;
  // It stays, as a copy, so that the others can spare that witness while it rejoins.
  if (damage.kind == Kind::kDisputed && std::ranges::all_of(witnesses.addresses, is_damaged)) {
    return AuditMember(address, {}, {}, tls, stop);
  }
  // It loses nothing by giving up a copy, so it need not be shown to be the one at fault.
  if (damage.kind == Kind::kDisputed || damage.is_proved()) {
    return Damage{Kind::kDisputedCopy, damage.key, HaveQuorumWithoutOne(others, tls)};
  }
  return AuditMember(address, others, data, tls, stop);
}

absl::StatusOr<Damage> CompareWithEarlier(const std::string& address, const EtcdDatabase& earlier,
                                          const Credentials& tls,
                                          const std::function<bool()>& stop) {
  Etcd member({address}, tls);
  absl::StatusOr<Damage> exact = CompareAt(earlier.revision(), member, earlier, stop);
  return exact.ok() ? exact : CompareAt(0, member, earlier, stop);
}

bool CopyWatch::IsAuditDue(pid_t etcd) {
  struct statx file {};
  if (others_.empty() ||
      statx(AT_FDCWD, database_.c_str(), 0, STATX_INO | STATX_BTIME, &file) != 0) {
    return false;
  }
  // etcd answers nothing from when it puts a copy's file in place until it has opened that.
  const Sighting sighting{etcd, file.stx_ino, file.stx_btime.tv_nsec};
  if (std::exchange(last_, sighting) != sighting) {
    ask_at_ = {};
    doublings_ = 0;
  }
  if (Clock::now() < ask_at_) return false;
  const absl::StatusOr<DatabaseOrigin> own = ReadDatabaseOrigin(address_, tls_);
  ask_at_ = Clock::now() + kBetweenQuestions;
  if (own.ok() && !own->is_copy()) ask_at_ = Clock::time_point::max();
  if (!own.ok() || !own->is_copy()) return false;
  const Witnesses witnesses = FindWitnesses(own->origin, others_, tls_);
  if (witnesses.addresses.empty() && !witnesses.has_heard_all) return false;
  ask_at_ = Clock::now() + kBetweenAuditsOfACopy * (1 << doublings_);
  doublings_ = std::min(doublings_ + 1, kMostDoublings);
  return true;
}

}  // namespace coppice::tree
