// When a member may vote on what its own disk holds.

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <thread>

#include "base/fault_point.h"
#include "tree/etcd.h"
#include "tree/local_etcd.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Several elections' time. Members that have a quorum among them have a leader by then.
constexpr auto kElectionTime = 5s;

size_t MajorityOf(size_t members) { return members / 2 + 1; }

bool AwaitQuorum(Etcd& etcd, Clock::duration limit, const std::function<bool()>& hopeful) {
  const Clock::time_point deadline = Clock::now() + limit;
  for (; hopeful() && Clock::now() < deadline; std::this_thread::sleep_for(10ms)) {
    if (etcd.HasQuorum()) return true;
  }
  return false;
}

// The etcd of a supervisor that has just been killed dies a moment after it.
absl::Status AwaitFreeAddress(const std::string& address) {
  const Clock::time_point deadline = Clock::now() + 5s;
  while (absl::IsFailedPrecondition(CheckAddressIsFree(address)) && Clock::now() < deadline) {
    std::this_thread::sleep_for(20ms);
  }
  return CheckAddressIsFree(address);
}

absl::Status NoQuorumError(std::span<const LocalEtcd> members) {
  std::vector<std::string> folders;
  for (const LocalEtcd& member : members) {
    if (!member.daemon().pid()) folders.push_back(member.dir());
  }
  if (folders.empty()) return absl::FailedPreconditionError("etcd runs, but has no quorum.");
  return absl::FailedPreconditionError(
      fmt::format("etcd has no quorum, and there is no data in {}. Put it back, or remove the "
                  "fleet's folder to begin a new fleet.",
                  fmt::join(folders, " or ")));
}

}  // namespace

// A leader needs every vote of a bare majority, so its log is no older than the best among them.
// With the longest log in that majority nothing is lost, whichever minority has been rolled back.
absl::Status LocalEtcd::RegainQuorum(std::span<LocalEtcd> members, const Credentials& tls,
                                     Daemon::Lifetime lifetime) {
  const auto runs = [](const LocalEtcd& member) { return member.daemon().pid().has_value(); };
  const auto running = [&] { return static_cast<size_t>(std::ranges::count_if(members, runs)); };
  Etcd etcd(members[0].options_.members, tls);
  const bool is_new = std::ranges::all_of(members, &LocalEtcd::is_founder);
  const size_t wanted = is_new ? members.size() : MajorityOf(members.size());
  if (running() >= wanted && etcd.HasQuorum()) return absl::OkStatus();

  std::vector<std::pair<EtcdLogEnd, LocalEtcd*>> stopped;
  for (LocalEtcd& member : members) {
    if (runs(member)) continue;
    if (const auto end = member.log_end()) stopped.emplace_back(*end, &member);
  }
  if (!BugPlanted("etcd.any_majority")) std::ranges::sort(stopped, std::greater());
  for (const auto& [end, member] : stopped) {
    if (running() >= wanted && AwaitQuorum(etcd, 4 * kElectionTime, [] { return true; })) {
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(member->Resume(lifetime));
  }
  const size_t started = running();
  if (AwaitQuorum(etcd, started >= wanted ? 60s : 2 * kElectionTime,
                  [&] { return started > 0 && running() == started; })) {
    return absl::OkStatus();
  }
  for (const auto& [end, member] : stopped) {
    if (!runs(*member)) return member->daemon().AwaitServing([] { return false; }, 0s);
  }
  return NoQuorumError(members);
}

absl::Status LocalEtcd::StartAll(std::span<LocalEtcd> members, Daemon::Lifetime lifetime) {
  ASSIGN_OR_RETURN(const Credentials tls, members[0].credentials());
  std::vector<LocalEtcd*> stopped;
  for (LocalEtcd& member : members) {
    if (!member.daemon().pid()) stopped.push_back(&member);
  }
  RETURN_IF_ERROR(RegainQuorum(members, tls, lifetime));
  // etcd takes one learner at a time, so any that resumed as one come first.
  std::ranges::stable_partition(stopped, [](auto* member) { return !!member->daemon().pid(); });
  for (LocalEtcd* member : stopped) {
    if (!member->daemon().pid()) RETURN_IF_ERROR(member->Rejoin(tls, lifetime));
    RETURN_IF_ERROR(member->AwaitVote(tls));
  }
  return absl::OkStatus();
}

absl::Status LocalEtcd::Supervise(bool distrust_disk, const std::function<bool()>& stop) {
  constexpr auto kLifetime = Daemon::Lifetime::kDiesWithThisThread;
  ASSIGN_OR_RETURN(const Credentials tls, credentials());
  RETURN_IF_ERROR(AwaitFreeAddress(options_.listen));
  const auto others_have_quorum = [&](Clock::duration patience) {
    if (Others().empty()) return false;
    Etcd others(Others(), tls);
    return AwaitQuorum(others, patience, std::not_fn(stop));
  };
  // A member that is cut off cannot tell whether the others have a quorum, so it waits.
  const auto reaches_majority = [&] {
    const size_t reached = std::ranges::count_if(Others(), MachineAnswers);
    return reached + 1 >= MajorityOf(options_.members.size());
  };
  const auto start = [&]() -> absl::Status {
    const bool in_touch = reaches_majority();
    if (others_have_quorum(is_founder() ? Clock::duration(1ms) : kElectionTime)) {
      spdlog::info("The others have a quorum. Rejoining them as a learner.");
      RETURN_IF_ERROR(Rejoin(tls, kLifetime));
      distrust_disk = false;
      return absl::OkStatus();
    }
    const std::optional<EtcdLogEnd> end = log_end();
    if (!end || distrust_disk) {
      return absl::UnavailableError(
          "This member has no data to vote on, so it waits for the others to have a quorum. (The "
          "members of a new etcd need `coppice etcd --found` first.)");
    }
    if (!in_touch || !reaches_majority()) {
      return absl::UnavailableError("Most members are out of reach. Waiting for them.");
    }
    spdlog::info("There is no quorum. Resuming from the disk: term {}, entry {}.", end->term,
                 end->index);
    return Resume(kLifetime);
  };

  bool votes = false;
  for (absl::Status last; !stop(); std::this_thread::sleep_for(200ms)) {
    if (daemon_.pid() && votes) continue;
    waitpid(-1, nullptr, WNOHANG);
    absl::Status status = daemon_.pid() ? absl::OkStatus() : start();
    if (status.ok()) status = AwaitVote(tls, stop);
    votes = status.ok();
    if (votes && !stop()) spdlog::info("{} votes and serves.", address());
    if (!votes && status != last) spdlog::warn("{}", std::string(status.message()));
    last = status;
  }
  Stop();
  return absl::OkStatus();
}

}  // namespace coppice::tree
