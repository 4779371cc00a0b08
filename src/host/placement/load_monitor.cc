#include "host/placement/load_monitor.h"

#include <algorithm>
#include <cmath>

#include "base/cpus.h"
#include "base/fault_point.h"
#include "engine/reserved_bytes.h"
#include "engine/wall_clock.h"
#include "host/placement/load_report.h"
#include "tree/users.h"

namespace coppice {
namespace {

constexpr double kLivePace = 0.95;
constexpr size_t kDescribedAtOnce = 1024;
// A stepped cluster that has lately used less than this is mostly waiting for its client.
constexpr double kRestingCores = 0.5;
// One that is quarantined, or cannot be recovered, stays on this host and does not run.
constexpr double kInUseUnopenedSeconds = 10;
// What an idle machine that runs Docker needs. A cluster in use is never expected to need less.
constexpr double kLeastCoresPerMachine = 0.02;
// The engine begins to spill a little before its budget is full.
constexpr double kUnspilledPartOfBudget = 7.0 / 8;
// Until a host has stored much more than this, it takes pages to compress as a Swarm's do.
constexpr double kUsualStoredRatio = 0.2;
constexpr double kUsualStoredWeightBytes = 64_MiB;
// A full disk counts as this large, so that its pressure is finite.
constexpr double kLeastDiskCapacityBytes = 64_MiB;
// The collection that is under way when a cluster leaves may miss its pages.
constexpr uint64_t kCollectionsToFree = 2;
// A host fetches nearly all that a cluster inherits within this long of its arrival.
constexpr std::chrono::seconds kFetchesFor{10};

// In machine-seconds of use. It is a few rollouts' worth.
constexpr double kCommandMemory = 2000;
// What an operator's commands add to a Swarm, at one a second. It stands for a family's own figure
// until that is known.
constexpr double kUsualCommandCoresPerMachine = 0.03;
// So that one group of unusually hard work does not make every later fork look as hard.
constexpr double kMostCommandCoresPerMachine = 0.06;
// What a host has learnt of commands fades, as if this many machines were always in use and ran
// none. Otherwise a host that refused every group for its expected cost would never learn better.
constexpr double kIdleMachines = 2;

peer::Demand Larger(peer::Demand a, const peer::Demand& b) {
  a.set_cores(std::max(a.cores(), b.cores()));
  a.set_bytes(std::max(a.bytes(), b.bytes()));
  a.set_disk_bytes(std::max(a.disk_bytes(), b.disk_bytes()));
  return a;
}

// It is what the engine reserves for the cluster.
peer::Demand LeastDemand(const tree::Node& node, bool paused) {
  if (!paused && BugPlanted("placement.always_new")) {
    return NominalDemand({node.machines_size(), static_cast<int64_t>(node.memory_bytes())});
  }
  peer::Demand least;
  least.set_bytes(
      static_cast<double>(ReservedBytes(node.machines_size(), node.memory_bytes(), paused)));
  return least;
}

peer::Demand AsDemand(const tree::Expectation& expected, int machines) {
  peer::Demand demand;
  demand.set_cores(std::max<double>(expected.cores(), kLeastCoresPerMachine * machines));
  demand.set_bytes(expected.bytes());
  demand.set_disk_bytes(expected.disk_bytes());
  return demand;
}

// Otherwise one cluster with a fork bomb would drive all the others off its host.
peer::Demand CappedNeed(const Account& account) {
  peer::Demand need = account.Need();
  need.set_cores(std::min(need.cores(), kLargestClaimCores));
  return need;
}

uint64_t RootHashOf(const tree::Node& node) {
  const uint64_t inherited = node.settings().expected().family();
  return inherited != 0 ? inherited : std::hash<std::string>()(node.id());
}

Account::State StateOf(const engine::ClusterStatus& status) {
  if (status.paused() || status.idle()) return Account::State::kStopped;
  return status.in_use() ? Account::State::kInUse : Account::State::kUnused;
}

Account::Meters MetersOf(const LoadedCluster& cluster, const engine::ClusterStatus& status) {
  return {.instant_ns = status.position().instant_ns(),
          .resident_bytes = status.memory().resident_bytes(),
          .compressed_bytes = status.memory().compressed_bytes(),
          .spilled_bytes = status.memory().spilled_bytes(),
          .lagging = status.lagging() && status.stalled().empty(),
          .chance_of_more_use =
              BugPlanted("admission.claim_until_unused") ? 1 : status.chance_of_more_use(),
          .work_ns = status.cpu_ns() - status.spun_ns(),
          .spun_ns = status.spun_ns(),
          .queued_ns = status.queued_ns(),
          .command_windows = status.command_windows(),
          .stored_pages = status.memory().stored_pages(),
          .stored_page_bytes = status.memory().stored_bytes(),
          .stored_input_bytes = cluster.stored_input_bytes(),
          .peer_sent_bytes = cluster.copied_bytes(),
          .client_received_bytes = cluster.received_bytes(),
          .client_sent_bytes = cluster.sent_bytes()};
}

// A root starts out with its environment's checkpoint, which holds none of its own pages.
void NoteOwnCheckpoints(const tree::Tree& tree, const tree::Node& node, Account& account) {
  const auto found = tree.checkpoints().find(node.id());
  if (found == tree.checkpoints().end()) return;
  const auto first = found->second.upper_bound(tree::KeyOf(node.origin()));
  if (first == found->second.end()) return;
  account.NoteCheckpoints(first->first.first, found->second.rbegin()->first.first);
}

}  // namespace

peer::Demand DemandOfNew(const tree::Node& like, const tree::Expectation& expected, bool paused) {
  // A paused group is likely to be resumed where it is, so it is spread as if it ran.
  peer::Demand demand = AsDemand(expected, like.machines_size());
  if (paused) {
    demand.clear_bytes();
    demand.clear_disk_bytes();
  }
  return Larger(demand, LeastDemand(like, paused));
}

void LoadMonitor::Sums::Add(const Sums& part, int sign) {
  coppice::Add(demand, part.demand, sign);
  coppice::Add(growth, part.growth, sign);
  machines += sign * part.machines;
  stored_page_bytes += sign * part.stored_page_bytes;
  stored_bytes += sign * part.stored_bytes;
}

LoadMonitor::LoadMonitor(const tree::TreeView& journal, const ClusterTable& clusters,
                         const BaseCuts& base_cuts, const Diagnosis& diagnosis, double overcommit)
    : journal_(journal),
      clusters_(clusters),
      base_cuts_(base_cuts),
      diagnosis_(diagnosis),
      overcommit_(overcommit),
      command_cores_(kCommandMemory, 0, kCommandMemory / 20),
      overhead_(CoresToPromise(journal.host().cores()),
                std::max<double>(UsableCpus() - static_cast<double>(journal.host().cores()), 0)),
      stored_ratio_(kUsualStoredRatio) {}

void LoadMonitor::OnChange(const std::optional<tree::Node>& before,
                           const std::optional<tree::Node>& after) {
  const std::string& self = journal_.host().name();
  if (after && !after->pruned() && after->owner() == self) {
    Entry& entry = Open(*after);
    if (before && before->owner() != self) from_afar_.emplace(entry.opened, &entry);
    entry.paused = after->settings().paused();
    entry.charge = after->settings().charge();
    entry.least = LeastDemand(*after, entry.paused);
    if (entry.paused) entry.account.set_state(Account::State::kStopped);
    Count(entry);
  } else if (before) {
    Close(before->id());
  }
}

LoadMonitor::Entry& LoadMonitor::Open(const tree::Node& node) {
  if (const auto found = accounts_.find(node.id()); found != accounts_.end()) return found->second;
  const tree::Settings& settings = node.settings();
  const double background = settings.inherited_cores();
  const double rollout = settings.expected().rollout_cores();
  CpuAccount cpu(background,
                 std::max(ExpectedCores(0, node.machines_size()), rollout - background));
  if (settings.stepped() && settings.expected().has_rollout_cores()) cpu.ExpectStepped(rollout);
  Entry opened{.id = node.id(),
               .account = Account(node.machines_size(), !settings.stepped(), Account::State::kInUse,
                                  cpu, AsDemand(settings.expected(), node.machines_size())),
               .least = LeastDemand(node, settings.paused()),
               .inherited_cores = background,
               .paused = settings.paused(),
               .user = settings.user(),
               .charge = settings.charge(),
               .running_bytes = ReservedBytes(node.machines_size(), node.memory_bytes(), false)};
  Entry& entry = accounts_.emplace(node.id(), std::move(opened)).first->second;
  if (node.parent_id().empty()) return entry;
  if (!settings.expected().is_unlike_family())
    entry.family = {RootHashOf(node), !settings.stepped()};
  if (!accounts_.contains(node.parent_id())) from_afar_.emplace(entry.opened, &entry);
  return entry;
}

void LoadMonitor::CarryOver(const tree::ClusterId& id, double cores, double background_cores) {
  const auto found = accounts_.find(id);
  if (found == accounts_.end() || !found->second.account.live()) return;
  found->second.account.set_cpu(CpuAccount(background_cores, cores - background_cores));
  Count(found->second);
}

void LoadMonitor::Close(const tree::ClusterId& id) {
  auto closed = accounts_.extract(id);
  if (closed.empty()) return;
  Entry& entry = closed.mapped();
  in_use_.erase(&entry);
  recharges_.Forget(id);
  from_afar_.erase({entry.opened, &entry});
  const Account& account = entry.account;
  sums_.Add(entry.counted, -1);
  garbage_bytes_[disk_.collections] += account.disk_bytes();
  if (!entry.family) return;
  NoteInHistory(id, entry);
  const double unmeasured_seconds = account.in_use() ? SecondsSince(entry.measured) : 0;
  const double seconds = account.seconds_in_use() + unmeasured_seconds;
  if (seconds > 0) history_.NoteEnd(*entry.family, seconds);
  if (account.live() && account.seconds_in_use() > 0) {
    command_cores_.Add(0, account.UnlivedSeconds() * account.machines());
  }
}

void LoadMonitor::NoteInHistory(const tree::ClusterId& id, const Entry& entry) {
  const Account& account = entry.account;
  peer::Demand attained = account.Attained();
  if (account.live()) attained.set_cores(account.AddedCores(entry.inherited_cores));
  history_.Note(*entry.family, id, attained, account.seconds_in_use());
}

void LoadMonitor::Count(Entry& entry) {
  sums_.Add(entry.counted, -1);
  entry.counted = {.demand = Larger(entry.account.Demand(), entry.least),
                   .growth = entry.account.Growth(),
                   .machines = entry.paused ? 0 : entry.account.machines(),
                   .stored_page_bytes = entry.stored_page_bytes,
                   .stored_bytes = entry.stored_bytes};
  sums_.Add(entry.counted, 1);
  entry.account.in_use() ? void(in_use_.insert(&entry)) : void(in_use_.erase(&entry));
  if (shares_.by_user().empty()) return;
  tree::Settings recorded;
  recorded.set_user(entry.user);
  recorded.set_paused(entry.paused);
  *recorded.mutable_charge() = entry.charge;
  recharges_.Note(entry.id, recorded, MeasuredCharge(entry));
}

// A paused cluster keeps its cores, which its resumption must find room for.
tree::Charge LoadMonitor::MeasuredCharge(const Entry& entry) const {
  const Account& account = entry.account;
  tree::Charge charge = entry.charge;
  const auto millicores = static_cast<uint32_t>(std::lround(1000 * account.ChargedCores()));
  const bool may_fall = !account.in_use() || !account.is_new();
  if (!entry.paused && (may_fall || millicores > charge.millicores())) {
    charge.set_millicores(millicores);
  }
  const bool is_loaded = clusters_.Find(entry.id) != nullptr;
  const double bytes = (is_loaded ? account.Attained().bytes() : 0) + account.Growth().bytes();
  charge.set_memory_bytes(
      std::max<uint64_t>(std::llround(bytes), ReservedBytes(account.machines(), 0, true)));
  charge.set_least_running_bytes(entry.running_bytes);
  return charge;
}

void LoadMonitor::SetFirstCharge(const tree::Node& like, uint32_t count,
                                 tree::Settings& settings) const {
  if (journal_.Read([](const tree::Tree& tree) { return tree.users().empty(); })) return;
  const bool is_single_stepped = settings.stepped() && count == 1;
  if (is_single_stepped && !settings.paused() && !like.id().empty()) return;
  const int machines = like.machines_size();
  double cores =
      std::max<double>(kLeastCoresPerMachine * machines, settings.expected().rollout_cores());
  if (!settings.stepped()) {
    cores = std::max(cores, ExpectedCores(settings.inherited_cores(), machines));
  }
  tree::Charge& charge = *settings.mutable_charge();
  charge.set_millicores(is_single_stepped ? 0 : std::lround(1000 * cores));
  const double expected_bytes = settings.paused() ? 0 : settings.expected().bytes();
  charge.set_memory_bytes(
      std::max<uint64_t>(std::llround(expected_bytes), ReservedBytes(machines, 0, true)));
  charge.set_least_running_bytes(ReservedBytes(machines, like.memory_bytes(), false));
}

void LoadMonitor::RecountSome() {
  std::vector<Entry*> entries(in_use_.begin(), in_use_.end());
  auto next = accounts_.upper_bound(recounted_to_);
  for (size_t left = std::min(accounts_.size(), Rounds::kRestingInRound); left > 0; --left) {
    if (next == accounts_.end()) next = accounts_.begin();
    recounted_to_ = next->first;
    entries.push_back(&next++->second);
  }
  if (accounts_.size() <= Rounds::kRestingInRound) {
    sums_ = {};  // Of rounding errors.
    for (Entry* entry : entries) entry->counted = {};
  }
  for (Entry* entry : entries) {
    if (clusters_.Find(entry->id) == nullptr) {
      entry->stored_page_bytes = entry->stored_bytes = 0;
      if (SecondsSince(entry->opened) > kInUseUnopenedSeconds) {
        entry->account.set_state(Account::State::kStopped);
      }
    }
    Count(*entry);
  }
}

double LoadMonitor::Update(Entry& entry, const tree::Node& node, const LoadedCluster& cluster,
                           const engine::ClusterStatus& status) {
  Account& account = entry.account;
  const bool was_in_use = account.in_use();
  const double disk_bytes_before = account.disk_bytes();
  account.set_state(StateOf(status));
  const double wall_seconds = SecondsSince(std::exchange(entry.measured, WallClock::now()));
  const auto interval = account.Update(MetersOf(cluster, status), wall_seconds);
  // One that has only just begun would displace those that say more.
  const bool has_run = was_in_use && !(account.in_use() && account.is_new());
  if (entry.family && (has_run || account.disk_bytes() > disk_bytes_before)) {
    NoteInHistory(node.id(), entry);
  }
  if (!interval) return 0;

  const double inherited = node.settings().inherited_cores();
  if (entry.family && account.live() && account.in_use() && inherited > 0) {
    // An advance covers guest time in which its client gives no commands.
    const double seconds = std::min(interval->guest_seconds, interval->wall_seconds);
    command_cores_.Add(interval->cpu_seconds - inherited * interval->guest_seconds,
                       seconds * node.machines_size());
  }
  return interval->cpu_seconds + interval->spun_seconds;
}

void LoadMonitor::MeasureOverhead(const engine::Status& engine, double cluster_seconds,
                                  double wall_seconds) {
  const WallClock::duration daemon_before = std::exchange(daemon_cpu_, ProcessCpuTime());
  const CpuTimes before = std::exchange(cpu_times_, ReadCpuTimes());
  // A test that counts on a host's room must not depend on its machine's hypervisor, or on the
  // number of CPUs that it has to spare.
  if (BugPlanted("placement.lenient")) return;
  steal_.Add(cpu_times_.busy_seconds - before.busy_seconds,
             cpu_times_.stolen_seconds - before.stolen_seconds, wall_seconds);
  // An engine that has just started has no earlier reading.
  if (engine_.cpu_ns() == 0 || engine.cpu_ns() < engine_.cpu_ns()) return;
  const std::chrono::duration<double> host_time =
      daemon_cpu_ - daemon_before + std::chrono::nanoseconds(engine.cpu_ns() - engine_.cpu_ns());
  overhead_.Add(host_time.count(), cluster_seconds, wall_seconds);
}

absl::Status LoadMonitor::Measure(EngineLink& engine, uint64_t inherited_bytes) {
  engine::Request request;
  if (!BugPlanted("host.no_disk_shares")) {
    request.mutable_read_status()->set_disk_room_bytes(std::max<uint64_t>(disk_.free_bytes, 1));
  }
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [name, user] : tree.users()) {
      (*shares_.mutable_by_user())[name] = tree::ShareOf(tree, name);
    }
  });
  if (!shares_.by_user().empty()) *request.mutable_read_status()->mutable_shares() = shares_;
  const std::vector<LoadedClusterPtr> clusters = clusters_.NextRound(place_);
  ASSIGN_OR_RETURN(const ClusterStatuses statuses, ReadStatuses(engine, clusters, request));

  const double wall_seconds = SecondsSince(std::exchange(measured_, WallClock::now()));
  command_cores_.Add(0, kIdleMachines * wall_seconds);
  double cluster_seconds = 0;
  troubled_.clear();
  for (const LoadedClusterPtr& cluster : clusters) {
    if (statuses.Find(*cluster) == nullptr) continue;
    const engine::ClusterStatus& status = *statuses.Find(*cluster);
    cluster->NoteIdleness(status).IgnoreError();  // It fails only if the cluster has left.
    journal_.Read([&](const tree::Tree& tree) {
      const tree::Node* node = tree.Find(cluster->id());
      if (node == nullptr || node->pruned() || node->owner() != journal_.host().name()) return;
      const bool behind = !status.paused() && status.pace() > 0 && status.pace() < kLivePace;
      const bool is_held = FindLongHeld(cluster->held_requests()) != nullptr;
      if (behind || is_held || !status.stalled().empty()) troubled_[cluster->id()] = status;
      Entry& entry = Open(*node);
      cluster_seconds += Update(entry, *node, *cluster, status);
      NoteOwnCheckpoints(tree, *node, entry.account);
      entry.stored_page_bytes = static_cast<double>(status.memory().stored_pages() * kPageBytes);
      entry.stored_bytes = static_cast<double>(status.memory().stored_bytes());
      Count(entry);
    });
  }
  MeasureOverhead(statuses.engine(), cluster_seconds, wall_seconds);
  ShareFetched(inherited_bytes - std::exchange(inherited_bytes_, inherited_bytes));
  RecountSome();
  stored_ratio_ = (kUsualStoredRatio * kUsualStoredWeightBytes + sums_.stored_bytes) /
                  (kUsualStoredWeightBytes + sums_.stored_page_bytes);
  engine_ = statuses.engine();
  engine_.clear_clusters();
  return absl::OkStatus();
}

