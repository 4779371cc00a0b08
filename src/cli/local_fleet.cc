#include "cli/local_fleet.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>
#include <utility>

#include "base/file.h"
#include "base/open_file.h"
#include "base/size.h"
#include "cli/host_reports.h"
#include "coppice/v1/coppice.grpc.pb.h"
#include "etcd_supervisor/file_keeper.h"
#include "host/run.h"
#include "tree/etcd.h"
#include "tree/keys.h"
#include "tree/protocol.h"
#include "tree/rollback_detector.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr char kStoppedMark[] = "run/stopped";
// All that a fleet ever makes in its folder, which may hold the user's own files too.
constexpr const char* kContents[] = {kDescription, kEndpoints, kEtcdEndpoints, "etcd", "hosts",
                                     "logs",       "run",      "tls",          kLock};

// Nothing until that process listens.
std::optional<v1::Host> AskHost(const std::shared_ptr<grpc::Channel>& channel,
                                const std::string& name, pid_t pid) {
  if (!channel->WaitForConnected(std::chrono::system_clock::now() + 200ms)) return std::nullopt;
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 5s);
  v1::HostsReply reply;
  v1::HostsRequest request;
  request.set_this_host_only(true);
  if (!v1::Coppice::NewStub(channel)->Hosts(&context, request, &reply).ok()) return std::nullopt;
  for (const v1::Host& host : reply.hosts()) {
    if (host.name() == name && host.serving() && static_cast<pid_t>(host.pid()) == pid) return host;
  }
  return std::nullopt;
}

// It is not our child, so we do not have its exit code. Of an earlier release there are only its
// last words.
bool HasStoppedCleanly(const fs::path& folder, const Daemon& host, pid_t pid) {
  const fs::path mark = folder / "hosts" / host.name() / kRunningMark;
  return ReadFile(mark).value_or("") != std::to_string(pid) &&
         host.LogTail(1).find(R"("level":"error")") == std::string::npos;
}

// Hosts that joined from other folders tell through etcd whether a lone member has their writes.
absl::Status AskOtherHosts(tree::Etcd& etcd, const std::vector<std::string>& own, bool trust_disk) {
  ASSIGN_OR_RETURN(const auto reader,
                   tree::RollbackDetector::Open({}, "", /*has_one_member=*/false));
  for (const auto end = std::chrono::steady_clock::now() + 10s;;) {
    ASSIGN_OR_RETURN(std::vector<std::string> awaited, tree::ListAwaitedHosts(etcd));
    std::erase_if(awaited, [&](const std::string& it) { return std::ranges::count(own, it) > 0; });
    RETURN_IF_ERROR(reader->Check(etcd));  // For their notices.
    if (awaited.empty() || trust_disk) return absl::OkStatus();
    if (std::chrono::steady_clock::now() > end) {
      return absl::FailedPreconditionError(
          fmt::format("only {0} may be able to tell if etcd's disk is an old one. Start {0}, and "
                      "then `up` again. If you cannot, and you know that the disk was not "
                      "restored, give --trust-disk",
                      fmt::join(awaited, " and ")));
    }
    std::this_thread::sleep_for(100ms);
  }
}

// A host learns etcd's members only from its command line. The loss of those that it knows would
// stop it, though the rest had a quorum.
bool KnowsFewerMembers(const Daemon& host, size_t count) {
  std::ifstream words(fmt::format("/proc/{}/cmdline", host.pid().value_or(0)));
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.starts_with("--etcd=")) return std::cmp_less(std::ranges::count(word, ',') + 1, count);
  }
  return false;
}

