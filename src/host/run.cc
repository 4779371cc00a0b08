#include "host/run.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "base/cpus.h"
#include "base/file.h"
#include "base/thread_role.h"
#include "base/units.h"
#include "host/api/api.h"
#include "host/loop_watchdog.h"
#include "host/operations/site.h"
#include "host/restart.h"
#include "machine/version.h"
#include "tree/etcd.h"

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
};

// Nothing is unwound. Every other way out of this process is a crash, which must be safe anyway.
[[noreturn]] void Exit(int code) {
  spdlog::default_logger()->flush();
  std::_Exit(code);
}

// If others have adopted this host's clusters, it has nothing to keep, and joins afresh. If another
// process has taken its name, doing so would only depose that one in turn.
void OnDeposed(Daemon& daemon) {
  while (daemon.host == nullptr) Sleep(10ms);
  tree::Journal& journal = *daemon.journal;
  while (!daemon.stopping && !Blocking([&] { return journal.CatchUp(); }).ok()) Sleep(100ms);
  tree::Host record = journal.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(journal.host().name());
    return found != tree.hosts().end() ? found->second : journal.host();  // It was removed.
  });
  record.set_epoch(journal.host().epoch());
  if (daemon.stopping || record.SerializeAsString() != journal.host().SerializeAsString()) {
    spdlog::critical("another process has taken this host's name or its clusters");
    Exit(EXIT_FAILURE);
  }
  spdlog::warn("other hosts have adopted this one's clusters. Joining again");
  Restart(daemon.host->engine->pid());
}

// A host may come to have four connections with each other host.
void AllowAllDescriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Until then there is nothing to answer with, so it is better not to listen at all.
void AwaitEtcd(const HostOptions& options, const Credentials& credentials,
               const sigset_t& stop_signals) {
  tree::Etcd etcd(options.etcd, credentials);
  for (int attempt = 0; !etcd.HasQuorum(); ++attempt) {
    if (attempt == 0) spdlog::warn("waiting for etcd at {}", fmt::join(options.etcd, ", "));
    const timespec pause{.tv_nsec = std::chrono::nanoseconds(100ms).count()};
    if (sigtimedwait(&stop_signals, nullptr, &pause) > 0) Exit(EXIT_SUCCESS);
  }
}

absl::StatusOr<std::unique_ptr<tree::Journal>> OpenJournal(const HostOptions& options,
                                                           const Credentials& credentials,
                                                           Daemon& daemon) {
  const int port = daemon.server.port();
  const std::unique_ptr<Host>& host = daemon.host;
  tree::JournalOptions journal{.etcd = options.etcd, .credentials = credentials};
  const absl::StatusOr<std::string> witness = ReadFile(options.dir / kWitness);
  if (!absl::IsNotFound(witness.status())) RETURN_IF_ERROR(witness.status());
  journal.witnessed_revision = std::atoll(witness.value_or("").c_str());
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
  journal.host.set_knows_moves(true);
  journal.host.set_pid(getpid());
  journal.host.set_newest_machine_version(kNewestMachineVersion);
  journal.host.set_dir(options.dir);
  journal.host.set_budget_bytes(options.memory_bytes);
  journal.host.set_cores(options.threads != 0 ? options.threads : UsableCpus());
  journal.on_change = [&host](std::vector<tree::NodeChange> changes) {
    Post([&host, changes = std::move(changes)] {
      if (host != nullptr) host->OnChanges(changes);
    });
  };
  journal.on_gap = [&host](int64_t revision) {
    Post([&host, revision] {
      if (host != nullptr) host->events.AddGap(revision);
    });
  };
  journal.is_stuck = [&daemon] { return daemon.watchdog.loop_is_stuck(); };
  journal.on_deposed = [&daemon] {
    daemon.watchdog.NoteDeposed();
    Post([&daemon] { Spawn([&daemon] { OnDeposed(daemon); }); });
  };
  absl::StatusOr<std::unique_ptr<tree::Journal>> opened = tree::Journal::Open(journal);
  if (absl::IsUnavailable(opened.status())) {
    spdlog::warn("{}", std::string(opened.status().message()));
    Restart(/*engine=*/0);
  }
  if (!absl::IsDataLoss(opened.status())) return opened;
  return absl::DataLossError(
      fmt::format("{}. See that --etcd names this fleet's members, and that they have their latest "
                  "disks. Only to give up the writes that etcd lacks, remove {}.",
                  std::string(opened.status().message()), (options.dir / kWitness).string()));
}

}  // namespace

absl::Status RunHost(const HostOptions& options) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  AllowAllDescriptors();
  StartLog(options.name);
  const WallClock::time_point began = WallClock::now();

  AwaitEarlierEngine();

  // Whatever can be refused comes before the journal, which deposes this host's last process.
  const absl::StatusOr<FileDescriptor> lock = LockFile(options.dir / "lock", /*wait=*/false);
  RETURN_IF_ERROR(WithContext(lock.status(), "another host may be using this folder"));
  ASSIGN_OR_RETURN(const Credentials credentials, Credentials::Load(options.tls_dir, Role::kHost));
  ASSIGN_OR_RETURN(const Credentials for_etcd, Credentials::Load(options.tls_dir, Role::kEtcd));
  AwaitEtcd(options, for_etcd, stop_signals);
  static Daemon& daemon = *new Daemon;
  RETURN_IF_ERROR(daemon.server.Listen(options.listen, credentials.ForServer()));
  if (!options.web.empty()) {
    ASSIGN_OR_RETURN(daemon.web, HttpServer::Listen(options.web, &credentials));
  }
  ASSIGN_OR_RETURN(std::unique_ptr<Store> store,
                   Store::Open(options.dir / "store", {.spare_bytes = kSpareDiskBytes}));
  ASSIGN_OR_RETURN(daemon.journal, OpenJournal(options, for_etcd, daemon));
  daemon.peers = std::make_unique<Peers>(*daemon.journal, credentials);

  RETURN_IF_ERROR(OnLoop([&] {
    daemon.host = std::make_unique<Host>(options, *daemon.journal, *daemon.peers, std::move(store));
    RETURN_IF_ERROR(daemon.host->Start());
    daemon.watchdog.Start([] { return daemon.host->engine->pid(); });
    api::Serve(*daemon.host, daemon.server);
    if (daemon.web != nullptr) ServePages(*daemon.host, *daemon.web);
    return absl::OkStatus();
  }));
  spdlog::info("{} serves on {} after {:.3f} s", options.name, daemon.journal->host().address(),
               SecondsSince(began));

  int signal = 0;
  sigwait(&stop_signals, &signal);
  spdlog::info("checkpointing every cluster before stopping");
  const absl::Status stopped = OnLoop([] {
    daemon.stopping = true;
    daemon.server.Close();
    return daemon.host->Stop();
  });
  if (!stopped.ok()) spdlog::error("the next start will need a replay: {}", stopped.ToString());
  Exit(stopped.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace coppice
