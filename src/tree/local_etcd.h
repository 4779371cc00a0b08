#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "tls/credentials.h"
#include "tree/daemon.h"
#include "tree/standing.h"

namespace coppice::tree {

// A member of the fleet's etcd that runs on this machine, behind mutual TLS.
//
// Raft assumes that a member never forgets what it has acknowledged, and nothing on a disk can show
// that the disk has not been rolled back. So a member that starts while the others have a quorum
// does not use its disk at all: it rejoins as a learner, and gets its vote once it has caught up.
// If they have none, it compares its log with theirs first (standing.h).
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
  struct Leave {
    bool stand_in = false;  // An empty member votes, if the others are shown to have every write.
    bool accept_loss = false;  // Likewise, though they may not have.
    bool trust_disk = false;   // A member resumes with no roll call, which can lose writes too.
  };

  // Starts those that are not running, in the safest way, and returns once they serve. They must be
  // all the members that there are.
  static absl::Status StartAll(std::span<LocalEtcd> members, Daemon::Lifetime lifetime,
                               Leave leave);
  absl::Status Start(Daemon::Lifetime lifetime) { return StartAll({this, 1}, lifetime, {}); }

  // Runs a member whose peers are on other machines, and starts it again whenever it stops, until
  // `stop` says so.
  absl::Status Supervise(Leave leave, const std::function<bool()>& stop);
  void Stop() const;

  const Daemon& daemon() const { return daemon_; }
  const std::string& address() const { return options_.address; }
  const std::filesystem::path& dir() const { return options_.dir; }
  absl::StatusOr<Credentials> credentials() const;

 private:
  class Supervisor;

  // Several elections' time. Members that have a quorum among them have a leader by then.
  static constexpr std::chrono::seconds kElectionTime{5};

  bool is_founder() const;
  absl::StatusOr<std::optional<EtcdLog>> ReadLog() const;  // Nothing if it has lost its data.
  absl::StatusOr<uint64_t> ReadReservedTerm() const;
  absl::Status ReserveTerm(uint64_t term) const;
  absl::Status RaiseTerm(uint64_t term) const;  // It must not be running.
  std::vector<std::string> Others() const;
  static absl::Status RegainQuorum(std::span<LocalEtcd> members, const Credentials& tls,
                                   Daemon::Lifetime lifetime, Leave leave);

  // If the others can have no quorum without the vote that was lost with its disk, and it has
  // leave, gives it a blank log under its old identity, and updates `log`.
  absl::Status StandInIfNeeded(std::optional<EtcdLog>& log, std::span<const Standing> others,
                               Leave leave) const;
  // Starts it on what its disk holds.
  absl::Status Resume(Daemon::Lifetime lifetime);
  // Has the others forget it, empties its folder, and starts it as a learner.
  absl::Status Rejoin(const Credentials& tls, Daemon::Lifetime lifetime);
  // Waits until it votes and serves, promoting it if it is a learner.
  absl::Status AwaitVote(
      const Credentials& tls, std::chrono::seconds timeout,
      const std::function<bool()>& stop = [] { return false; }) const;
  absl::Status Erase() const;
  absl::Status Launch(const std::vector<std::string>& peer_urls, bool is_new,
                      Daemon::Lifetime lifetime);

  Options options_;
  Daemon daemon_;
};

}  // namespace coppice::tree