// Waits for a host that has been told to stop, unless it says that it cannot.
absl::Status AwaitCheckpoints(const Daemon& host) {
  const std::string refusal = fmt::format("process {} {}", host.pid().value_or(0), kHasLastCopy);
  if (host.AwaitExit(2s)) return absl::OkStatus();
  while (true) {
    Progress(
        fmt::format("Waiting for {} to checkpoint its clusters. (Interrupt this and use `coppice "
                    "down --force` to have them replayed instead.)",
                    host.name()));
    if (host.AwaitExit(10s)) return absl::OkStatus();
    const std::string log = host.LogTail(100);
    const size_t at = log.rfind(refusal);
    if (at == std::string::npos) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} and etcd are still running: {}. Mend that, and try again. Only to give the "
                    "cluster up, run `coppice down --force`.",
                    host.name(), log.substr(at, log.find_first_of("\"\n", at) - at)));
  }
}

bool RunsEarlierProtocol(const Daemon& host, const std::vector<std::string>& members,
                         const fs::path& folder) {
  const absl::StatusOr<Credentials> tls = Credentials::Load(folder / "tls", Role::kEtcd);
  if (!tls.ok()) return false;
  const auto found =
      tree::Etcd(members, *tls).Read({tree::keys::Of(tree::keys::kHosts, host.name())});
  tree::Host record;
  return found.ok() && !found->records.empty() &&
         record.ParseFromString(found->records[0].value()) && record.protocol() < tree::kProtocol &&
         static_cast<pid_t>(record.pid()) == host.pid();
}

absl::Status StopToRestart(const Daemon& host, std::string_view why) {
  Progress(fmt::format("Restarting {}, {}.", host.name(), why));
  host.Signal(SIGTERM);
  host.Signal(SIGCONT);
  return AwaitCheckpoints(host);
}

// It may, if etcd cannot tell.
bool MayOwnClusters(const std::string& host, const std::vector<std::string>& members,
                    const fs::path& folder) {
  const absl::StatusOr<Credentials> tls = Credentials::Load(folder / "tls", Role::kEtcd);
  if (!tls.ok()) return true;
  tree::Etcd etcd(members, *tls);
  if (!etcd.HasQuorum()) return true;
  const auto nodes = etcd.Read(tree::KeyRange::Under(tree::keys::kNodes));
  return !nodes.ok() || std::ranges::any_of(nodes->records, [&](const tree::KeyValue& record) {
    tree::Node node;
    return !node.ParseFromString(record.value()) || (node.owner() == host && !node.pruned());
  });
}

absl::Status CheckIsLocal(const fs::path& folder) {
  if (!IsOfAnotherFleet(folder)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} has a fleet's addresses or credentials but no {}, so `up` and `down` do not run that "
      "fleet, and "
      "nothing was changed. Start and stop `coppice etcd` and `coppice host` on its machines; "
      "`coppice doctor` says which are down. For a new fleet on this machine, use another --dir.",
      folder.string(), kDescription));
}

}  // namespace

// Its processes keep the path, and may outlast a link or a working folder that it led through.
LocalFleet::LocalFleet(const fs::path& folder) {
  std::error_code error;
  folder_ = fs::weakly_canonical(folder, error);
  if (error) folder_ = folder;
}

absl::StatusOr<LocalFleet> LocalFleet::Up(const fs::path& folder, const Options& requested) {
  RETURN_IF_ERROR(CheckIsLocal(folder));
  std::error_code ignored;
  const bool made_folder = fs::create_directories(folder, ignored);
  if (made_folder) chmod(folder.c_str(), 0700);
  if (const absl::StatusOr<LocalFleet> known = Load(folder); known.ok()) known->AwaitFileKeeper();
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(folder / kLock));
  RETURN_IF_ERROR(SyncFolder(folder));  // Credentials with no lock pass for another fleet's.
  std::vector<fs::path> absent = {folder / kLock};
  for (const char* name : kContents) {
    std::error_code unknown;
    if (!fs::exists(folder / name, unknown) && !unknown) absent.push_back(folder / name);
  }
  absl::StatusOr<LocalFleet> before = Load(folder);

  Attempt attempt;
  absl::StatusOr<LocalFleet> fleet = Launch(folder, requested, attempt);
  if (fleet.ok()) {
    fs::remove(folder / kStoppedMark, ignored);
    return fleet;
  }
  for (const Daemon& host : attempt.started_hosts) host.Kill();
  if (before.ok()) before->KeepFrom(attempt);
  for (const Daemon& member : attempt.members_to_stop) member.Kill();
  if (before.ok()) {
    before->Save().IgnoreError();
  } else {
    for (const fs::path& path : absent) fs::remove_all(path, ignored);
    if (made_folder) fs::remove(folder, ignored);
  }
  return fleet;
}

