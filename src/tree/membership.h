#pragma once

#include <chrono>
#include <span>
#include <string>

#include "tree/tree_view.h"

namespace coppice::tree {

struct Reassignment {
  ClusterId id;
  std::string heir;
};

// The part of the journal that says which hosts are in the fleet, and which owns each cluster.
class Membership : public virtual TreeView {
 public:
  // Marks a living host as silent. If it still runs and reaches etcd, it refutes that at once.
  // This and Expel return whether they took effect, which they do not while this host is accused.
  absl::StatusOr<bool> Accuse(const std::string& host);
  // Ends a host's lease, unless it has refuted the accusation that was made at `revision`.
  absl::StatusOr<bool> Expel(const std::string& host, int64_t revision);
  // Whether a host has shown life to etcd in the last `span`. Holding a lease does not tell: etcd
  // ends a dead host's some time after it has run out.
  absl::StatusOr<bool> HasRenewedWithin(const std::string& host, std::chrono::seconds span);
  // Deposes a host whose lease has lapsed, and gives its clusters to others. If they need several
  // transactions, those before a failure stand.
  // FailedPrecondition if the host is alive, or if someone else was first.
  absl::Status Adopt(const std::string& from_host, std::span<const Reassignment> reassignments);
  // Deposes the living hosts whose protocol (protocol.h) is earlier than this build's.
  absl::Status EvictOutdatedHosts();
  // Gives clusters to another host, after making their queued inputs durable. Stop them first.
  absl::Status HandOver(std::span<const ClusterId> ids, const std::string& to_host);
  absl::Status SetDrained(const std::string& host, bool drained, const Attempt& attempt = {});
  // Records that a drained host's disk is not needed. FailedPrecondition unless the drain is still
  // the one that Tree::RevisionOfDrain gave before the copies were counted.
  absl::Status FinishDrain(const std::string& host, int64_t drain_revision);
  // Records that this host is leaving (Tree::IsLeaving). It writes nothing the second time.
  absl::Status RecordLeaving();
  // Forgets a host that is drained and down and owns nothing. If it starts again, it is a new one.
  absl::Status RemoveHost(const std::string& name, const std::string& request_id = "",
                          uint64_t request_digest = 0, const Attempt& attempt = {});

 protected:
  Membership() = default;
  ~Membership() = default;
};

}  // namespace coppice::tree
