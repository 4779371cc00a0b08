#include "host/run.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "base/cpus.h"
#include "base/fault_point.h"
#include "base/file.h"
#include "base/thread_role.h"
#include "base/units.h"
#include "host/host.h"
#include "host/life_watch.h"
#include "host/loop_watchdog.h"
#include "host/operations/site.h"
#include "host/preflight.h"
#include "host/rpc/errors.h"
#include "host/rpc/restart.h"
#include "host/rpc/timings.h"
#include "host/short_lives.h"
#include "host/stopping.h"
#include "machine/self_check.h"
#include "machine/version.h"
#include "tree/etcd.h"
#include "tree/fleet_id.h"
#include "tree/journal.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Enough to rewrite several packs on a disk that something else has filled to the last byte.
constexpr uint64_t kSpareDiskBytes = 32_MiB;

// What has threads of its own, and so is never destroyed.
struct Daemon {
  RpcServer server;
  std::unique_ptr<HttpServer> web;
  std::unique_ptr<tree::Journal> journal;
  std::unique_ptr<Peers> peers;
  std::unique_ptr<Host> host;  // Null until the journal has loaded the tree.
  LoopWatchdog watchdog;
  bool stopping = false;
  std::atomic<bool> serving = false;
};

// If others have adopted this host's clusters, it joins afresh. If another process has taken its
// name, doing so would only depose that one in turn.
void OnDeposed(Daemon& daemon) {
  while (daemon.host == nullptr) Sleep(10ms);
  tree::Journal& journal = *daemon.journal;
  while (!daemon.stopping && !WithEtcd([&] { return journal.CatchUp(); }).ok()) Sleep(100ms);
  daemon.host->RescueLastCopies();
  tree::Host record = journal.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(journal.host().name());
    return found != tree.hosts().end() ? found->second : journal.host();  // It was removed.
  });
  record.set_epoch(journal.host().epoch());
  if (daemon.stopping || record.SerializeAsString() != journal.host().SerializeAsString()) {
    spdlog::critical("another process has taken this host's name or its clusters");
    ExitAfterFailure();
  }
  spdlog::warn("other hosts have adopted this one's clusters. Joining again");
  Restart(daemon.host->cluster.engine->pid());
}

// Other hosts go by these, so they cannot be made printable, as the folder's name is.
absl::Status CheckIsText(const HostOptions& options) {
  for (const auto& [option, value] : {std::pair{"--name", options.name},
                                      {"--rack", options.rack},
                                      {"--advertise", options.advertise}}) {
    if (PrintableText(value) == value) continue;
    return absl::InvalidArgumentError(
        fmt::format("'{}' is not UTF-8. Give the host another {}.", PrintableText(value), option));
  }
  return absl::OkStatus();
}

// A host may come to have four connections with each other host.
void AllowAllDescriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// The folder holds guests' memory, which is not for the machine's other users to read.
void MakePrivate(const std::filesystem::path& dir) {
  using std::filesystem::perms;
  std::error_code error;
  permissions(dir, perms::group_all | perms::others_all, std::filesystem::perm_options::remove,
              error);
  if (error) spdlog::warn("other users may be able to read {}: {}", dir.string(), error.message());
}

// The host names its files by path. So if its folder is deleted or replaced, it would go on in that
// of whatever fleet comes next, and take that one's packs for its own.
void ExitIfLockIsLost(int lock, const std::filesystem::path& path) {
  struct stat held {};
  struct stat found {};
  if (fstat(lock, &held) != 0) return;
  if (lstat(path.c_str(), &found) == 0) {
    if (S_ISLNK(found.st_mode)) return;
    if (found.st_dev == held.st_dev && found.st_ino == held.st_ino) return;
  } else if (errno != ENOENT || held.st_nlink != 0) {
    return;  // A name that is only missing may be a disk that fails for a while.
  }
  spdlog::critical("{} has been deleted or replaced, so this host stops", path.string());
  ExitAfterFailure();
}

// Looks twenty times a second. The result looks at once, for what must not happen in between.
std::function<absl::Status()> WatchLock(const FileDescriptor& lock, std::filesystem::path path) {
  auto look = [fd = lock.get(), path = std::move(path)] {
    ExitIfLockIsLost(fd, path);
    return absl::OkStatus();
  };
  std::thread([look] {
    pthread_setname_np(pthread_self(), "folder");
    while (look().ok()) std::this_thread::sleep_for(50ms);
  }).detach();
  return look;
}