void LocalFleet::KeepFrom(const Attempt& attempt) {
  if (!attempt.etcd.empty()) etcd_ = attempt.etcd;
  const absl::StatusOr<Credentials> tls = EtcdMembers()[0].credentials();
  const auto may_have_registered = [&](const Host& host) {
    if (!tls.ok()) return true;
    const auto found =
        tree::Etcd(etcd_, *tls).Read({tree::keys::Of(tree::keys::kHosts, host.name)});
    return !found.ok() || !found->records.empty();
  };
  size_t count = attempt.hosts.size();
  while (count > hosts_.size() && !may_have_registered(attempt.hosts[count - 1])) --count;
  while (hosts_.size() < count) hosts_.push_back(attempt.hosts[hosts_.size()]);
}

absl::StatusOr<LocalFleet> LocalFleet::Launch(const fs::path& folder, const Options& requested,
                                              Attempt& attempt) {
  absl::StatusOr<LocalFleet> fleet = Load(folder);
  if (absl::IsUnavailable(fleet.status())) fleet = LocalFleet(folder);
  RETURN_IF_ERROR(fleet.status());
  RETURN_IF_ERROR(fleet->RediscoverProcesses());
  RETURN_IF_ERROR(fleet->CheckWasNotMoved());
  RETURN_IF_ERROR(Credentials::Issue(folder / "tls"));
  RETURN_IF_ERROR(fleet->Grant(requested));
  RETURN_IF_ERROR(fleet->GrantEtcd(requested));
  RETURN_IF_ERROR(fleet->Save());
  RETURN_IF_ERROR(fleet->Start(requested.etcd, attempt));
  return fleet;
}

// New members would copy a lone one's old disk, and outvote the right one when it is put back. Only
// the hosts' folders can tell that it is old, and the hosts start too late to say so.
absl::Status LocalFleet::StartEtcd(std::span<tree::LocalEtcd> members,
                                   tree::LocalEtcd::Overrides overrides) const {
  const auto check_lone = [&](tree::Etcd& etcd) {
    std::vector<std::string> own;
    for (const Host& host : hosts_) {
      own.push_back(host.name);
      const fs::path file = folder_ / "hosts" / host.name / kRevisionFile;
      const auto detector = tree::RollbackDetector::Open(file, host.name, /*has_one_member=*/false);
      const absl::Status verdict = detector.ok() ? (*detector)->Check(etcd) : detector.status();
      if (!tree::IsRollback(verdict)) RETURN_IF_ERROR(verdict);
      if (!absl::IsDataLoss(verdict)) continue;
      return absl::DataLossError(
          fmt::format("{}: {}. Give etcd its latest disk. Only to give up the "
                      "writes that it lacks, remove {}.",
                      host.name, std::string(verdict.message()), file.string()));
    }
    return AskOtherHosts(etcd, own, overrides.trust_disk);
  };
  // Before any member rejoins, since a leader sends whatever file has its database's name.
  RETURN_IF_ERROR(RescueEtcdFiles());
  return tree::LocalEtcd::StartAll(members, Daemon::Lifetime::kIndependent, overrides, Progress,
                                   check_lone);
}

