#include "etcd_supervisor/snapshot_watch.h"

#include <sys/stat.h>

#include "tree/etcd_quota.h"

namespace coppice::tree {

Damage SnapshotWatch::Look(pid_t etcd, const std::function<bool()>& stop) {
  struct stat file {};
  if (others_.empty() || stat(database_.c_str(), &file) != 0) return {};
  if (etcd != last_.etcd || file.st_ino != last_.inode) {
    const absl::StatusOr<int> snapshots = CountSnapshotsReceived(address_, tls_);
    if (!snapshots.ok()) return {};
    // What a process was sent before it served has been audited, by the path that started it.
    if (etcd != last_.etcd) to_compare_.clear();
    if (etcd == last_.etcd && *snapshots != last_.snapshots) to_compare_ = others_;
    last_ = {etcd, file.st_ino, *snapshots};
  }
  Damage dispute;
  std::erase_if(to_compare_, [&](const std::string& other) {
    const absl::StatusOr<Damage> damage = AuditMember(address_, {&other, 1}, {}, tls_, stop);
    const bool differs =
        damage.ok() && (damage->is_proved() || damage->kind == Damage::Kind::kDisputed);
    if (differs) dispute = {Damage::Kind::kDisputed, damage->key};
    return damage.ok() && !differs;
  });
  return dispute;
}

}  // namespace coppice::tree
