// Starting the members of an etcd that are all on this machine.

#include <algorithm>
#include <map>

#include "base/fault_point.h"
#include "tree/etcd.h"
#include "tree/local_etcd.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

bool Runs(const LocalEtcd& member) { return member.daemon().pid().has_value(); }

absl::Status NoQuorumError(std::span<const LocalEtcd> members) {
  std::vector<std::string> folders;
  for (const LocalEtcd& member : members) {
    if (!Runs(member)) folders.push_back(member.dir());
  }
  if (folders.empty()) return absl::FailedPreconditionError("etcd runs, but has no quorum.");
  return absl::FailedPreconditionError(
      fmt::format("etcd has no quorum, and there is no data in {}. Put it back. If it is gone for "
                  "good, keep this folder, whose other members and hosts hold all that is left, "
                  "and begin a new fleet in another.",
                  fmt::join(folders, " or ")));
}

}  // namespace

absl::Status LocalEtcd::RegainQuorum(std::span<LocalEtcd> members, const Credentials& tls,
                                     Daemon::Lifetime lifetime, Leave leave) {
  Etcd etcd(members[0].options_.members, tls);
  const bool is_new = std::ranges::all_of(members, &LocalEtcd::is_founder);
  const size_t wanted = is_new ? members.size() : members.size() / 2 + 1;
  const auto running = [&] { return static_cast<size_t>(std::ranges::count_if(members, Runs)); };
  const auto enough_run = [&] {
    return running() >= wanted && etcd.AwaitQuorum(4 * kElectionTime, [] { return true; });
  };
  std::map<const LocalEtcd*, std::optional<EtcdLog>> logs;
  const auto all_but = [&](const LocalEtcd& member) {
    std::vector<Standing> others;
    for (const LocalEtcd& other : members) {
      if (&other != &member) others.push_back({logs[&other], Runs(other)});
    }
    return others;
  };
  if (enough_run() || (running() > 0 && etcd.HasQuorum())) return absl::OkStatus();

  // No process may go on counting on what a stopped member promised it, and may have forgotten.
  for (LocalEtcd& member : members) member.daemon().Kill();
  // Each log is read once. None changes until a leader is elected, and that leader has every write.
  std::vector<std::pair<EtcdLogEnd, LocalEtcd*>> in_turn;
  for (LocalEtcd& member : members) {
    ASSIGN_OR_RETURN(logs[&member], member.ReadLog());
    in_turn.emplace_back(logs[&member].value_or(EtcdLog()).end, &member);
  }
  // Longest log first, so that no more are needed than may resume.
  if (!BugPlanted("etcd.any_majority")) std::ranges::sort(in_turn, std::greater());
  std::vector<LocalEtcd*> resumed;
  for (const auto& [end, member] : in_turn) {
    if (enough_run()) return absl::OkStatus();
    const absl::Status status = member->StandInIfNeeded(logs[member], all_but(*member), leave);
    if (!status.ok()) {
      if (!absl::IsDataLoss(status)) return WithContext(status, member->dir().string());
      continue;  // It has no vote, and NoQuorumError names its folder.
    }
    if (!HasVote({logs[member]}, all_but(*member))) continue;
    // If those who run have made no quorum, one of them has no vote, and may be in the way.
    for (const LocalEtcd& other : members) {
      if (MayResume({logs[member]}, all_but(*member))) break;
      if (!IsBehind({logs[&other]}, all_but(other))) continue;
      other.Stop();
      if (std::erase(resumed, &other) == 0) continue;
      for (LocalEtcd* rest : resumed) {  // One of them may hold the vote of the one that stopped.
        rest->daemon().Kill();
        RETURN_IF_ERROR(rest->Resume(lifetime));
      }
    }
    if (!MayResume({logs[member]}, all_but(*member))) continue;
    RETURN_IF_ERROR(member->Resume(lifetime));
    resumed.push_back(member);
  }
  if (etcd.AwaitQuorum(resumed.size() >= wanted ? 60s : 2 * kElectionTime,
                       [&] { return !resumed.empty() && running() == resumed.size(); })) {
    return absl::OkStatus();
  }
  for (const LocalEtcd* member : resumed) {
    if (!Runs(*member)) return member->daemon().AwaitServing([] { return false; }, 0s);
  }
  return NoQuorumError(members);
}

absl::Status LocalEtcd::StartAll(std::span<LocalEtcd> members, Daemon::Lifetime lifetime,
                                 Leave leave) {
  ASSIGN_OR_RETURN(const Credentials tls, members[0].credentials());
  std::vector<std::optional<pid_t>> before;
  for (const LocalEtcd& member : members) before.push_back(member.daemon().pid());
  RETURN_IF_ERROR(RegainQuorum(members, tls, lifetime, leave));
  std::vector<LocalEtcd*> stopped;
  for (size_t i = 0; i < members.size(); ++i) {
    if (!before[i] || members[i].daemon().pid() != before[i]) stopped.push_back(&members[i]);
  }
  // etcd takes one learner at a time, so any that resumed as one come first.
  std::ranges::stable_partition(stopped, [](auto* member) { return !!member->daemon().pid(); });
  for (LocalEtcd* member : stopped) {
    if (!member->daemon().pid()) RETURN_IF_ERROR(member->Rejoin(tls, lifetime));
    RETURN_IF_ERROR(member->AwaitVote(tls, 60s));
  }
  return absl::OkStatus();
}

}  // namespace coppice::tree