// A page crosses the network once for all the siblings on a host, so they share its cost.
void LoadMonitor::ShareFetched(uint64_t bytes) {
  if (bytes == 0 || from_afar_.empty()) return;
  const auto first = from_afar_.lower_bound({from_afar_.rbegin()->first - kFetchesFor, nullptr});
  const uint64_t share_bytes = bytes / std::distance(first, from_afar_.end());
  for (auto each = first; each != from_afar_.end(); ++each) {
    each->second->account.AddFetched(share_bytes);
  }
}

void LoadMonitor::NoteDisk(const Disk& disk) {
  disk_ = disk;
  std::erase_if(garbage_bytes_, [&](const auto& garbage) {
    return garbage.first + kCollectionsToFree <= disk.collections;
  });
}

void LoadMonitor::AddPromised(const AdmissionRequest& admission, uint32_t machines_each,
                              int64_t count) {
  Add(promised_.demand, admission.each, static_cast<double>(count));
  const double cores = admission.claimed_cores.value_or(0) * static_cast<double>(count);
  promised_.claimed_cores += cores;
  if (cores != 0) promised_.claimed_cores_by_user[admission.user] += cores;
  promised_.machines += machines_each * count;
  promised_.clusters += count;
  if (promised_.clusters == 0) promised_ = {};  // Of rounding errors.
}