// Calls that only look do not show that this host can run its clusters.
void ObserveCalls(Daemon& daemon, const ShortLives& short_lives) {
  static constexpr std::string_view kWork[] = {"Advance", "Exec", "Fork",
                                               "Inject",  "Send", "Start"};
  Host& host = *daemon.host;
  const auto life =
      std::make_shared<LifeWatch>(short_lives, host.recovery.cluster_table, *daemon.journal);
  daemon.server.Observe([&host, life](const Served& call) {
    host.rpc.calls.Note(call);
    if (!life->awaits_work() || !call.status.ok()) return;
    if (std::ranges::count(kWork, call.method) == 0) return;
    if (host.recovery.cluster_table.Find(call.cluster) != nullptr) life->NoteWorkForClient();
  });
}

// A host that has lost etcd cannot learn that others have adopted its clusters. A call that went on
// waiting here would never hear of its task's end, and the heir would kill that task as abandoned.
void TurnClientsAwayWhileCutOff(Daemon& daemon) {
  const tree::Journal& journal = *daemon.journal;
  const auto healthy_at = std::make_shared<WallClock::time_point>(WallClock::now());
  daemon.server.CheckClusterCallsWith([&journal, healthy_at] {
    if (WallClock::now() - *healthy_at < timings().cut_off_turns_away) return absl::OkStatus();
    const absl::Status health = journal.Health();
    const auto is_only_host = [](const tree::Tree& tree) { return tree.hosts().size() == 1; };
    if (health.ok() || journal.Read(is_only_host)) return absl::OkStatus();
    return absl::UnavailableError(health.message());
  });
  Spawn([&daemon, &journal, healthy_at] {
    for (; !daemon.stopping; Sleep(1s)) {
      if (journal.Health().ok()) {
        *healthy_at = WallClock::now();
      } else {
        daemon.host->api.events.WakeStreams();
      }
      daemon.server.RecheckClusterCalls();
    }
  });
}

absl::StatusOr<std::unique_ptr<tree::Journal>> OpenJournal(const HostOptions& options,
                                                           const Credentials& credentials,
                                                           Daemon& daemon) {
  const int port = daemon.server.port();
  const std::unique_ptr<Host>& host = daemon.host;
  tree::JournalOptions journal{.etcd = options.etcd, .credentials = credentials};
  journal.remember_requests = timings().retention;
  journal.lease = timings().lease;
  journal.forget_ephemeral_after = timings().forget_ephemeral;
  journal.patience = timings().etcd_patience;
  journal.witness_file = options.dir / kRevisionFile;
  journal.check_etcd = options.check_etcd;
  journal.host.set_name(options.name);
  journal.host.set_address(
      fmt::format("{}:{}", options.listen.substr(0, options.listen.rfind(':')), port));
  if (!options.advertise.empty()) journal.host.set_address(options.advertise);
  if (daemon.web != nullptr) {
    const std::string& address = journal.host.address();
    journal.host.set_web_address(
        fmt::format("{}:{}", address.substr(0, address.rfind(':')), daemon.web->port()));
  }
  journal.host.set_rack(options.rack);
  journal.host.set_ephemeral(options.ephemeral);
  journal.host.set_pid(getpid());
  journal.host.set_newest_machine_version(kNewestMachineVersion);
  if (const absl::StatusOr<std::string> signature = CheckAmd64Host(); signature.ok()) {
    journal.host.set_amd64_signature(*signature);
  } else {
    journal.host.set_amd64_refusal(std::string(signature.status().message()));
  }
  journal.host.set_dir(PrintableText(options.dir));
  journal.host.set_budget_bytes(options.memory_bytes);
  journal.host.set_cores(options.threads != 0 ? options.threads : UsableCpus());
  journal.on_change = [&host](std::vector<tree::NodeChange> changes) {
    Post([&host, changes = std::move(changes)] {
      if (host != nullptr) host->OnChanges(changes);
    });
  };
  journal.on_gap = [&host](int64_t revision) {
    Post([&host, revision] {
      if (host != nullptr) host->api.events.AddGap(revision);
    });
  };
  journal.is_serving = [&daemon] { return daemon.serving && daemon.host->api.CanServeRenewals(); };
  journal.is_stuck = [&daemon] { return daemon.watchdog.is_stuck(); };
  journal.on_deposed = [&daemon] {
    daemon.watchdog.NoteDeposed();
    Post([&daemon] { Spawn([&daemon] { OnDeposed(daemon); }); });
  };
  absl::StatusOr<std::unique_ptr<tree::Journal>> opened = tree::Journal::Open(journal);
  if (absl::IsUnavailable(opened.status())) {
    spdlog::warn("{}", std::string(opened.status().message()));
    ShortLives(options.dir).Clear();  // Without a lease, it has kept no cluster from others.
    Restart(/*engine=*/0);
  }
  if (!absl::IsDataLoss(opened.status())) return opened;
  return absl::DataLossError(
      fmt::format("{}. See that --etcd names this fleet's members, and that they have their latest "
                  "disks. Only to give up the writes that etcd lacks, remove {}.",
                  std::string(opened.status().message()), (options.dir / kRevisionFile).string()));
}

}  // namespace

