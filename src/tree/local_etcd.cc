#include "tree/local_etcd.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <csignal>

#include "base/file.h"
#include "base/units.h"
#include "tree/etcd.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr char kFounderMark[] = "founder";
constexpr char kReservedTerm[] = "reserved-term";
constexpr char kData[] = "member";  // All that etcd keeps is in this folder.

std::string PeerAddressOf(const std::string& address) { return PortsAbove(address, 1); }
std::string PeerUrlOf(const std::string& address) { return "https://" + PeerAddressOf(address); }

// etcd wants a name for each member. One made of its URL is known to all without asking.
std::string NameOf(const std::string& peer_url) { return peer_url.substr(peer_url.rfind('/') + 1); }

}  // namespace

LocalEtcd::LocalEtcd(Options options)
    : options_(std::move(options)), daemon_(options_.name, options_.pid_file, options_.log_file) {}

LocalEtcd LocalEtcd::InFolder(const fs::path& folder, const std::vector<std::string>& members,
                              size_t index, uint64_t quota_bytes) {
  const std::string name = fmt::format("etcd{}", index);
  return LocalEtcd({.name = name,
                    .address = members[index],
                    .listen = members[index],
                    .members = members,
                    .dir = folder / "etcd" / name,
                    .tls_dir = folder / "tls",
                    .pid_file = folder / "run" / (name + ".pid"),
                    .log_file = folder / "logs" / (name + ".log"),
                    .quota_bytes = quota_bytes});
}

absl::StatusOr<LocalEtcd> LocalEtcd::Prepare(const fs::path& folder, uint64_t quota_bytes) {
  RETURN_IF_ERROR(Credentials::Issue(folder / "tls"));
  ASSIGN_OR_RETURN(const std::string address, FreeLoopbackAddress());
  LocalEtcd member = InFolder(folder, {address}, 0, quota_bytes);
  RETURN_IF_ERROR(member.Found());
  return member;
}

absl::StatusOr<Credentials> LocalEtcd::credentials() const {
  return Credentials::Load(options_.tls_dir, Role::kEtcd);
}

absl::Status LocalEtcd::Found() const {
  std::error_code ignored;
  if (fs::exists(dir() / kData, ignored)) {
    return absl::FailedPreconditionError(
        fmt::format("{} has a member's data already. Use an empty folder.", dir().string()));
  }
  return WriteFileAtomically(dir() / kFounderMark, "");
}

bool LocalEtcd::is_founder() const {
  std::error_code unknown;
  return fs::exists(dir() / kFounderMark, unknown) && !fs::exists(dir() / kData / "wal", unknown) &&
         !unknown;
}

absl::StatusOr<std::optional<EtcdLog>> LocalEtcd::ReadLog() const {
  if (is_founder()) return EtcdLog();
  return ReadEtcdLog(dir() / kData);
}

absl::StatusOr<uint64_t> LocalEtcd::ReadReservedTerm() const {
  const absl::StatusOr<std::string> text = ReadFile(dir() / kReservedTerm);
  if (absl::IsNotFound(text.status())) return 0;
  RETURN_IF_ERROR(text.status());
  if (uint64_t term = 0; absl::SimpleAtoi(*text, &term)) return term;
  return absl::FailedPreconditionError((dir() / kReservedTerm).string() + " is damaged");
}

absl::Status LocalEtcd::ReserveTerm(uint64_t term) const {
  ASSIGN_OR_RETURN(const uint64_t reserved, ReadReservedTerm());
  return WriteFileAtomically(dir() / kReservedTerm, fmt::format("{}\n", std::max(reserved, term)));
}

absl::Status LocalEtcd::RaiseTerm(uint64_t term) const {
  return RaiseEtcdTerm(dir() / kData, term);
}

std::vector<std::string> LocalEtcd::Others() const {
  std::vector<std::string> others = options_.members;
  std::erase(others, address());
  return others;
}

absl::Status LocalEtcd::Resume(Daemon::Lifetime lifetime) {
  std::vector<std::string> peer_urls;
  std::ranges::transform(options_.members, std::back_inserter(peer_urls), PeerUrlOf);
  return Launch(peer_urls, is_founder(), lifetime);
}

absl::Status LocalEtcd::Rejoin(const Credentials& tls, Daemon::Lifetime lifetime) {
  RETURN_IF_ERROR(CheckAddressIsFree(options_.listen));
  ASSIGN_OR_RETURN(const auto peer_urls, Etcd(Others(), tls).Readmit(PeerUrlOf(address())));
  RETURN_IF_ERROR(Erase());
  return Launch(peer_urls, /*is_new=*/false, lifetime);
}