peer::Headroom LoadMonitor::HeadroomWithoutPromises() const {
  peer::Headroom room;
  const CpuBalance cpu = balance();
  room.set_capacity_cores(cpu.capacity_cores);
  room.set_claimed_cores(cpu.claimed_cores - promised_.claimed_cores);
  room.set_overhead(cpu.overhead);
  room.set_mean_age_seconds(cpu.mean_age_seconds);
  room.set_command_cores(ExpectedCores(0, 1));
  if (!shares_.by_user().empty()) {
    CpuClaims all;
    std::map<std::string, CpuClaims> by_user;
    for (const Entry* entry : in_use_) {
      all.Add(entry->account.claimed_cores(), entry->account.cpu());
      by_user[entry->user].Add(entry->account.claimed_cores(), entry->account.cpu());
    }
    for (const auto& [user, claims] : by_user) {
      AddClaim(room, user, claims.PartOf(all, AvailableCores()));
    }
  }

  const double unspilled_bytes =
      kUnspilledPartOfBudget * static_cast<double>(journal_.host().budget_bytes());
  room.set_held_memory_bytes(std::min<double>(engine_.used_bytes(), unspilled_bytes));
  room.set_free_memory_bytes(unspilled_bytes - room.held_memory_bytes());
  room.set_claimed_memory_bytes(sums_.growth.bytes());
  room.set_reservable_bytes(engine_.reservable_bytes());

  double garbage_bytes = 0;
  for (const auto& [collections, bytes] : garbage_bytes_) garbage_bytes += bytes;
  garbage_bytes = std::min<double>(garbage_bytes, disk_.held_bytes);
  room.set_free_disk_bytes(static_cast<double>(disk_.free_bytes) + garbage_bytes);
  room.set_held_disk_bytes(static_cast<double>(disk_.held_bytes) - garbage_bytes);
  room.set_claimed_disk_bytes(sums_.growth.disk_bytes());
  room.set_stored_ratio(stored_ratio_);
  room.set_machines(sums_.machines);
  return room;
}

