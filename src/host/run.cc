#include "host/run.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include "base/file.h"
#include "host/api.h"

namespace coppice {
namespace {

// Nothing is unwound. Every other way out of this process is a crash, which must be safe anyway.
[[noreturn]] void Exit(int code) {
  spdlog::default_logger()->flush();
  std::_Exit(code);
}

std::optional<tree::Node> Copy(const tree::Node* node) {
  return node == nullptr ? std::nullopt : std::optional(*node);
}

// `host` is null until the journal has loaded the tree.
absl::StatusOr<std::unique_ptr<tree::Journal>> OpenJournal(const HostOptions& options, int port,
                                                           const std::unique_ptr<Host>& host) {
  tree::JournalOptions journal{.etcd = options.etcd};
  ASSIGN_OR_RETURN(journal.credentials, Credentials::Load(options.tls_dir, Role::kEtcd));
  journal.host.set_name(options.name);
  journal.host.set_address(
      fmt::format("{}:{}", options.listen.substr(0, options.listen.rfind(':')), port));
  if (!options.advertise.empty()) journal.host.set_address(options.advertise);
  journal.host.set_pid(getpid());
  journal.host.set_dir(options.dir);
  journal.host.set_budget_bytes(options.memory_bytes);
  journal.host.set_cores(options.threads != 0 ? options.threads
                                              : std::thread::hardware_concurrency());
  journal.on_change = [&host](const tree::Node* before, const tree::Node* after, int64_t revision) {
    Post([&host, before = Copy(before), after = Copy(after), revision] {
      if (host != nullptr) host->OnChange(before, after, revision);
    });
  };
  journal.on_deposed = [] {
    spdlog::critical("another process has taken this host's name or its clusters");
    Exit(EXIT_FAILURE);
  };
  return tree::Journal::Open(std::move(journal));
}

// What has threads of its own, and so is never destroyed.
struct Daemon {
  RpcServer server;
  std::unique_ptr<tree::Journal> journal;
  std::unique_ptr<Peers> peers;
  std::unique_ptr<Host> host;
};

}  // namespace

absl::Status RunHost(const HostOptions& options) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::flush_on(spdlog::level::info);
  const WallClock::time_point began = WallClock::now();

  // Whatever can be refused comes before the journal, which deposes this host's last process.
  const absl::StatusOr<FileDescriptor> lock = LockFile(options.dir / "lock", /*wait=*/false);
  RETURN_IF_ERROR(WithContext(lock.status(), "another host may be using this folder"));
  ASSIGN_OR_RETURN(const Credentials credentials, Credentials::Load(options.tls_dir, Role::kHost));
  static Daemon& daemon = *new Daemon;
  RETURN_IF_ERROR(daemon.server.Listen(options.listen, credentials.ForServer()));
  ASSIGN_OR_RETURN(std::unique_ptr<Store> store, Store::Open(options.dir / "store"));
  ASSIGN_OR_RETURN(daemon.journal, OpenJournal(options, daemon.server.port(), daemon.host));
  daemon.peers = std::make_unique<Peers>(*daemon.journal, credentials);

  RETURN_IF_ERROR(OnLoop([&] {
    daemon.host = std::make_unique<Host>(options, *daemon.journal, *daemon.peers, std::move(store));
    RETURN_IF_ERROR(daemon.host->Start());
    api::Serve(*daemon.host, daemon.server);
    return absl::OkStatus();
  }));
  spdlog::info("{} serves on {} after {:.3f} s", options.name, daemon.journal->host().address(),
               SecondsSince(began));

  int signal = 0;
  sigwait(&stop_signals, &signal);
  spdlog::info("checkpointing every cluster before stopping");
  const absl::Status stopped = OnLoop([] {
    daemon.server.Close();
    return daemon.host->Stop();
  });
  if (!stopped.ok()) spdlog::error("the next start will need a replay: {}", stopped.ToString());
  Exit(stopped.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace coppice
