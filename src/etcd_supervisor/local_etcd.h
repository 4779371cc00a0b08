#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "etcd_supervisor/catch_up.h"
#include "etcd_supervisor/copy_audit.h"
#include "etcd_supervisor/election_state.h"
#include "etcd_supervisor/etcd_audit.h"
#include "etcd_supervisor/etcd_files.h"
#include "etcd_supervisor/etcd_progress.h"
#include "tls/credentials.h"
#include "tree/daemon.h"

namespace coppice::tree {

class Etcd;

// A member of the fleet's etcd that runs on this machine, behind mutual TLS.
//
// Raft assumes that a member never forgets what it has acknowledged, and nothing on a disk can show
// that the disk has not been rolled back. So a member that starts while the others have a quorum
// does not use its disk at all: it rejoins as a learner, and gets its vote once it has caught up.
// If they have none, it compares its log with theirs first (election_state.h). A log that may hold
// a write which the others lack is set aside in its folder, and never erased. Any other is kept
// until the database that replaces it has passed an audit.
class LocalEtcd {
 public:
  static constexpr uint64_t kDefaultQuotaBytes = 8_GiB;
  static constexpr uint64_t kMinQuotaBytes = 16_MiB;

  struct Options {
    std::string name;
    std::string address;               // As others call it. Its peers use the next port up.
    std::string listen;                // The same, with an IP address of this machine.
    std::vector<std::string> members;  // Every member's address, this one's included.
    std::filesystem::path dir;
    std::filesystem::path tls_dir;
    std::filesystem::path pid_file;
    std::filesystem::path log_file;
    uint64_t quota_bytes = kDefaultQuotaBytes;  // Beyond it, etcd refuses every put.
    // Without a quorum, it may do without hearing from one member, if there are five. That bears
    // one old or empty disk, as three members do. Five that must all be heard bear two.
    // Gain: after a power cut, four members serve again in about 20 s while the fifth's machine
    // stays dead (journal/four-of-five.md). Off because two old disks can then lose confirmed
    // writes (journal/bugs/l15-four-of-five-erase-the-last-copy.md). Turn it on only if an outage
    // costs more than those writes, and no member's disk is ever restored from a copy.
    bool resume_without_one = false;
  };
  explicit LocalEtcd(Options options);

  // Member `index` of those on loopback that a fleet's folder holds.
  static LocalEtcd InFolder(const std::filesystem::path& folder,
                            const std::vector<std::string>& members, size_t index,
                            uint64_t quota_bytes = kDefaultQuotaBytes);
  // The only member of a new etcd, on free ports, with new credentials if `folder` has none.
  static absl::StatusOr<LocalEtcd> Prepare(const std::filesystem::path& folder,
                                           uint64_t quota_bytes = kDefaultQuotaBytes);

  // Marks its empty folder as that of a new etcd's member. Any other empty folder has lost its
  // data.
  absl::Status Found() const;

  // What an operator may allow, for one start, if there is no quorum.
  struct Overrides {
    // An empty member votes, if the others are shown to have every write.
    // Gain: a quorum that lost a disk is back in 6.7 to 12.9 s, with every write, instead of never.
    // Off because an empty disk is promised to catch up before it votes. Turn it on when a waiting
    // member asks for it, and the lost disk cannot be put back (journal/one-disk-left.md).
    bool stand_in = false;
    // Likewise, though they may not have.
    // Gain: the fleet goes on after most members' disks are lost. How soon was not measured. Off
    // because the last confirmed writes may be gone. Turn it on when `stand_in` is refused, and
    // those disks are gone for good (journal/one-disk-left.md).
    bool accept_loss = false;
    // A member resumes with no roll call, and hosts do not wait for each other to check a lone one
    // (rollback_detector.h). That can lose writes too.
    // Gain: it ends a wait for a machine that will not come back. The time was not measured. Off
    // because nothing then detects an old disk. Turn it on only if you know that this disk was not
    // restored (journal/resuming-without-a-quorum.md,
    // journal/bugs/l18-an-old-disk-under-one-member.md).
    bool trust_disk = false;
  };