peer::Headroom LoadMonitor::WithPromises(peer::Headroom room) const {
  Claim(room, {.each = promised_.demand, .claimed_cores = promised_.claimed_cores}, 1);
  for (const auto& [user, cores] : promised_.claimed_cores_by_user) AddClaim(room, user, cores);
  return room;
}

void LoadMonitor::AddClaim(peer::Headroom& room, const std::string& user, double cores) const {
  if (shares_.by_user().empty()) return;
  const auto share = shares_.by_user().find(user);
  peer::UserClaim& claim = (*room.mutable_users())[user];
  claim.set_cores(claim.cores() + cores);
  claim.set_share(share != shares_.by_user().end() ? share->second : 1);
}

double LoadMonitor::AvailableCores() const {
  return CoresToPromise(journal_.host().cores()) * (1 - steal_.part()) / (1 + overhead_.ratio());
}

peer::Load LoadMonitor::load() const {
  peer::Load load;
  *load.mutable_capacity() = CapacityOf(journal_.host());
  load.mutable_capacity()->set_cores(load.capacity().cores() * (1 - steal_.part()) /
                                     (1 + overhead_.ratio()));
  *load.mutable_demand() = sums_.demand;
  Add(*load.mutable_demand(), promised_.demand);
  const peer::Headroom room = headroom();
  load.mutable_capacity()->set_disk_bytes(
      std::max(room.free_disk_bytes(), kLeastDiskCapacityBytes));
  load.mutable_demand()->set_disk_bytes(ClaimedDiskBytes(room));
  return load;
}

