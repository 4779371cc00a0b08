#pragma once

// Where each record lives in etcd. Numbers in keys are fixed-width hex, so they sort in order.

#include <fmt/format.h>

#include <charconv>
#include <string>
#include <string_view>

#include "tree/tree.h"

namespace coppice::tree::keys {

// Every host mirrors these in memory.
inline constexpr std::string_view kMirrored = "coppice/tree/";
inline constexpr std::string_view kNodes = "coppice/tree/node/";
inline constexpr std::string_view kCheckpoints = "coppice/tree/checkpoint/";
inline constexpr std::string_view kStandbys = "coppice/tree/standby/";
inline constexpr std::string_view kBlobs = "coppice/tree/blob/";
// Stored journals may have records under these. Nothing reads them, and the collector deletes them.
inline constexpr std::string_view kObsolete[] = {"coppice/tree/former-", "coppice/tree/attendance"};
inline constexpr std::string_view kRequests = "coppice/tree/request/";
inline constexpr std::string_view kEnvironments = "coppice/tree/environment/";
inline constexpr std::string_view kRecorded = "coppice/tree/recorded/";
inline constexpr std::string_view kUsers = "coppice/tree/user/";
inline constexpr std::string_view kHosts = "coppice/tree/host/";
inline constexpr std::string_view kAlive = "coppice/tree/alive/";
// On a host's lease, from when another host finds it silent until it deletes the key itself.
inline constexpr std::string_view kAccused = "coppice/tree/accused/";
inline constexpr std::string_view kDrained = "coppice/tree/drained/";
inline constexpr std::string_view kUndrained = "coppice/tree/undrained/";
// The values of such a key, before and after a count has found that the host's disk is not needed.
// Earlier releases leave it empty from the beginning of a drain.
inline constexpr char kDrainUnfinished[] = "unfinished";
inline constexpr char kDrainFinished[] = "finished";
// Empty. It is there from a host's SIGTERM until that host registers again or is removed.
inline constexpr std::string_view kLeaving = "coppice/tree/leaving/";
// One for each host. It is written with every change to a node that the host owns, and compared by
// every transaction of that host's, and by any other that changes such a node.
inline constexpr std::string_view kStamps = "coppice/tree/stamp/";
// One for each host that has ever asked for a turn (see turns.h).
inline constexpr std::string_view kTurns = "coppice/tree/turn/";
// Written with every change to the above, so that each one, even a no-op, reaches the mirror.
inline constexpr char kChanged[] = "coppice/tree/changed";
// Written and compared by the collector, and by whatever makes old history needed again.
inline constexpr char kGuard[] = "coppice/tree/guard";
// Written and compared whenever a host is drained, or that is undone.
inline constexpr char kDrains[] = "coppice/tree/drains";
// The host that last made a change that matters, and those that found this etcd old (see
// RollbackDetector).
inline constexpr char kSigner[] = "coppice/tree/signer";
inline constexpr std::string_view kRollbacks = "coppice/tree/rollback/";
// While records of an earlier build may lack checksums, the key to go on from (checksum_upgrade.h).
inline constexpr char kChecksumCursor[] = "coppice/tree/checksum-cursor";
// A ForgottenRequests. The collector writes it in the transaction that deletes those records.
inline constexpr char kForgotten[] = "coppice/tree/forgotten";
// The names of the latest restores (see backup_marks.h).
inline constexpr char kRestores[] = "coppice/tree/restores";
// The clock and then its slack, which earlier releases left out, in milliseconds (see Ticker).
inline constexpr char kClock[] = "coppice/tree/clock";
// The random name of the fleet's folder in its object store, once it has one.
inline constexpr char kObjectsName[] = "coppice/tree/objects-name";
// Written and compared with every change to a key under "coppice/cold/" or "coppice/archive/".
inline constexpr char kColdGuard[] = "coppice/tree/cold-guard";
inline constexpr char kFrozen[] = "coppice/tree/frozen";  // Written whenever a cluster goes cold.
// How many live clusters of each user are cold, in decimal.
inline constexpr std::string_view kColdCounts = "coppice/tree/cold-count/";
inline constexpr std::string_view kHoldings = "coppice/tree/holding/";

// No host mirrors cold clusters (see cold_store.h). The indexes' keys end in "/ID", and are empty.
inline constexpr std::string_view kColdClusters = "coppice/cold/cluster/";
inline constexpr std::string_view kColdByParent = "coppice/cold/parent/";
inline constexpr std::string_view kColdByLabel = "coppice/cold/label/";

// Nor what is in the object store (see archive_index.h). Each goes on with a hash in hex.
inline constexpr std::string_view kArchived = "coppice/archive/object/";
inline constexpr std::string_view kArchiveUses = "coppice/archive/use/";
inline constexpr std::string_view kArchiveReleased = "coppice/archive/released/";
inline constexpr std::string_view kArchiveDoomed = "coppice/archive/doomed/";

// Standbys that have yet to be moved under kStandbys (see pending_standbys.h).
inline constexpr std::string_view kPendingStandbys = "coppice/pending-standby/";

// The digest of the cut that a cluster was forked from, if another host than its own took it.
inline constexpr std::string_view kOrigins = "coppice/origin/";

// These change with every command, so no host mirrors them. Recovery, `history`, `diff` and forks
// of the past read them from etcd.
inline constexpr std::string_view kInputs = "coppice/input/";
inline constexpr std::string_view kHorizons = "coppice/horizon/";
inline constexpr std::string_view kFences = "coppice/fence/";
inline constexpr std::string_view kSignatures = "coppice/signature/";
inline constexpr std::string_view kProcesses = "coppice/processes/";  // See receipts.h.
// With one member of etcd, the last of its terms in which each host found all its writes there.
inline constexpr std::string_view kChecked = "coppice/checked/";
// Written with each of those: an index that etcd's log had reached before, in decimal.
inline constexpr char kCheckedIndex[] = "coppice/checked-index";
// The value of a fence once other hosts have adopted its host's clusters.
inline constexpr char kDeposed[] = "deposed";

// No part of the journal: the token of the fleet's FleetMark, and each member whose disk has it.
inline constexpr char kFleetToken[] = "coppice/fleet/token";
inline constexpr std::string_view kMarkedMembers = "coppice/fleet/marked/";

// With one member of etcd and no host yet, the one host that may register.
inline constexpr char kOnlyHost[] = "coppice/fleet/only-host";

// No part of the tree (see backup_marks.h).
inline constexpr std::string_view kBackupMarks = "coppice/backup-mark/";

// No part of the journal. Each ends in a revision that is not to be compacted (see history_hold.h).
inline constexpr std::string_view kHeldRevisions = "coppice/held-revision/";

// No part of the journal (see SpaceKeeper).
inline constexpr std::string_view kBallast = "coppice/ballast/";

inline std::string Of(std::string_view prefix, std::string_view name) {
  return fmt::format("{}{}", prefix, name);
}
inline std::string Numbered(std::string_view prefix, const ClusterId& id, uint64_t number) {
  return fmt::format("{}{}/{:016x}", prefix, id, number);
}
inline std::string Checkpoint(const ClusterId& id, PositionKey position) {
  return fmt::format("{}/{:016x}", Numbered(kCheckpoints, id, position.first), position.second);
}

// The first key after all that start with `prefix`.
inline std::string EndOf(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return end;
}

// The parts of a key: its cluster, and the numbers that follow.
struct Parsed {
  ClusterId id;
  uint64_t numbers[2] = {};
};
inline Parsed Parse(std::string_view prefix, std::string_view key) {
  key.remove_prefix(prefix.size());
  Parsed parsed{ClusterId(key.substr(0, key.find('/')))};
  const char* next = key.data() + parsed.id.size();
  for (uint64_t& number : parsed.numbers) {
    if (next != key.end()) next = std::from_chars(next + 1, key.end(), number, 16).ptr;
  }
  return parsed;
}

}  // namespace coppice::tree::keys
