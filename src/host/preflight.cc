#include "host/preflight.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/file.h"
#include "coppice/v1/coppice.grpc.pb.h"
#include "host/rpc/errors.h"
#include "host/rpc/loop.h"
#include "host/rpc/timings.h"
#include "host/stopping.h"
#include "tree/etcd.h"
#include "tree/etcd_version.h"
#include "tree/fleet_id.h"
#include "tree/keys.h"
#include "tree/protocol.h"
#include "tree/rollback_detector.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

bool IsStoreEmpty(const HostOptions& options) {
  std::error_code error;
  for (std::filesystem::directory_iterator each(options.dir / "store", error), end;
       !error && each != end; each.increment(error)) {
    if (each->path().extension() == ".pack") return false;
  }
  return !error;
}

bool HasNoCopies(const HostOptions& options) {
  std::error_code unreadable;
  return exists(options.dir / "store", unreadable) ? IsStoreEmpty(options) : !unreadable;
}

// Rests for up to `pause`. A host that has not joined can give its copies to no other.
void ExitIfTold(const HostOptions& options, const sigset_t& stop_signals,
                std::chrono::milliseconds pause) {
  if (!AwaitStopSignal(stop_signals, pause)) return;
  Stopped stopped{.why_disk_is_needed = "it had not yet joined its fleet, and has copied nothing"};
  if (HasNoCopies(options)) stopped.why_disk_is_needed.reset();
  ExitAfterSignal(stopped);
}

// Without etcd there is nothing to answer with, so it is better not to listen at all.
void AwaitEtcd(const HostOptions& options, const Credentials& credentials,
               const sigset_t& stop_signals) {
  tree::Etcd etcd(options.etcd, credentials);
  // It may have come while this process, before it restarted, tried to open the journal.
  ExitIfTold(options, stop_signals, 0ms);
  for (int attempt = 0; !etcd.HasQuorum(); ++attempt) {
    if (attempt == 0) spdlog::warn("waiting for etcd at {}", fmt::join(options.etcd, ", "));
    ExitIfTold(options, stop_signals, 100ms);
  }
}

// The journal would wait too, but with clients' calls waiting behind it. Any other error is its to
// report.
void AwaitOtherHosts(const HostOptions& options, const Credentials& credentials,
                     const sigset_t& stop_signals) {
  tree::Etcd etcd(options.etcd, credentials);
  if (const auto voters = etcd.ListVoters(); !voters.ok() || voters->size() > 1) return;
  const auto detector = tree::RollbackDetector::Open(options.dir / kRevisionFile, options.name,
                                                     /*has_one_member=*/true);
  if (!detector.ok()) return;
  for (absl::Status last;;) {
    const absl::Status verdict = (*detector)->Check(etcd);
    if (!tree::WaitsForOtherHosts(verdict)) return;
    if (std::exchange(last, verdict) != verdict) spdlog::warn("{}", std::string(verdict.message()));
    ExitIfTold(options, stop_signals, 100ms);
  }
}

// Repeats a check for as long as etcd is out of reach.
absl::Status AwaitVerdict(const HostOptions& options, const Credentials& credentials,
                          const sigset_t& stop_signals,
                          absl::FunctionRef<absl::Status(tree::Etcd&)> check) {
  tree::Etcd etcd(options.etcd, credentials);
  while (true) {
    absl::Status status = check(etcd);
    if (!absl::IsUnavailable(status)) return status;
    ExitIfTold(options, stop_signals, 1s);
  }
}

// Waits while etcd's members have yet to be restarted with this release.
void AwaitCurrentEtcd(const HostOptions& options, const Credentials& credentials,
                      const sigset_t& stop_signals) {
  for (absl::Status last;;) {
    const absl::Status status = tree::CheckVersionsOfMembers(options.etcd, credentials);
    if (status.ok()) return;
    if (std::exchange(last, status) != status) spdlog::warn("{}", std::string(status.message()));
    ExitIfTold(options, stop_signals, 1s);
  }
}

// Waits until no other host runs a build that this one cannot serve beside.
absl::Status AwaitSameProtocol(const HostOptions& options, const Credentials& credentials,
                               const sigset_t& stop_signals) {
  tree::Etcd etcd(options.etcd, credentials);
  for (absl::Status last;;) {
    absl::Status status = tree::CheckMayJoin(etcd, options.name);
    if (!absl::IsUnavailable(status)) return status;
    if (std::exchange(last, status) != status) spdlog::warn("{}", std::string(status.message()));
    ExitIfTold(options, stop_signals, 1s);
  }
}