peer::LoadReport LoadMonitor::report() const {
  peer::LoadReport report;
  *report.mutable_load() = load();
  *report.mutable_need() = NeedOfAll();
  report.set_machines(sums_.machines + promised_.machines);
  *report.mutable_headroom() = HeadroomWithoutPromises();
  for (const uint64_t base : base_cuts_.Warmed()) report.add_warm_bases(base);
  report.set_is_sick(sickness().has_value());
  return report;
}

std::vector<ClusterNeed> LoadMonitor::Needs() const {
  std::vector<ClusterNeed> needs;
  for (const Entry* entry : in_use_) {
    const tree::ClusterId& id = entry->id;
    const Account& account = entry->account;
    const auto trouble = troubled_.find(id);
    const bool stalled = trouble != troubled_.end() && !trouble->second.stalled().empty();
    // One that would lag on any host, or that computes flat out, takes its trouble along.
    const bool is_insatiable = account.live() ? account.Need().cores() > kLargestClaimCores
                                              : !stalled && account.Need().cores() > kRestingCores;
    needs.push_back({.id = id,
                     .need = CappedNeed(account),
                     .move_bytes = CutDiskBytes(id),
                     .suffers = account.cpu().lagging() || stalled,
                     .may_move = !is_insatiable && clusters_.Find(id) != nullptr,
                     .seconds_here = SecondsSince(entry->opened)});
  }
  return needs;
}

