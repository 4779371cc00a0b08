#pragma once

// A copy of a database shares its damage, so it is no second witness for it.
//
// Say that a bit flips in the database of the leader A, while B is paused. etcd then sends B that
// file, and A and B would outvote C. But each database names its origin (server/origin.go), and B's
// says A, however often B restarts. So:
//
//   - C's audit counts A and B as one witness, and finds a dispute, not a majority.
//   - B is compared with C. If they agree, B becomes its own origin. If not, B gives up its copy.
//   - If C restarts before that, it has no witness to ask before it copies A. So it compares A with
//     the database that it is about to give up, and keeps that if they differ.

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "etcd_supervisor/etcd_audit.h"
#include "etcd_supervisor/etcd_database.h"

namespace coppice::tree {

// The members that can tell whether a database is sound.
struct Witnesses {
  std::vector<std::string> addresses;  // Those that answer, and whose databases have other origins.
  bool has_heard_all = true;
};
Witnesses FindWitnesses(uint64_t origin, std::span<const std::string> members,
                        const Credentials& tls);

// Whether an audit, with its own log at hand, has shown the member at this address to be wrong.
using IsDamaged = std::function<bool(const std::string&)>;

// AuditMember, for a member whose database may be a copy. One that a witness bears out becomes its
// own origin, and so does one of which every member has a copy. One that a witness contradicts,
// unless that witness is shown to be damaged, is kDisputedCopy, and can rejoin if the others have a
// quorum without it.
absl::StatusOr<Damage> AuditPossibleCopy(const std::string& address,
                                         std::span<const std::string> others,
                                         const std::filesystem::path& data, const Credentials& tls,
                                         const std::function<bool()>& stop,
                                         const IsDamaged& is_damaged);

// kDisputed if a running member's records cannot have come from those of `earlier`, which must be
// of the same history. Once that member has compacted the revision of `earlier`, a record that has
// vanished from it passes for one that was deleted.
absl::StatusOr<Damage> CompareWithEarlier(const std::string& address, const EtcdDatabase& earlier,
                                          const Credentials& tls,
                                          const std::function<bool()>& stop);

// Notices that a running member has a copy, and that it can now be audited.
class CopyWatch {
 public:
  CopyWatch(std::string address, std::vector<std::string> others, const std::filesystem::path& data,
            Credentials tls)
      : address_(std::move(address)),
        others_(std::move(others)),
        database_(data / "snap/db"),
        tls_(std::move(tls)) {}

  // Call it several times a second while the process `etcd` runs. Most calls cost one `stat`.
  bool IsAuditDue(pid_t etcd);

 private:
  struct Sighting {
    bool operator==(const Sighting&) const = default;
    pid_t etcd = 0;
    ino_t inode = 0;
    int64_t born_ns = 0;  // A file system soon uses an inode again.
  };

  std::string address_;
  std::vector<std::string> others_;
  std::filesystem::path database_;
  Credentials tls_;
  Sighting last_;
  int doublings_ = 0;
  std::chrono::steady_clock::time_point ask_at_;
};

}  // namespace coppice::tree
