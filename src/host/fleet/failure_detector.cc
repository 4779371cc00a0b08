#include "host/fleet/failure_detector.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "host/blobs/holders.h"
#include "host/fleet/failover_targets.h"
#include "tree/tree_store.h"

namespace coppice {
namespace {

// A rack may fail as a whole, and its hosts may have adjacent names.
constexpr size_t kMaxWatched = 4;
constexpr std::chrono::seconds kWarnLimit{1};
// A host that has refuted an accusation, and is still silent, may fail later.
constexpr int kMissesBetweenAccusations = 5;

}  // namespace

void FailureDetector::Look() {
  const WallClock::time_point began = WallClock::now();
  const std::vector<std::string> watched = Watched();
  std::erase_if(misses_,
                [&](const auto& entry) { return std::ranges::count(watched, entry.first) == 0; });
  InParallel(watched.size(), [&](size_t i) {
    const std::string& host = watched[i];
    if (peers_.Answers(host, kCallEvery)) {
      misses_.erase(host);
      return;
    }
    const int silent_for = ++misses_[host] - kMissesUntilSilent;
    if (silent_for == 0) Spawn([this, host] { Warn(host); });
    if (silent_for >= 0 && silent_for % kMissesBetweenAccusations == 0) {
      Spawn([this, host] { Accuse(host); });
    }
  });
  Sleep(began + kCallEvery - WallClock::now());
}

// If this or an expulsion fails, the lease still runs out.
void FailureDetector::Accuse(const std::string& silent) {
  if (WithEtcd([&] { return journal_.Accuse(silent); }).value_or(false)) ++accusations_;
}

void FailureDetector::ExpelOverdue() {
  if (!journal_.Health().ok()) return;
  const std::vector<Suspicions::Accusation> overdue = journal_.Read(
      [&](const tree::Tree& tree) { return suspicions_.Look(tree, WallClock::now()); });
  for (const Suspicions::Accusation& each : overdue) {
    if (!router_.IsWaitingFor(each.host)) continue;
    if (!WithEtcd([&] { return journal_.Expel(each.host, each.revision); }).value_or(false))
      continue;
    ++expulsions_;
    spdlog::warn("{} answers neither its peers nor etcd, so its lease was ended", each.host);
  }
}

std::vector<std::string> FailureDetector::Watched() const {
  const std::string& self = journal_.host().name();
  return journal_.Read([&](const tree::Tree& tree) {
    std::vector<std::string> watched;
    auto next = tree.hosts().upper_bound(self);
    for (size_t i = 0; i < tree.hosts().size() && watched.size() < kMaxWatched; ++i, ++next) {
      if (next == tree.hosts().end()) next = tree.hosts().begin();
      const std::string& name = next->first;
      if (name == self || !tree.IsAlive(name)) continue;
      const auto missed = misses_.find(name);
      if (tree.RunningOn(name).machines > 0) watched.push_back(name);
      if (missed == misses_.end() || missed->second < kMissesUntilSilent) break;
    }
    return watched;
  });
}

void FailureDetector::Warn(const std::string& silent) {
  const std::string& self = journal_.host().name();
  const std::set<std::string> shunned = peers_.Suspects();
  const std::set<std::string> busy = peer_loads_.Busy();
  peer::Warning warning;
  std::vector<std::string> others;
  journal_.Read([&](const tree::Tree& tree) {
    warning = PlanWarning(tree, silent, shunned, busy);
    for (const std::string& host : HostsToWarn(tree, warning)) {
      if (host != self && !shunned.contains(host)) others.push_back(host);
    }
  });
  spdlog::warn("{} is silent. Warning the heirs of its {} running clusters", silent,
               warning.heirs_size());
  // If no other host answers, it is this one that is cut off.
  bool heeded = false;
  const auto heed = [&] {
    if (!std::exchange(heeded, true)) speculation_.Begin(warning);
  };
  if (others.empty()) heed();
  InParallel(others.size(), [&](size_t i) {
    const auto reply = peers_.Call(others[i], &PeerStub::AsyncWarn, warning, {.limit = kWarnLimit});
    if (!absl::IsUnavailable(reply.status())) heed();
  });
}

peer::Warning PlanWarning(const tree::Tree& tree, const std::string& silent,
                          const std::set<std::string>& shunned, const std::set<std::string>& busy) {
  peer::Warning warning;
  warning.set_silent_host(silent);
  FailoverTargets heirs(tree, silent, shunned, busy);
  for (const tree::Node* node : tree.OwnedBy(silent)) {
    if (node->settings().paused() || warning.heirs_size() == tree::kMaxGroupSize) break;
    if (const auto heir = heirs.Choose(*node)) (*warning.mutable_heirs())[node->id()] = *heir;
  }
  return warning;
}

std::set<std::string> HostsToWarn(const tree::Tree& tree, const peer::Warning& warning) {
  std::set<std::string> hosts;
  for (const auto& [cluster, heir] : warning.heirs()) hosts.insert(heir);
  for (const auto& [name, host] : tree.hosts()) {
    if (tree.IsAlive(name) && name != warning.silent_host()) {
      hosts.insert(name);
      break;
    }
  }
  const std::vector<std::string> ring = holders::From(tree, warning.silent_host());
  for (const std::string& name : ring | std::views::reverse | std::views::take(PeerLoads::kCount)) {
    hosts.insert(name);
  }
  hosts.erase(warning.silent_host());
  return hosts;
}

}  // namespace coppice