peer::Load LoadMonitor::NeedOfAll() const {
  peer::Load need = load();
  // A move adds to the overhead, so overhead must not cause more moves.
  need.mutable_capacity()->set_cores(CapacityOf(journal_.host()).cores());
  need.mutable_demand()->set_cores(promised_.demand.cores());
  need.mutable_demand()->set_bytes(promised_.demand.bytes());
  need.mutable_capacity()->set_bytes(kUnspilledPartOfBudget * need.capacity().bytes());
  for (const Entry* entry : in_use_) {
    peer::Demand each = CappedNeed(entry->account);
    each.clear_disk_bytes();  // The load has that already.
    Add(*need.mutable_demand(), each);
  }
  return need;
}

double LoadMonitor::CoresOf(const tree::ClusterId& id) const {
  const auto found = accounts_.find(id);
  if (found == accounts_.end()) return 0;
  return std::max(found->second.account.cores(), found->second.account.Need().cores());
}

tree::Expectation LoadMonitor::ExpectedOfChild(const tree::Node& parent,
                                               const tree::Settings& child) const {
  tree::Expectation expected;
  const auto found = accounts_.find(parent.id());
  if (!parent.id().empty()) expected.set_family(RootHashOf(parent));
  if (found == accounts_.end()) return expected;
  const Account& account = found->second.account;
  const ForkHistory::Family family{expected.family(), !child.stepped()};
  std::optional<peer::Demand> earlier = history_.Typical(family);
  expected.set_is_unlike_family(family.live &&
                                account.IsUnlikeItsFamily(CommandCoresOfFamily(parent)));
  if (earlier && family.live) earlier->set_cores(account.CoresOfLiveChild(earlier->cores()));
  const peer::Demand demand = account.ExpectedOfChild(earlier, history_.Lifetime(family));
  const double claim = ExpectedCores(child.inherited_cores(), parent.machines_size());
  expected.set_cores(static_cast<float>(std::max(demand.cores(), child.stepped() ? 0 : claim)));
  expected.set_bytes(static_cast<float>(demand.bytes()));
  expected.set_disk_bytes(static_cast<float>(demand.disk_bytes()));
  return expected;
}