// This process has locked its folder, so one that answers to its name has another. To depose that
// would take its clusters from the disk that has them, and so would taking its name while it is
// down.
absl::Status CheckNameIsFree(const HostOptions& options, const Credentials& credentials,
                             const Credentials& for_etcd, const sigset_t& stop_signals) {
  if (!options.is_named_after_dir) return absl::OkStatus();
  const tree::KeyRange ranges[] = {{tree::keys::Of(tree::keys::kHosts, options.name)},
                                   {tree::keys::Of(tree::keys::kAlive, options.name)}};
  tree::Etcd etcd(options.etcd, for_etcd);
  auto found = etcd.Read(ranges);
  for (; absl::IsUnavailable(found.status()); found = etcd.Read(ranges)) {
    ExitIfTold(options, stop_signals, 1s);
  }
  tree::Host other;
  // The journal reports any other error.
  if (!found.ok() || found->records.empty() || !other.ParseFromString(found->records[0].value())) {
    return absl::OkStatus();
  }
  absl::Status taken = absl::AlreadyExistsError(fmt::format(
      "A host at {0}, in {1}, has the name '{2}', which this one has from its {3}. Give the "
      "newer of the two a --name, or --advertise. To take that host's place, give this one "
      "--name={2}.",
      other.address(), other.dir(), options.name,
      options.advertise.empty() ? "folder" : "address"));
  // An empty folder is that host's new disk only if it is where the old one was.
  const bool is_same_folder = other.dir() == PrintableText(options.dir);
  const bool is_same_machine =
      other.address().starts_with(options.listen.substr(0, options.listen.rfind(':') + 1));
  std::error_code unreadable;
  const bool is_empty = !exists(options.dir / "store", unreadable) || IsStoreEmpty(options);
  if (options.advertise.empty() && is_empty && !(is_same_folder && is_same_machine)) return taken;
  if (found->records.size() < 2) return absl::OkStatus();
  const auto stub = v1::Coppice::NewStub(credentials.ConnectToHost(other.address()));
  const auto is_namesake = [&](const v1::Host& host) {
    return host.name() == options.name && host.serving();
  };
  // If this folder has taken the place of that host's, the host is about to notice, and to stop.
  // Any other has shown by one answer that the name is its own, whatever becomes of it next.
  const auto pid = static_cast<pid_t>(other.pid());
  const bool may_be_replaced =
      other.dir() == PrintableText(options.dir) && pid != getpid() && kill(pid, 0) == 0;
  for (const auto end = WallClock::now() + 3s; WallClock::now() < end;) {
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + 3s);
    v1::HostsRequest request;
    request.set_this_host_only(true);
    v1::HostsReply reply;
    stub->Hosts(&context, request, &reply);
    if (std::ranges::none_of(reply.hosts(), is_namesake)) return absl::OkStatus();
    if (!may_be_replaced) break;
    std::this_thread::sleep_for(100ms);
  }
  return taken;
}

// Lets the lease lapse, for as long as another host is alive that could adopt this one's clusters.
void StayAway(const HostOptions& options, const Credentials& credentials,
              const sigset_t& stop_signals) {
  tree::Etcd etcd(options.etcd, credentials);
  const auto is_alone = [&] {
    const auto alive = etcd.Read(tree::KeyRange::Under(tree::keys::kAlive));
    return alive.ok() && std::ranges::all_of(alive->records, [&](const tree::KeyValue& record) {
             return record.key() == tree::keys::Of(tree::keys::kAlive, options.name);
           });
  };
  if (is_alone()) return;
  spdlog::warn("this host keeps failing. It waits {} s, so that others can take its clusters",
               timings().stay_away.count());
  const WallClock::time_point end = WallClock::now() + timings().stay_away;
  while (WallClock::now() < end && !is_alone()) {
    ExitIfTold(options, stop_signals, 1s);
  }
}

}  // namespace

absl::StatusOr<FileDescriptor> KeepEarlierReleasesOut(const std::filesystem::path& path,
                                                      FileDescriptor lock) {
  if (unlink(path.c_str()) != 0) return lock;  // It is a folder already, or the disk is failing.
  WriteFile(path / "README",
            "A `coppice` that cannot lock this is older than the one that last used this host's "
            "folder, and would misread it. Install that release, or a later one.\n")
      .IgnoreError();
  return LockFile(path, /*wait=*/false);
}

absl::Status Preflight(const HostOptions& options, const Credentials& credentials,
                       const Credentials& for_etcd, const ShortLives& short_lives,
                       const sigset_t& stop_signals) {
  AwaitEtcd(options, for_etcd, stop_signals);
  // Before the rollback detector, which would take another fleet's etcd for an old one, and stop
  // that fleet.
  RETURN_IF_ERROR(AwaitVerdict(options, for_etcd, stop_signals, [&](tree::Etcd& etcd) {
    return tree::CheckFleetId(etcd, options.dir, IsStoreEmpty(options));
  }));
  RETURN_IF_ERROR(AwaitSameProtocol(options, for_etcd, stop_signals));
  AwaitCurrentEtcd(options, for_etcd, stop_signals);
  RETURN_IF_ERROR(CheckNameIsFree(options, credentials, for_etcd, stop_signals));
  // After the other refusals, since it may take the only place from another host.
  RETURN_IF_ERROR(AwaitVerdict(options, for_etcd, stop_signals, [&](tree::Etcd& etcd) {
    return tree::CheckHostMayJoin(etcd, options.name);
  }));
  AwaitOtherHosts(options, for_etcd, stop_signals);
  if (short_lives.are_too_many()) {
    StayAway(options, for_etcd, stop_signals);
    short_lives.Clear();
  }
  return absl::OkStatus();
}

}  // namespace coppice
