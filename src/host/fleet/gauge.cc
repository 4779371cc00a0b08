#include "host/fleet/gauge.h"

#include <algorithm>
#include <cmath>

#include "base/fault_point.h"

namespace coppice {
namespace {

constexpr double kLivePace = 0.95;
// For placement, a new cluster is taken to need the usual, and by twice this age the CPU that it is
// seen to use, or else a small part of the usual. Most of a group are idle long before its slowest
// rollout ends. They keep their memory, though, and the others' is still growing.
constexpr double kNewForSeconds = 10;
constexpr double kLeastPartOfUsual = 0.2;

// A cluster that needs more, such as one with a fork bomb, will not keep pace whatever it is given.
// Counting it in full would only let it turn others away.
constexpr double kLargestClaimCores = 2;

// In machine-seconds of use. It is a few rollouts' worth.
constexpr double kCommandMemory = 2000;
// So that one group of unusually hard work does not make every later fork look as hard.
constexpr double kMostCommandCoresPerMachine = 0.04;

double PartOfUsual(double age_seconds) {
  if (BugPlanted("seating.always_new")) return 1;
  return std::clamp(2 - age_seconds / kNewForSeconds, kLeastPartOfUsual, 1.0);
}

double Seconds(uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

}  // namespace

peer::Demand UsualDemand(const tree::Node& node) {
  return UsualDemand({node.machines_size(), static_cast<int64_t>(node.memory_bytes())});
}

Gauge::Gauge(const tree::Journal& journal, const Residents& residents, double overcommit)
    : journal_(journal),
      residents_(residents),
      overcommit_(overcommit),
      command_cores_(kCommandMemory, 0, kCommandMemory / 4) {}

void Gauge::OnChange(const std::optional<tree::Node>& before,
                     const std::optional<tree::Node>& after) {
  if (after && !after->pruned() && after->owner() == journal_.host().name()) {
    Open(*after);
  } else if (before) {
    accounts_.erase(before->id());
  }
}

Gauge::Account& Gauge::Open(const tree::Node& node) {
  const tree::Settings& settings = node.settings();
  const double background = settings.inherited_cores();
  const double commands = ExpectedCores(0, node.machines_size());
  const Account opened{.cpu = CpuAccount(background, commands),
                       .live = !settings.stepped(),
                       .in_use = !settings.paused()};
  return accounts_.try_emplace(node.id(), opened).first->second;
}

void Gauge::Update(Account& account, const tree::Node& node, const engine::ClusterStatus& status) {
  account.in_use = status.in_use() && !status.paused() && !status.idle();
  const Totals now{WallClock::now(), status.cpu_ns() - status.spun_ns(), status.spun_ns(),
                   status.position().instant_ns(), status.command_windows()};
  const std::optional<Totals> before = std::exchange(account.totals, now);
  // A recovery starts the totals again.
  if (!before || now.work_ns < before->work_ns || now.spun_ns < before->spun_ns ||
      now.instant_ns < before->instant_ns)
    return;
  const CpuAccount::Interval interval{
      .cpu_seconds = Seconds(now.work_ns - before->work_ns),
      .guest_seconds = Seconds(now.instant_ns - before->instant_ns),
      .wall_seconds = SecondsSince(before->taken),
      .ran_a_command = now.command_windows != before->command_windows,
      .spun_seconds = Seconds(now.spun_ns - before->spun_ns)};
  account.cpu.Add(interval);

  const double inherited = node.settings().inherited_cores();
  if (account.live && account.in_use && inherited > 0) {
    // An advance covers guest time in which its client gives no commands.
    const double seconds = std::min(interval.guest_seconds, interval.wall_seconds);
    command_cores_.Add(interval.cpu_seconds - inherited * interval.guest_seconds,
                       seconds * node.machines_size());
  }
}

absl::Status Gauge::Measure(EngineLink& engine) {
  engine::Request request;
  request.mutable_read_status()->set_all_clusters(true);
  ASSIGN_OR_RETURN(const engine::Reply reply, engine.Call(std::move(request)));

  std::unordered_map<uint64_t, const engine::ClusterStatus*> by_id;
  for (const engine::ClusterStatus& status : reply.status().clusters()) {
    by_id[status.cluster()] = &status;
  }

  troubled_.clear();
  // One that is quarantined, or cannot be recovered, stays on this host and does not run.
  for (auto& [id, account] : accounts_)
    account.in_use &= SecondsSince(account.opened) < kNewForSeconds;
  for (const ResidentPtr& cluster : residents_.AllOpen()) {
    const absl::StatusOr<tree::Node> node = journal_.Get(cluster->id());
    if (!node.ok() || !by_id.contains(cluster->engine_id())) continue;
    const engine::ClusterStatus& status = *by_id[cluster->engine_id()];
    const bool behind = !status.paused() && status.pace() > 0 && status.pace() < kLivePace;
    if (behind || !status.stalled().empty()) troubled_[cluster->id()] = status;
    Account& account = Open(*node);
    Update(account, *node, status);

    const peer::Demand usual = node->settings().paused() ? peer::Demand() : UsualDemand(*node);
    const double bytes = static_cast<double>(status.memory().resident_bytes());
    const double cores = status.paused() || status.idle()
                             ? 0
                             : std::min<double>(account.wanted_cores(), node->machines_size());
    const double part = PartOfUsual(SecondsSince(account.opened));
    account.excess.set_cores(std::max(cores, part * usual.cores()) - usual.cores());
    account.excess.set_bytes(std::max(bytes - usual.bytes(), 0.0));
  }
  return absl::OkStatus();
}

peer::Load Gauge::load() const {
  peer::Load load =
      journal_.Read([&](const tree::Tree& tree) { return UsualLoad(tree, journal_.host()); });
  Correct(load, excess());
  Add(*load.mutable_demand(), promised_);
  return load;
}

peer::Demand Gauge::excess() const {
  peer::Demand total;
  for (const auto& [id, account] : accounts_) {
    if (residents_.Find(id) != nullptr) Add(total, account.excess);
  }
  return total;
}

peer::Demand Gauge::DemandOfCopy(const tree::Node& node) const {
  peer::Demand demand = UsualDemand(node);
  if (const auto found = accounts_.find(node.id()); found != accounts_.end()) {
    const double cores = std::min<double>(found->second.wanted_cores(), node.machines_size());
    demand.set_cores(std::max(demand.cores(), cores));
  }
  return demand;
}

CpuBalance Gauge::balance() const {
  CpuBalance balance{.capacity_cores = overcommit_ * CoresToPromise(journal_.host().cores()),
                     .claimed_cores = promised_claims_};
  const WallClock::time_point now = WallClock::now();
  double core_seconds = 0;
  for (const auto& [id, account] : accounts_) {
    if (!account.in_use) continue;
    const double claim = std::min(account.cores(), kLargestClaimCores);
    balance.claimed_cores += claim;
    core_seconds += claim * std::chrono::duration<double>(now - account.opened).count();
  }
  if (balance.claimed_cores > 0) balance.mean_age_seconds = core_seconds / balance.claimed_cores;
  return balance;
}

double Gauge::BackgroundCores(const tree::ClusterId& id) const {
  const auto found = accounts_.find(id);
  return found != accounts_.end() ? found->second.cpu.background_cores() : 0;
}

double Gauge::Cores(const tree::ClusterId& id) const {
  const auto found = accounts_.find(id);
  return found != accounts_.end() ? found->second.cores() : 0;
}

double Gauge::ExpectedCores(double background_cores, uint32_t machines) const {
  const double commands = std::clamp(command_cores_.value(), 0.0, kMostCommandCoresPerMachine);
  return std::min(background_cores + commands * machines, kLargestClaimCores);
}

}  // namespace coppice