double LoadMonitor::CommandCoresOfFamily(const tree::Node& parent) const {
  const std::optional<peer::Demand> earlier = history_.Typical({RootHashOf(parent), /*live=*/true});
  return earlier ? earlier->cores() : kUsualCommandCoresPerMachine * parent.machines_size();
}

void LoadMonitor::PriceFork(const tree::Node& parent, uint32_t count, bool waits,
                            tree::Settings& child) const {
  child.set_inherited_cores(static_cast<float>(BackgroundCores(parent.id())));
  tree::Expectation& expected = *child.mutable_expected() = ExpectedOfChild(parent, child);
  const bool live = !child.stepped();
  if (!waits || child.paused() || (!live && count == 1)) return;

  const std::optional<peer::Demand> earlier = history_.Typical({RootHashOf(parent), live});
  // Stepped forks are often made only to rest, and a guess that is too low merely slows them.
  double cores = earlier ? earlier->cores() : child.inherited_cores();
  if (live) {
    const double commands = CommandCoresOfFamily(parent);
    const auto found = accounts_.find(parent.id());
    cores = found != accounts_.end() ? found->second.account.CoresOfLiveChild(commands) : commands;
  }
  expected.set_rollout_cores(static_cast<float>(std::min(cores, kLargestClaimCores)));
  expected.set_cores(std::max(expected.cores(), expected.rollout_cores()));
}

