#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "cli/endpoints.h"
#include "cli/output.h"
#include "etcd_supervisor/local_etcd.h"
#include "tree/daemon.h"

namespace coppice::cli {

// The memory that this machine has, or that its container or job may use.
uint64_t MachineMemoryBytes();
inline uint64_t DefaultBudget() { return MachineMemoryBytes() / 2; }

inline constexpr char kWhenEtcdHasLostWrites[] =
    "Stop all of etcd's members, and give them their latest disks. Only to give up those writes, "
    "stop the hosts, and remove the file `etcd-revision` from each one's folder.";

// A hidden option of `up`, with which it runs LocalFleet::KeepEtcdFiles.
inline constexpr char kKeepEtcdFiles[] = "--keep-etcd-files";

// Refuses a quota that is too small to work in.
absl::Status CheckEtcdQuota(uint64_t bytes);

// An etcd and some hosts on this machine, as a folder describes them (see docs/cli.md).
class LocalFleet {
 public:
  // Zero keeps what the folder had, or takes a default.
  struct Options {
    size_t hosts = 0;
    size_t etcd_members = 0;
    uint64_t etcd_quota_bytes = 0;
    uint64_t memory_bytes = 0;
    int threads = 0;
    double overcommit = 0;
    std::vector<std::string> outside;
    std::string objects;
    int port = 0;      // The first host's. The others follow it.
    bool web = false;  // Whether hosts also serve HTTPS, each on a free port.
    tree::LocalEtcd::Overrides etcd;
  };

  // Starts whatever is not running, and returns once it all serves. If that fails, it stops what it
  // started and leaves the folder as it was, but for members and hosts that etcd may have come to
  // count on. Both this and Down refuse another fleet's folder.
  static absl::StatusOr<LocalFleet> Up(const std::filesystem::path& folder,
                                       const Options& requested);
  // Stops the hosts, which checkpoint first unless `force`, and then etcd. Returns their names.
  // Without `force`, a host that may have the last copy of a cluster is left running, as is etcd.
  static absl::StatusOr<std::vector<std::string>> Down(const std::filesystem::path& folder,
                                                       bool force);
  static absl::StatusOr<LocalFleet> Load(const std::filesystem::path& folder);

  // A check that fails while most of etcd's members run on files that their folders no longer have.
  std::function<absl::Status()> WatchEtcdFiles() const;
  // The work of the process that `up` starts for it (see etcd_supervisor/file_keeper.h).
  void KeepEtcdFiles() const;
  bool LacksFileKeeper() const;  // While a member runs.

  // Whether it was shut down, as opposed to having crashed.
  bool stopped() const;
  // Each process's name, address, and pid (null unless it is running).
  Json Describe() const;

 private:
  struct Host {
    std::string name;
    std::string address;
    std::string web;  // Empty for none.
  };

  explicit LocalFleet(const std::filesystem::path& folder);
  // What a start has done, in case it fails.
  struct Attempt {
    std::vector<Daemon> started_hosts;
    std::vector<Daemon> members_to_stop;
    std::vector<std::string> etcd;  // Every member, once etcd may have been told of new ones.
    std::vector<Host> hosts;        // Every host, once new ones may have registered.
  };
  static absl::StatusOr<LocalFleet> Launch(const std::filesystem::path& folder,
                                           const Options& requested, Attempt& attempt);
  // Takes on the members and hosts of a failed attempt that cannot be taken back.
  void KeepFrom(const Attempt& attempt);
  absl::StatusOr<std::string> NewAddress() const;
  absl::Status Grant(const Options& requested);
  absl::Status GrantEtcd(const Options& requested);
  absl::Status Start(tree::LocalEtcd::Overrides overrides, Attempt& attempt);
  absl::Status StartEtcd(std::span<tree::LocalEtcd> members,
                         tree::LocalEtcd::Overrides overrides) const;
  absl::Status StartHost(const Host& host, Daemon& daemon) const;
  absl::Status AwaitHost(const Host& host, const Daemon& daemon) const;
  absl::Status RediscoverProcesses() const;
  absl::Status CheckWasNotMoved() const;
  absl::Status Save() const;
  std::vector<tree::LocalEtcd> EtcdMembers() const;
  Daemon FileKeeper() const;
  absl::Status RediscoverFileKeeper() const;
  absl::Status RestartFileKeeper() const;
  void AwaitFileKeeper() const;
  // Puts back the deleted or replaced files of the members that are running.
  absl::Status RescueEtcdFiles() const;
  Daemon DaemonOf(const Host& host) const;

  std::filesystem::path folder_;
  std::vector<std::string> etcd_;  // Its members' addresses.
  uint64_t etcd_quota_bytes_ = tree::LocalEtcd::kDefaultQuotaBytes;
  std::vector<Host> hosts_;
  uint64_t memory_bytes_ = 0;
  int threads_ = 0;
  double overcommit_ = 1;
  std::vector<std::string> outside_;
  std::string objects_;
};

}  // namespace coppice::cli