absl::Status LocalFleet::Start(tree::LocalEtcd::Overrides overrides, Attempt& attempt) {
  // Its hosts would work for the original's etcd, and its members would join that.
  for (const tree::LocalEtcd& member : EtcdMembers()) {
    const std::optional<fs::path> original = member.daemon().FindOriginal();
    if (!original || (etcd_.size() == 1 && CheckAddressIsFree(member.address()).ok())) continue;
    return absl::FailedPreconditionError(
        fmt::format("{0} is a copy of {1}, which is running on the same ports. Run `coppice down "
                    "--dir {1}` first.",
                    folder_.string(), original->parent_path().parent_path().string()));
  }
  for (const Host& host : hosts_) {
    DaemonOf(host).AwaitExitIfKilled();
    if (DaemonOf(host).pid()) continue;
    RETURN_IF_ERROR(WithContext(CheckAddressIsFree(host.address), "Cannot start " + host.name));
  }
  std::vector<tree::LocalEtcd> members = EtcdMembers();
  for (const tree::LocalEtcd& member : members) {
    member.daemon().AwaitExitIfKilled();
    if (!member.daemon().pid()) attempt.members_to_stop.push_back(member.daemon());
  }
  // An etcd that was running may come to need any of them for its quorum.
  if (attempt.members_to_stop.size() < members.size()) attempt.members_to_stop.clear();
  attempt.etcd = etcd_;
  const absl::Status started = StartEtcd(members, overrides);
  // Hosts that were given several addresses would not wait for each other on the lone member.
  if (std::string(started.message()).find(tree::LocalEtcd::kNoneAdded) != std::string::npos)
    attempt.etcd.clear();
  RETURN_IF_ERROR(started);
  RETURN_IF_ERROR(RestartFileKeeper());
  if (!attempt.members_to_stop.empty()) attempt.members_to_stop.push_back(FileKeeper());

  attempt.hosts = hosts_;
  std::vector<Daemon> daemons;
  std::vector<bool> was_running;
  for (const Host& host : hosts_) {
    Daemon& daemon = daemons.emplace_back(DaemonOf(host));
    if (!daemon.pid()) {
      attempt.started_hosts.push_back(daemon);
    } else if (KnowsFewerMembers(daemon, etcd_.size())) {
      RETURN_IF_ERROR(StopToRestart(daemon, "so that it knows etcd's new members"));
    } else if (RunsEarlierProtocol(daemon, etcd_, folder_)) {
      RETURN_IF_ERROR(StopToRestart(daemon, "which runs an earlier build"));
    }
    was_running.push_back(daemon.pid().has_value());
    if (!was_running.back()) RETURN_IF_ERROR(StartHost(host, daemon));
  }
  for (size_t i = 0; i < hosts_.size(); ++i) {
    absl::Status serving = AwaitHost(hosts_[i], daemons[i]);
    if (!serving.ok() && was_running[i] && !daemons[i].pid()) {  // It was stopping.
      attempt.started_hosts.push_back(daemons[i]);
      RETURN_IF_ERROR(StartHost(hosts_[i], daemons[i]));
      serving = AwaitHost(hosts_[i], daemons[i]);
    }
    // A host that runs on can tell clients and `doctor` what it refuses only while etcd runs.
    if (absl::IsDataLoss(serving) && was_running[i]) attempt.members_to_stop.clear();
    RETURN_IF_ERROR(serving);
  }
  return absl::OkStatus();
}

absl::Status LocalFleet::StartHost(const Host& host, Daemon& daemon) const {
  std::vector<std::string> command = {fs::read_symlink("/proc/self/exe"),
                                      "host",
                                      "--name=" + host.name,
                                      "--listen=" + host.address,
                                      fmt::format("--etcd={}", fmt::join(etcd_, ",")),
                                      "--dir=" + (folder_ / "hosts" / host.name).string(),
                                      "--tls=" + (folder_ / "tls").string(),
                                      fmt::format("--memory={}", memory_bytes_),
                                      fmt::format("--threads={}", threads_)};
  if (overcommit_ != 1) command.push_back(fmt::format("--overcommit={}", overcommit_));
  for (const std::string& reach : outside_) command.push_back("--outside=" + reach);
  if (!objects_.empty()) command.push_back("--objects=" + objects_);
  if (!host.web.empty()) command.push_back("--web=" + host.web);
  return daemon.Start(command, Daemon::Lifetime::kIndependent);
}