peer::Demand LoadMonitor::DemandOfCopy(const tree::Node& node) const {
  peer::Demand demand = DemandOfNew(node, node.settings().expected(), node.settings().paused());
  const auto found = accounts_.find(node.id());
  if (found == accounts_.end()) return demand;
  return Larger(demand, Larger(found->second.account.Demand(), found->second.account.Need()));
}

double LoadMonitor::CutDiskBytes(const tree::ClusterId& id) const {
  const auto found = accounts_.find(id);
  if (found == accounts_.end()) return 0;
  const peer::Demand attained = found->second.account.Attained();
  return std::max(attained.disk_bytes(), attained.bytes() * stored_ratio_);
}

CpuBalance LoadMonitor::balance() const {
  CpuBalance balance{.capacity_cores = overcommit_ * CoresToPromise(journal_.host().cores()),
                     .claimed_cores = promised_.claimed_cores,
                     .overhead = overhead_.ratio()};
  const WallClock::time_point now = WallClock::now();
  CpuClaims claims;
  double cores = balance.claimed_cores;
  double core_seconds = 0;
  for (const Entry* entry : in_use_) {
    const double claim = claims.Add(entry->account.claimed_cores(), entry->account.cpu());
    cores += claim;
    core_seconds += claim * std::chrono::duration<double>(now - entry->opened).count();
  }
  balance.claimed_cores += claims.Total(AvailableCores());
  if (cores > 0) balance.mean_age_seconds = core_seconds / cores;
  return balance;
}

double LoadMonitor::BackgroundCores(const tree::ClusterId& id) const {
  const auto found = accounts_.find(id);
  return found != accounts_.end() ? found->second.account.cpu().background_cores() : 0;
}

v1::Account LoadMonitor::Describe(const tree::ClusterId& id) const {
  const auto found = accounts_.find(id);
  return found != accounts_.end() ? found->second.account.Describe() : v1::Account();
}

std::vector<std::pair<tree::ClusterId, v1::Account>> LoadMonitor::DescribeAll() const {
  std::vector<std::pair<tree::ClusterId, v1::Account>> all;
  all.reserve(accounts_.size());
  for (auto next = accounts_.begin(); next != accounts_.end();) {
    all.emplace_back(next->first, next->second.account.Describe());
    ++next;
    if (all.size() % kDescribedAtOnce != 0) continue;
    Sleep(std::chrono::microseconds(100));
    next = accounts_.upper_bound(all.back().first);
  }
  return all;
}

double LoadMonitor::ExpectedCores(double background_cores, uint32_t machines) const {
  const double commands = std::clamp(command_cores_.value(), 0.0, kMostCommandCoresPerMachine);
  return std::min(background_cores + commands * machines, kLargestClaimCores);
}

}  // namespace coppice
