#include "tree/local_etcd.h"

#include <csignal>

#include "base/units.h"
#include "tree/etcd.h"
#include "tree/keys.h"

namespace coppice::tree {

using namespace std::chrono_literals;

LocalEtcd::LocalEtcd(const std::filesystem::path& dir, std::string address,
                     std::string peer_address)
    : dir_(dir),
      address_(std::move(address)),
      peer_address_(std::move(peer_address)),
      daemon_("etcd", dir / "run/etcd.pid", dir / "logs/etcd.log") {}

absl::StatusOr<LocalEtcd> LocalEtcd::Prepare(const std::filesystem::path& dir) {
  RETURN_IF_ERROR(Credentials::Issue(dir / "tls"));
  ASSIGN_OR_RETURN(const std::string address, FreeLoopbackAddress());
  std::string peer_address = address;
  while (peer_address == address) {
    ASSIGN_OR_RETURN(peer_address, FreeLoopbackAddress());
  }
  return LocalEtcd(dir, address, peer_address);
}

absl::StatusOr<Credentials> LocalEtcd::credentials() const {
  return Credentials::Load(dir_ / "tls", Role::kEtcd);
}

absl::Status LocalEtcd::Start(Daemon::Lifetime lifetime) {
  ASSIGN_OR_RETURN(const Credentials tls, credentials());
  if (!daemon_.pid()) {
    RETURN_IF_ERROR(WithContext(CheckAddressIsFree(address_), "Cannot start etcd"));
    RETURN_IF_ERROR(WithContext(CheckAddressIsFree(peer_address_), "Cannot start etcd"));
    std::vector<std::string> command = {
        "etcd",
        "--name=etcd0",
        "--data-dir=" + (dir_ / "etcd").string(),
        "--listen-client-urls=https://" + address_,
        "--advertise-client-urls=https://" + address_,
        "--listen-peer-urls=https://" + peer_address_,
        "--initial-advertise-peer-urls=https://" + peer_address_,
        "--initial-cluster=etcd0=https://" + peer_address_,
        "--enable-grpc-gateway=false",
        "--logger=zap",
        "--log-level=warn",
        // A lone member has nobody to wait for, and otherwise idles for a second at each start.
        "--heartbeat-interval=20",
        "--election-timeout=200",
        // These bound its memory, its disk and the time that it takes to restart.
        "--snapshot-count=5000",
        "--max-snapshots=2",
        "--max-wals=2",
        fmt::format("--quota-backend-bytes={}", 8_GiB),
    };
    for (const std::string_view side : {"--", "--peer-"}) {
      command.push_back(fmt::format("{}client-cert-auth", side));
      command.push_back(fmt::format("{}trusted-ca-file={}/ca.pem", side, tls.dir().string()));
      command.push_back(fmt::format("{}cert-file={}/cert.pem", side, tls.dir().string()));
      command.push_back(fmt::format("{}key-file={}/key.pem", side, tls.dir().string()));
    }
    RETURN_IF_ERROR(daemon_.Start(command, lifetime));
  }
  Etcd client({address_}, tls);
  return daemon_.AwaitServing([&] { return client.Read(KeyRange{keys::kChanged}).ok(); }, 60s);
}

void LocalEtcd::Stop() const {
  daemon_.Signal(SIGTERM);
  daemon_.Signal(SIGCONT);
  if (!daemon_.AwaitExit(10s)) daemon_.Kill();
}

}  // namespace coppice::tree