absl::Status LocalFleet::RediscoverProcesses() const {
  for (const tree::LocalEtcd& member : EtcdMembers()) RETURN_IF_ERROR(member.Rediscover());
  for (const Host& host : hosts_) {
    RETURN_IF_ERROR(DaemonOf(host).Rediscover(
        {"--listen=" + host.address, "--dir=" + (folder_ / "hosts" / host.name).string()}));
  }
  return RediscoverFileKeeper();
}

// A host names its files by their paths, so it can then neither serve nor checkpoint.
absl::Status LocalFleet::CheckWasNotMoved() const {
  for (const Host& host : hosts_) {
    const std::optional<fs::path> pid_file = DaemonOf(host).FindFormerPlace();
    if (!pid_file) continue;
    return absl::FailedPreconditionError(fmt::format(
        "{} was moved from {} while its fleet ran, and nothing was changed. Move it back, and run "
        "`coppice down` before you move it. Or give `coppice down` --force, to have the clusters "
        "replayed at the next `up`.",
        folder_.string(), pid_file->parent_path().parent_path().string()));
  }
  return absl::OkStatus();
}

absl::Status LocalFleet::AwaitHost(const Host& host, const Daemon& daemon) const {
  ASSIGN_OR_RETURN(const auto credentials, Credentials::Load(folder_ / "tls", Role::kClient));
  const auto channel = credentials.Connect(host.address);
  // Later than a lease lapses, or an earlier build that has just stopped would be said to run.
  auto hint_at = std::chrono::steady_clock::now() + 10s;
  // A host that was running takes a moment to find etcd again, or to judge it anew.
  constexpr auto kTimeToFindEtcd = 10s;
  std::optional<std::chrono::steady_clock::time_point> first_answered_at;
  std::optional<v1::Host> answer;
  const auto serves = [&] {
    if (std::chrono::steady_clock::now() > hint_at) {
      hint_at += 30s;
      const std::string last = daemon.LogTail(1);
      if (last.find("--trust-disk") != std::string::npos ||
          last.find("An earlier build") != std::string::npos)
        Progress(last.substr(0, last.find('\n')));
    }
    const std::optional<pid_t> pid = daemon.pid();
    answer = pid ? AskHost(channel, host.name, *pid) : std::nullopt;
    if (!answer) return false;
    const auto now = std::chrono::steady_clock::now();
    if (!first_answered_at) first_answered_at = now;
    return CounterOf(*answer, "journal_reachable") > 0 ||
           now > *first_answered_at + kTimeToFindEtcd;
  };
  RETURN_IF_ERROR(daemon.AwaitServing(serves, 120s));
  const v1::Host last = answer.value_or(v1::Host());
  if (CounterOf(last, "journal_reachable") > 0) return absl::OkStatus();
  if (CounterOf(last, "etcd_lost_writes") > 0) {
    return absl::DataLossError(
        fmt::format("{} refuses etcd, which has lost writes that it acknowledged. {}", host.name,
                    kWhenEtcdHasLostWrites));
  }
  Progress(fmt::format("{} cannot use etcd yet. `coppice doctor` says why.", host.name));
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> LocalFleet::Down(const fs::path& folder, bool force) {
  RETURN_IF_ERROR(CheckIsLocal(folder));
  std::vector<std::string> names;
  if (absl::IsUnavailable(Load(folder).status())) return names;
  ASSIGN_OR_RETURN(FileDescriptor lock, LockFile(folder / kLock));
  ASSIGN_OR_RETURN(LocalFleet fleet, Load(folder));
  RETURN_IF_ERROR(fleet.RediscoverProcesses());
  if (!force) RETURN_IF_ERROR(fleet.CheckWasNotMoved());

  std::vector<Daemon> running;
  std::vector<std::string> dead;  // Since the last `down`, and without their checkpoints.
  for (const Host& host : fleet.hosts_) {
    std::error_code absent;
    if (fleet.DaemonOf(host).pid()) {
      running.push_back(fleet.DaemonOf(host));
    } else if (!force && !fleet.stopped() &&
               fs::exists(folder / "hosts" / host.name / kRunningMark, absent)) {
      dead.push_back(host.name);
    }
  }
  std::vector<tree::LocalEtcd> members = fleet.EtcdMembers();
  std::string complaints;
  // Hosts need etcd to record their checkpoints.
  if (!running.empty() && !force) {
    for (const tree::LocalEtcd& member : members) member.daemon().Signal(SIGCONT);
    RETURN_IF_ERROR(WithContext(
        fleet.StartEtcd(members, {}),
        "Nothing was stopped, since hosts cannot checkpoint. To have their clusters replayed "
        "instead, use --force. etcd did not start"));
  }
  std::map<std::string, pid_t> pids;
  for (const Daemon& host : running) {
    pids[host.name()] = host.pid().value_or(0);
    host.Signal(force ? SIGKILL : SIGINT);  // On SIGTERM it would hand its clusters to the others.
    host.Signal(SIGCONT);
  }
  for (const Daemon& host : running) {
    RETURN_IF_ERROR(AwaitCheckpoints(host));
    names.push_back(host.name());
    if (!force && !HasStoppedCleanly(folder, host, pids[host.name()])) {
      const std::string last = host.LogTail(1);
      complaints += fmt::format("{} did not stop cleanly.\n{}", host.name(), last);
    }
  }
  for (const std::string& host : dead) {
    if (!MayOwnClusters(host, fleet.etcd_, folder)) continue;
    complaints += fmt::format("{} had died before it could be asked to checkpoint.\n", host);
  }
  for (const tree::LocalEtcd& member : members) {
    if (member.daemon().pid()) names.push_back(member.daemon().name());
  }
  RETURN_IF_ERROR(fleet.RescueEtcdFiles());
  // All that they have confirmed is on disk. Asked to stop, each would first try to hand over.
  for (const tree::LocalEtcd& member : members) member.daemon().Signal(SIGKILL);
  for (const tree::LocalEtcd& member : members) member.daemon().Kill();
  WriteFile(folder / kStoppedMark, "").IgnoreError();
  lock = {};
  fleet.AwaitFileKeeper();
  if (complaints.empty()) return names;
  return absl::InternalError(
      "The fleet is down, but not all was checkpointed, so the next `up` will need a replay.\n" +
      complaints);
}

// Each write reaches a majority, so fewer leave it in some member's folder.
std::function<absl::Status()> LocalFleet::WatchEtcdFiles() const {
  std::vector<tree::EtcdFiles> members;
  for (const tree::LocalEtcd& member : EtcdMembers()) members.push_back(member.files());
  return [members, folder = folder_ / "etcd"]() mutable {
    size_t lost = 0;
    for (tree::EtcdFiles& files : members) lost += files.AreLost() ? 1 : 0;
    if (2 * lost < members.size()) return absl::OkStatus();
    return absl::UnavailableError(fmt::format(
        "etcd's files in {} were deleted or replaced while it ran, and `coppice up` must save them",
        folder.string()));
  };
}

void LocalFleet::KeepEtcdFiles() const {
  // Whoever deletes the description as well means to be rid of the fleet.
  tree::KeepEtcdFiles(
      EtcdMembers(), [&] { return Load(folder_).ok(); },
      [&] { return LockFile(folder_ / kLock, /*wait=*/false); });
}

Daemon LocalFleet::FileKeeper() const {
  return {"etcd-keeper", folder_ / "run/etcd-keeper", folder_ / "logs/etcd-keeper.log"};
}

absl::Status LocalFleet::RediscoverFileKeeper() const {
  return FileKeeper().Rediscover({kKeepEtcdFiles, "--dir=" + folder_.string()});
}

bool LocalFleet::LacksFileKeeper() const {
  const auto runs = [](const tree::LocalEtcd& it) { return it.daemon().pid().has_value(); };
  return std::ranges::any_of(EtcdMembers(), runs) && RediscoverFileKeeper().ok() &&
         !FileKeeper().pid();
}

// One that is running may know fewer members, or be about to end.
absl::Status LocalFleet::RestartFileKeeper() const {
  Daemon keeper = FileKeeper();
  keeper.Kill();
  return keeper.Start(
      {fs::read_symlink("/proc/self/exe"), "up", kKeepEtcdFiles, "--dir=" + folder_.string()},
      Daemon::Lifetime::kIndependent);
}

absl::Status LocalFleet::RescueEtcdFiles() const {
  for (const tree::LocalEtcd& member : EtcdMembers()) {
    member.daemon().AwaitExitIfKilled();
    tree::EtcdFiles files = member.files();
    if (const std::optional<pid_t> keeper = FileKeeper().pid()) files.HoldSnapshotsOf(*keeper);
    if (!files.AreLost()) {
      RETURN_IF_ERROR(files.PutBackSnapshots());
      continue;
    }
    Progress(fmt::format("{} was deleted or replaced while etcd ran. Saving what {} holds.",
                         member.dir().string(), member.daemon().name()));
    RETURN_IF_ERROR(member.RescueFiles(std::move(files)));
  }
  return absl::OkStatus();
}

// The keeper needs the fleet's lock to put anything back, so the caller must not have that.
void LocalFleet::AwaitFileKeeper() const {
  const auto runs = [](const tree::LocalEtcd& member) {
    member.daemon().AwaitExitIfKilled();
    return member.daemon().pid().has_value();
  };
  if (std::ranges::none_of(EtcdMembers(), runs))
    FileKeeper().AwaitExit(FileKeeper().is_paused() ? 0s : 60s);
}

bool LocalFleet::stopped() const {
  std::error_code ignored;
  if (!fs::exists(folder_ / kStoppedMark, ignored)) return false;
  // The mark may have been put back with an old copy of the folder, which has no pid of today's.
  return std::ranges::none_of(EtcdMembers(), [](const tree::LocalEtcd& member) {
    return !member.Rediscover().ok() || member.daemon().pid();
  });
}

std::vector<tree::LocalEtcd> LocalFleet::EtcdMembers() const {
  std::vector<tree::LocalEtcd> members;
  members.reserve(etcd_.size());
  for (size_t i = 0; i < etcd_.size(); ++i) {
    members.push_back(tree::LocalEtcd::InFolder(folder_, etcd_, i, etcd_quota_bytes_));
  }
  return members;
}

Daemon LocalFleet::DaemonOf(const Host& host) const {
  return {host.name, folder_ / "run" / (host.name + ".pid"),
          folder_ / "logs" / (host.name + ".log")};
}

Json LocalFleet::Describe() const {
  const auto describe = [](const Daemon& daemon, const std::string& address) -> Json {
    const std::optional<pid_t> pid = daemon.pid();
    return {{"name", daemon.name()}, {"address", address}, {"pid", pid ? Json(*pid) : Json()}};
  };
  Json description = {{"dir", folder_.string()}};
  for (const tree::LocalEtcd& member : EtcdMembers()) {
    description["etcd"].push_back(describe(member.daemon(), member.address()));
    description["etcd"].back()["dir"] = member.dir().string();
  }
  for (const Host& host : hosts_) {
    description["hosts"].push_back(describe(DaemonOf(host), host.address));
    description["hosts"].back()["budget_bytes"] = memory_bytes_;
  }
  return description;
}

}  // namespace coppice::cli