absl::Status RunHost(const HostOptions& options) {
  RETURN_IF_ERROR(CheckIsText(options));
  RETURN_IF_ERROR(Reach::Parse(options.outside).status());
  std::unique_ptr<Bucket> objects;
  if (!options.objects.empty()) {
    ASSIGN_OR_RETURN(objects, OpenBucket(options.objects));
  }
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);  // A terminal that closes is no reason to stop clusters.
  AllowAllDescriptors();
  StartLog(options.name);
  const WallClock::time_point began = WallClock::now();

  AwaitEarlierEngine();

  // Whatever can be refused comes before the journal, which deposes this host's last process.
  absl::StatusOr<FileDescriptor> lock = LockFile(options.dir / "lock", /*wait=*/false);
  RETURN_IF_ERROR(WithContext(lock.status(), "another host may be using this folder"));
  ASSIGN_OR_RETURN(const Credentials credentials, Credentials::Load(options.tls_dir, Role::kHost));
  ASSIGN_OR_RETURN(const Credentials for_etcd, Credentials::Load(options.tls_dir, Role::kEtcd));
  const ShortLives short_lives(options.dir);
  RETURN_IF_ERROR(Preflight(options, credentials, for_etcd, short_lives, stop_signals));
  ASSIGN_OR_RETURN(lock, KeepEarlierReleasesOut(options.dir / "lock", *std::move(lock)));
  const std::function<absl::Status()> check_folder = WatchLock(*lock, options.dir / "lock");
  static Daemon& daemon = *new Daemon;
  RETURN_IF_ERROR(daemon.server.Listen(options.listen, credentials));
  if (!options.web.empty()) {
    ASSIGN_OR_RETURN(daemon.web, HttpServer::Listen(options.web, &credentials));
  }
  ASSIGN_OR_RETURN(std::unique_ptr<Store> store,
                   Store::Open(options.dir / "store", {.spare_bytes = kSpareDiskBytes,
                                                       .pin_found_packs = true,
                                                       .numbers_file = options.dir / "pack-numbers",
                                                       .check_folder = check_folder}));
  MakePrivate(options.dir / "store");
  short_lives.Add();  // The journal takes a lease before it loads the tree.
  ASSIGN_OR_RETURN(daemon.journal, OpenJournal(options, for_etcd, daemon));
  // If the disk or etcd is full, the next start tries again.
  if (tree::Etcd etcd(options.etcd, for_etcd); !tree::KeepFleetId(etcd, options.dir).ok()) {
    spdlog::warn("cannot note in {} which fleet it belongs to", options.dir.string());
  }
  const std::string fleet_id = tree::FleetIdOfFolder(options.dir).value_or("");
  daemon.peers = std::make_unique<Peers>(*daemon.journal, credentials);

  RETURN_IF_ERROR(OnLoop([&] {
    daemon.host = std::make_unique<Host>(options, *daemon.journal, *daemon.peers, std::move(store),
                                         std::move(objects));
    RETURN_IF_ERROR(daemon.host->Start());
    daemon.watchdog.Start([] { return daemon.host->cluster.engine->pid(); },
                          [] { return !daemon.peers->Others().empty(); });
    daemon.host->rpc.is_stuck = [] { return daemon.watchdog.is_stuck(); };
    daemon.host->rpc.has_room_for_calls = [] { return daemon.server.HasRoomForCalls(); };
    daemon.server.SetFleetId(fleet_id);
    daemon.host->Serve(daemon.server);
    ObserveCalls(daemon, short_lives);
    TurnClientsAwayWhileCutOff(daemon);
    if (daemon.web != nullptr) ServePages(daemon.host->operations.for_site, *daemon.web);
    return absl::OkStatus();
  }));
  WriteFile(options.dir / kRunningMark, std::to_string(getpid())).IgnoreError();
  daemon.serving = true;
  spdlog::info("{} serves on {} after {:.3f} s", options.name, daemon.journal->host().address(),
               SecondsSince(began));

  int signal = 0;
  sigwait(&stop_signals, &signal);
  if (signal == SIGTERM) {
    OnLoop([] {
      daemon.stopping = true;
      daemon.host->HandOver();
    });
  }
  daemon.serving = false;
  spdlog::info("checkpointing every cluster before stopping");
  const Stopped stopped = OnLoop([] {
    daemon.stopping = true;
    daemon.server.Close();
    return daemon.host->Stop();
  });
  short_lives.Clear();
  if (std::error_code ignored; stopped.failure.ok())
    std::filesystem::remove(options.dir / kRunningMark, ignored);
  ExitAfterSignal(stopped);
}

}  // namespace coppice