absl::Status LocalEtcd::StandInIfNeeded(std::optional<EtcdLog>& log,
                                        std::span<const Standing> others, Leave leave) const {
  const std::optional<Vacancy> vacancy = FindVacancy(PeerUrlOf(address()), {log}, others);
  if (!vacancy) return absl::OkStatus();
  if (!vacancy->loses_nothing && !leave.accept_loss) {
    return absl::DataLossError(
        "So many of etcd's members have lost their data that the rest may lack a confirmed write. "
        "Put the data back. If it is gone for good, see `coppice etcd --accept-loss`.");
  }
  if (!leave.stand_in && !leave.accept_loss) {
    return absl::FailedPreconditionError(
        "etcd can have no quorum without the vote of a member that has lost its data. The others "
        "have every confirmed write. To let it vote before it has caught up, start it with "
        "--stand-in.");
  }
  RETURN_IF_ERROR(Erase());
  RETURN_IF_ERROR(WriteBlankEtcdLog(dir() / kData, vacancy->identity));
  ASSIGN_OR_RETURN(log, ReadLog());
  return absl::OkStatus();
}

absl::Status LocalEtcd::Erase() const {
  std::error_code error;
  fs::remove(dir() / kFounderMark, error);
  fs::remove_all(dir() / kData, error);
  return absl::ErrnoToStatus(error.value(), "Cannot empty " + dir().string());
}

absl::Status LocalEtcd::AwaitVote(const Credentials& tls, std::chrono::seconds timeout,
                                  const std::function<bool()>& stop) const {
  Etcd self({address()}, tls);
  Etcd all(options_.members, tls);
  const auto votes = [&] {
    if (stop()) return true;
    return (Others().empty() || all.Promote(PeerUrlOf(address())).ok()) && self.HasQuorum();
  };
  RETURN_IF_ERROR(daemon_.AwaitServing(votes, timeout));
  std::error_code ignored;
  if (!is_founder()) fs::remove(dir() / kFounderMark, ignored);
  return absl::OkStatus();
}

absl::Status LocalEtcd::Launch(const std::vector<std::string>& peer_urls, bool is_new,
                               Daemon::Lifetime lifetime) {
  for (const std::string& address : {options_.listen, PeerAddressOf(options_.listen)}) {
    RETURN_IF_ERROR(WithContext(CheckAddressIsFree(address), "Cannot start " + options_.name));
  }
  std::vector<std::string> members;
  members.reserve(peer_urls.size());
  for (const std::string& url : peer_urls) members.push_back(NameOf(url) + "=" + url);
  const fs::path bundled = fs::read_symlink("/proc/self/exe").replace_filename("etcd");
  std::error_code ignored;
  // A lone member has nobody to wait for, and otherwise idles for a second at each start.
  const int heartbeat_ms = Others().empty() ? 20 : 100;
  std::vector<std::string> command = {
      fs::exists(bundled, ignored) ? bundled : "etcd",
      "--name=" + NameOf(PeerUrlOf(address())),
      "--data-dir=" + dir().string(),
      "--listen-client-urls=https://" + options_.listen,
      "--advertise-client-urls=https://" + address(),
      "--listen-peer-urls=" + PeerUrlOf(options_.listen),
      "--initial-advertise-peer-urls=" + PeerUrlOf(address()),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", is_new ? "new" : "existing"),
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=warn",
      fmt::format("--heartbeat-interval={}", heartbeat_ms),
      fmt::format("--election-timeout={}", 10 * heartbeat_ms),
      // So that a member that was paused or cut off does not unseat the leader when it returns.
      "--pre-vote",
      // It would refuse a learner while any other member is down. Ours never cost the quorum.
      "--strict-reconfig-check=false",
      // A peer is known by its certificate, whichever of its machine's addresses it calls from.
      "--experimental-peer-skip-client-san-verification",
      // These bound its memory, its disk and the time that it takes to restart.
      "--snapshot-count=5000",
      "--max-snapshots=2",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", options_.quota_bytes),
  };
  ASSIGN_OR_RETURN(const Credentials tls, credentials());
  for (const std::string_view side : {"--", "--peer-"}) {
    command.push_back(fmt::format("{}client-cert-auth", side));
    command.push_back(fmt::format("{}trusted-ca-file={}/ca.pem", side, tls.dir().string()));
    command.push_back(fmt::format("{}cert-file={}/cert.pem", side, tls.dir().string()));
    command.push_back(fmt::format("{}key-file={}/key.pem", side, tls.dir().string()));
  }
  return daemon_.Start(command, lifetime, Daemon::Priority::kPrompt);
}

void LocalEtcd::Stop() const {
  daemon_.Signal(SIGTERM);
  daemon_.Signal(SIGCONT);
  if (!daemon_.AwaitExit(2s)) daemon_.Kill();  // Without a quorum it would linger, to no purpose.
}

}  // namespace coppice::tree