  // Starts those that are not running, in the safest way, and returns once they serve. They must be
  // all the members that there are. It waits for as long as any makes progress, and `say`s so.
  // An etcd of one member is given no more unless it passes `check_lone` and an audit. The error
  // then has the words kNoneAdded.
  static constexpr char kNoneAdded[] = "No member was added";
  using Say = std::function<void(std::string_view)>;
  using Check = std::function<absl::Status(Etcd&)>;
  static absl::Status StartAll(
      std::span<LocalEtcd> members, Daemon::Lifetime lifetime, Overrides overrides,
      const Say& say = [](std::string_view) {}, const Check& check_lone = {});
  absl::Status Start(Daemon::Lifetime lifetime) { return StartAll({this, 1}, lifetime, {}); }

  // Runs a member whose peers are on other machines, and starts it again whenever it stops, until
  // `stop` says so.
  absl::Status Supervise(Overrides overrides, const std::function<bool()>& stop);
  void Stop() const;
  absl::Status Rediscover() const;  // See Daemon.
  // If it runs on files that are no longer in its folder, puts those back and ends it. Whatever had
  // taken their place is set aside. After an error it is left paused, and must not be ended.
  // It also puts back the orphans that `held` has.
  absl::Status RescueFiles(EtcdFiles held) const;
  absl::Status RescueFiles() const { return RescueFiles(files()); }
  EtcdFiles files() const { return {daemon_, data()}; }

  // Audits its database. If that is damaged, it gives up the lead, and if it can rejoin, the result
  // says so, and the caller must stop it and have it do that.
  absl::StatusOr<Damage> Audit(const Credentials& tls, const std::function<bool()>& stop,
                               const IsDamaged& is_damaged) const;
  // The same for one of `members`, which are all on this machine.
  absl::StatusOr<Damage> AuditAmong(std::span<const LocalEtcd> members,
                                    const Credentials& tls) const;
  std::string Describe(const Damage& damage) const;
  CopyWatch WatchForCopies(const Credentials& tls) const;

  const Daemon& daemon() const { return daemon_; }
  const std::string& address() const { return options_.address; }
  const std::filesystem::path& dir() const { return options_.dir; }
  absl::StatusOr<Credentials> credentials() const;
  // The folders in dir() with logs that it gave up, and that may hold writes which etcd lacks.
  std::vector<std::string> ListSetAside() const;

 private:
  class Starter;
  class Supervisor;

  // Several elections' time. Members that have a quorum among them have a leader by then.
  static constexpr std::chrono::seconds kElectionTime{5};

  static uint64_t DrawTermOfNextEra(const ElectionState& own, std::span<const ElectionState> heard);
  bool has_founder_mark() const;
  bool is_founder() const;
  absl::StatusOr<uint64_t> ReadFoundingToken() const;
  absl::Status WriteFoundingToken(uint64_t token) const;
  absl::StatusOr<ElectionState> ReadElectionState() const;  // As much as its folder tells.
  // Nothing if it has lost its data, or has another member's, on which two would vote as one.
  // Nor if it is rejoining, and has copied less than it has retired.
  absl::StatusOr<std::optional<EtcdLog>> ReadLog() const;
  // In words for an operator, if its log is another member's. Otherwise empty.
  std::string DescribeStrayLog() const;
  absl::StatusOr<uint64_t> ReadReservedTerm() const;
  absl::Status ReserveTerm(uint64_t term) const;
  absl::Status RaiseTerm(uint64_t term) const;  // It must not be running.
  std::vector<std::string> Others() const;
  std::string peer_address() const;
  EtcdProgress WatchProgress(const Credentials& tls) const;

