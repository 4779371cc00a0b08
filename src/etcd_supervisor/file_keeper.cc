#include "etcd_supervisor/file_keeper.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "tree/periodic.h"

namespace coppice::tree {
namespace {

using TryLock = std::function<absl::StatusOr<FileDescriptor>()>;

// If the copy is disputed, this does what `coppice up` would on finding that member stopped.
absl::Status AuditCopy(std::span<LocalEtcd> members, const LocalEtcd& member,
                       const Credentials& tls, const TryLock& try_lock) {
  const absl::StatusOr<FileDescriptor> lock = try_lock();
  if (!lock.ok()) return absl::OkStatus();  // The audit stays due.
  ASSIGN_OR_RETURN(const Damage damage, member.AuditAmong(members, tls));
  if (damage.kind == Damage::Kind::kNone) return absl::OkStatus();
  spdlog::error("{}", member.Describe(damage));
  if (!damage.can_rejoin) return absl::OkStatus();
  member.daemon().Kill();
  return LocalEtcd::StartAll(members, Daemon::Lifetime::kIndependent, {},
                             [](std::string_view words) { spdlog::warn("{}", words); });
}

std::jthread AuditCopies(std::span<LocalEtcd> members, const TryLock& try_lock,
                         std::atomic<bool>& is_auditing) {
  const absl::StatusOr<Credentials> tls = members[0].credentials();
  if (!tls.ok()) {
    spdlog::error("No database can be audited: {}", std::string(tls.status().message()));
    return {};
  }
  std::vector<CopyWatch> watches;
  for (const LocalEtcd& member : members) watches.push_back(member.WatchForCopies(*tls));
  return Periodically(std::chrono::milliseconds(200), [=, &is_auditing, tls = *tls]() mutable {
    for (size_t i = 0; i < members.size(); ++i) {
      const std::optional<pid_t> etcd = members[i].daemon().pid();
      if (!etcd || !watches[i].IsAuditDue(*etcd)) continue;
      is_auditing = true;
      const absl::Status status = AuditCopy(members, members[i], tls, try_lock);
      is_auditing = false;
      if (!status.ok()) spdlog::error("{}", std::string(status.message()));
    }
  });
}

}  // namespace

void KeepEtcdFiles(std::span<const LocalEtcd> members, const std::function<bool()>& exists,
                   const std::function<absl::StatusOr<FileDescriptor>()>& try_lock) {
  constexpr std::chrono::milliseconds kLookEvery{100};
  DeletionWatch deletions;
  std::vector<EtcdFiles> held;
  for (const LocalEtcd& member : members) held.push_back(member.files());
  std::vector<LocalEtcd> restarted(members.begin(), members.end());  // By the other thread alone.
  std::atomic<bool> is_auditing = false;  // That may stop every member for a moment.
  const std::jthread audits = AuditCopies(restarted, try_lock, is_auditing);
  for (absl::Status last;; std::this_thread::sleep_for(kLookEvery)) {
    bool is_needed = is_auditing;
    for (size_t i = 0; i < members.size(); ++i) {
      held[i].Hold(&deletions);
      const bool are_orphaned = held[i].AreOrphaned();
      if (are_orphaned && !exists()) continue;
      is_needed |= held[i].HoldsAny() || members[i].daemon().pid().has_value();
      if (!are_orphaned) continue;
      const absl::StatusOr<FileDescriptor> lock = try_lock();
      if (!lock.ok()) continue;
      const absl::Status status = members[i].RescueFiles(held[i]);
      if (status.ok()) {
        spdlog::warn("{} was deleted, and has been put back. Run `coppice up`.",
                     members[i].dir().string());
      } else if (status.code() != last.code()) {
        spdlog::error("{}", std::string(status.message()));
      }
      last = status;
    }
    if (!is_needed) return;
  }
}

}  // namespace coppice::tree
