// When a member may vote on what its own disk holds.

#include <absl/random/random.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/fault_point.h"
#include "tree/disk_watch.h"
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

// Longest log first, so that no more are needed than may resume.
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
  const auto all_but = [&](const LocalEtcd* member) {
    std::vector<Standing> others;
    for (const LocalEtcd& other : members) {
      if (&other != member) others.push_back({other.log_end(), runs(other)});
    }
    return others;
  };
  if (!BugPlanted("etcd.any_majority")) std::ranges::sort(stopped, std::greater());
  for (const auto& [end, member] : stopped) {
    if (running() >= wanted && AwaitQuorum(etcd, 4 * kElectionTime, [] { return true; })) {
      return absl::OkStatus();
    }
    // If those who run have made no quorum, one of them has no vote, and may be in the way.
    for (const LocalEtcd& other : members) {
      if (MayResume({end}, all_but(member))) break;
      if (IsBehind({other.log_end()}, all_but(&other))) other.Stop();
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
  std::vector<bool> ran;
  for (const LocalEtcd& member : members) ran.push_back(member.daemon().pid().has_value());
  RETURN_IF_ERROR(RegainQuorum(members, tls, lifetime));
  std::vector<LocalEtcd*> stopped;
  for (size_t i = 0; i < members.size(); ++i) {
    if (!ran[i] || !members[i].daemon().pid()) stopped.push_back(&members[i]);
  }
  // etcd takes one learner at a time, so any that resumed as one come first.
  std::ranges::stable_partition(stopped, [](auto* member) { return !!member->daemon().pid(); });
  for (LocalEtcd* member : stopped) {
    if (!member->daemon().pid()) RETURN_IF_ERROR(member->Rejoin(tls, lifetime));
    RETURN_IF_ERROR(member->AwaitVote(tls, 60s));
  }
  return absl::OkStatus();
}

absl::Status LocalEtcd::CheckMayResume(const RollCall& roll_call) const {
  const absl::StatusOr<std::vector<Standing>> others = roll_call.Ask(Others());
  if (!others.ok()) {
    return absl::UnavailableError(fmt::format(
        "There is no quorum, and {}. Waiting for it, since it may hold a write that this disk has "
        "forgotten. If it is gone for good, see --trust-disk.",
        std::string(others.status().message())));
  }
  if (MayResume({log_end()}, *others)) return absl::OkStatus();
  return absl::UnavailableError("Waiting for members with longer logs to make a quorum.");
}

absl::Status LocalEtcd::Supervise(bool trust_disk, const std::function<bool()>& stop) {
  constexpr auto kLifetime = Daemon::Lifetime::kDiesWithThisThread;
  ASSIGN_OR_RETURN(const Credentials tls, credentials());
  RETURN_IF_ERROR(AwaitFreeAddress(options_.listen));
  std::atomic<bool> takes_part = false;
  ASSIGN_OR_RETURN(const auto roll_call, RollCall::Listen(options_.listen, tls, [&] {
                     return Standing{log_end(), takes_part};
                   }));
  const auto others_have_quorum = [&](Clock::duration patience) {
    if (Others().empty()) return false;
    Etcd others(Others(), tls);
    return AwaitQuorum(others, patience, std::not_fn(stop));
  };
  const auto start = [&]() -> absl::Status {
    takes_part = false;
    if (others_have_quorum(is_founder() ? Clock::duration(1ms) : kElectionTime)) {
      spdlog::info("The others have a quorum. Rejoining them as a learner.");
      takes_part = true;
      return Rejoin(tls, kLifetime);
    }
    const std::optional<EtcdLogEnd> end = log_end();
    if (!end) {
      return absl::UnavailableError(
          "This member has no data to vote on, so it waits for the others to have a quorum. (The "
          "members of a new etcd need `coppice etcd --found` first.)");
    }
    // Or two members that want the last place could keep each other out for ever.
    std::this_thread::sleep_for(1ms * absl::Uniform(absl::BitGen(), 0, 500));
    takes_part = true;
    if (!trust_disk) RETURN_IF_ERROR(CheckMayResume(*roll_call));
    spdlog::info("There is no quorum. Resuming from the disk: term {}, entry {}.", end->term,
                 end->index);
    return Resume(kLifetime);
  };
  // A learner, or a member that the others have replaced, takes a place and adds no vote.
  const auto is_in_the_way = [&] {
    const absl::StatusOr<std::vector<Standing>> others = roll_call->Ask(Others());
    return others.ok() && IsBehind({log_end()}, *others) && !others_have_quorum(1ms);
  };

  const std::jthread disk_watch = WatchDisk(address(), dir(), tls);
  bool votes = false;
  for (absl::Status last; !stop(); std::this_thread::sleep_for(200ms)) {
    if (daemon_.pid() && votes) continue;
    waitpid(-1, nullptr, WNOHANG);
    absl::Status status = daemon_.pid() ? absl::OkStatus() : start();
    takes_part = status.ok();
    if (status.ok()) {
      trust_disk = false;
      status = AwaitVote(tls, 4 * kElectionTime, stop);
    }
    votes = status.ok();
    if (!votes && daemon_.pid() && is_in_the_way()) Stop();
    if (votes && !stop()) spdlog::info("{} votes and serves.", address());
    if (!votes && status != last) spdlog::warn("{}", std::string(status.message()));
    last = status;
  }
  Stop();
  return absl::OkStatus();
}

}  // namespace coppice::tree