  // If the others can have no quorum without the vote that was lost with its disk, and an override
  // allows, gives it a blank log under its old identity, and updates `log`.
  absl::Status StandInIfNeeded(std::optional<EtcdLog>& log, const OtherMembers& others,
                               Overrides overrides) const;
  // The two steps by which a member that is about to resume gets all of the longest log. The first
  // leaves its data alone. If it needs a snapshot, the second gives up its own log for that.
  absl::Status FetchSnapshotIfNeeded(const ElectionState& own, const OtherMembers& others) const;
  absl::Status CatchUpWith(const ElectionState& own, const OtherMembers& others, Mutex& disk) const;
  std::filesystem::path data() const;  // etcd's own folder.
  // Starts it on what its disk holds.
  absl::Status Resume(Daemon::Lifetime lifetime);
  // What a member that rejoins needs to know of the others.
  struct Peers {
    std::function<OtherMembers()> call_roll;
    IsDamaged is_damaged;
    // Whether nobody is bringing the learner at this peer address up to date.
    std::function<bool(const std::string&)> is_abandoned;
    Damage::Kind found = Damage::Kind::kNone;  // In its database, by comparing it with theirs.
    std::function<bool()> stop = [] { return false; };
  };
  // Has the others forget it, gives up its log, and starts it as a learner. Aborted, with nothing
  // changed, if its database may be sounder than theirs, so that it must resume on that.
  absl::Status Rejoin(const Credentials& tls, Daemon::Lifetime lifetime, const Peers& peers);
  // An etcd with no log takes its id from the first peer that answers. One whose disk hangs tells
  // it its former id, and it is then turned away. If that happened at its last start, this gives
  // the cluster's id, for a blank log that has the right one.
  std::optional<uint64_t> FindClusterIfMisled(Etcd& others) const;
  // Returns every member's URL, once the others have a learner for it that has never run.
  absl::StatusOr<std::vector<std::string>> BecomeLearner(Etcd& others, const Peers& peers);
  absl::Status CheckRoomForLog() const;
  // Audits the database that it would be sent, which is the leader's.
  absl::Status AuditLeader(Etcd& others, const Credentials& tls, const Peers& peers) const;
  // Waits until it votes and serves, promoting it if it is a learner, unless `stop` says so first.
  absl::Status AwaitVote(const Credentials& tls, const std::function<bool()>& stop) const;
  // Takes the next steps to give every member's disk the fleet's mark. It must be running. True
  // once its own disk says that they all have it.
  absl::StatusOr<bool> MarkDisk(Etcd& etcd) const;
  // Gives a folder whose mark is missing or damaged that of its database, if that has one.
  absl::Status MendFleetMark() const;
  // Retires its log, or sets it aside if it may hold a write that the others lack.
  absl::Status GiveUpLog(const OtherMembers& others) const;
  absl::Status SetLogAside(std::string_view reason) const;
  // For a member that has ended as it started. DataLoss if its database is shown to be of no use.
  absl::Status CheckDatabase() const;
  // Sets aside damaged data if `others`, which must be all the rest or most members, are shown to
  // need nothing of it. Returns whether.
  absl::StatusOr<bool> SetDamagedLogAside(std::span<const ElectionState> others) const;
  absl::Status SetCopyAside() const;  // Of a log whose last entries are about to be replaced.
  absl::Status SetAside(const std::filesystem::path& from, std::string_view reason) const;
  absl::Status RetireData() const;  // Until an audit finds no damage.
  // The others may have gone back to old disks since it retired a log. It then sets that aside.
  absl::Status ReconsiderRetiredLog(const OtherMembers& others) const;
  // Takes back its retired data, and updates `log`, if no member has an entry left or has retired
  // a longer log.
  absl::Status RecallLastLog(std::optional<EtcdLog>& log, const OtherMembers& others) const;
  absl::Status RemoveFounderMark() const;
  absl::Status Launch(const std::vector<std::string>& peer_urls, bool is_new,
                      Daemon::Lifetime lifetime);

  Options options_;
  Daemon daemon_;
  uint64_t unused_learner_ = 0;  // The id of one that was added for it, and has not been started.
};

}  // namespace coppice::tree
