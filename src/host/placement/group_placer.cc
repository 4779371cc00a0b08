#include "host/placement/group_placer.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>
#include <tuple>

#include "base/fault_point.h"
#include "engine/reserved_bytes.h"
#include "host/blobs/holders.h"
#include "host/placement/load_report.h"
#include "host/rpc/errors.h"
#include "host/rpc/timings.h"
#include "tree/processors.h"
#include "tree/users.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Hosts that own a child of `id` have opened one of its cuts, and others may have stored one.
void NoteKin(const tree::Tree& tree, const tree::ClusterId& id, Candidate::Locality locality,
             std::map<std::string, Candidate::Locality>& kin) {
  for (const std::string& owner : tree.BroodOf(id).ListOwners()) kin.emplace(owner, locality);
  for (const std::string& host : holders::Of(tree, id)) kin.emplace(host, locality);
}

absl::Status CheckNamedHosts(const tree::Tree& tree, const GroupPlacer::PlacementRequest& request) {
  for (const std::string& name : request.hosts) {
    if (!tree.hosts().contains(name)) {
      return Refuse(v1::Error::NOT_FOUND, "there is no host '{}'. `coppice hosts` lists them",
                    name);
    }
    RETURN_IF_ERROR(tree::CheckCanRun(tree.hosts().at(name), request.like));
  }
  return absl::OkStatus();
}

double LeastCoresEach(const tree::Tree& tree, const GroupPlacer::PlacementRequest& request) {
  uint32_t hosts = 0;
  double least_cores = HUGE_VAL;
  for (const auto& [name, host] : tree.hosts()) {
    const bool may_be_asked = request.hosts.empty()
                                  ? tree.IsAlive(name) && !tree.IsDrained(name)
                                  : std::ranges::find(request.hosts, name) != request.hosts.end();
    if (!may_be_asked || !tree::CanRun(host, request.like)) continue;
    ++hosts;
    least_cores = std::min(least_cores, CapacityOf(host).cores());
  }
  return CoresToFind(request.expected->rollout_cores(), request.count, hosts, least_cores);
}

absl::Status NoHostFor(const tree::Tree& tree, const GroupPlacer::PlacementRequest& request) {
  std::vector<std::string> down;
  bool some_cannot = false;
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree::CanRun(host, request.like)) {
      some_cannot = true;
    } else if (!tree.IsAlive(name) && !tree.IsDrained(name)) {
      down.push_back(name);
    }
  }
  return WithRetry(Refuse(v1::Error::BUDGET_EXCEEDED,
                          "there is room for only 0 of {} clusters. Every {}host {}is {}drained: "
                          "{}add one, or use `coppice drain --undo`",
                          request.count, request.moving ? "other " : "",
                          some_cannot ? "with a processor that suits this amd64 cluster " : "",
                          down.empty() ? "" : "down or ",
                          down.empty() ? "" : fmt::format("start {}, ", fmt::join(down, " or "))),
                   {.after = 1s, .needs_absent_host = !down.empty()});
}

// A host that is down cannot be asked, so this goes by its budget of memory alone.
uint64_t CountOnAbsentHosts(const tree::Tree& tree, const GroupPlacer::PlacementRequest& request) {
  const uint64_t bytes_each =
      ReservedBytes(request.like.machines_size(), request.like.memory_bytes(), request.paused);
  uint64_t count = 0;
  for (const auto& [name, host] : tree.hosts()) {
    if (tree.IsAlive(name) || tree.IsDrained(name) || !tree::CanRun(host, request.like)) continue;
    count += host.budget_bytes() / std::max<uint64_t>(bytes_each, 1);
  }
  return count;
}

int64_t MachinesEach(const peer::ReserveRequest& request) {
  return request.paused() ? 0 : request.machines();
}

// It changes when a host joins, restarts, dies, is drained or is taken back.
auto Roster(const tree::Tree& tree) {
  std::vector<std::tuple<std::string, uint64_t, bool, bool>> roster;
  for (const auto& [name, host] : tree.hosts()) {
    roster.emplace_back(name, host.epoch(), tree.IsAlive(name), tree.IsDrained(name));
  }
  return roster;
}

}  // namespace

// A refusal stands only if the hosts that it considered are still all that there are.
absl::StatusOr<GroupPlacer::GroupReservation> GroupPlacer::Find(const PlacementRequest& request) {
  const auto considered = journal_.Read(Roster);
  absl::StatusOr<GroupReservation> reservation = FindAmongKnownHosts(request);
  if (reservation.ok() || absl::IsUnavailable(reservation.status())) return reservation;
  RETURN_IF_ERROR(router_.CatchUp());
  if (journal_.Read(Roster) == considered) return reservation;
  return FindAmongKnownHosts(request);
}

absl::StatusOr<GroupPlacer::GroupReservation> GroupPlacer::FindAmongKnownHosts(
    const PlacementRequest& request) {
  RETURN_IF_ERROR(
      journal_.Read([&](const tree::Tree& tree) { return CheckNamedHosts(tree, request); }));
  static absl::BitGen& random = *new absl::BitGen;
  const CapacitySearch::Group group = GroupOf(request);
  CapacitySearch search(group, *this, random);
  if (!request.hosts.empty()) {
    ASSIGN_OR_RETURN(std::vector<Block> blocks, search.EvenlyOn(request.hosts));
    return GroupReservation(*this, std::move(blocks));
  }
  std::vector<Candidate> prompt;
  std::vector<Candidate> slow;
  const std::set<std::string> shunned = ShunnedFor(request);
  for (Candidate& candidate : Survey(request, group.each.each())) {
    const bool is_last_resort = WasSlowLately(candidate.name) || shunned.contains(candidate.name);
    (is_last_resort ? slow : prompt).push_back(std::move(candidate));
  }
  if (prompt.empty() && slow.empty()) {
    return journal_.Read([&](const tree::Tree& tree) { return NoHostFor(tree, request); });
  }
  ASSIGN_OR_RETURN(std::vector<Block> blocks, search.Anywhere(std::move(prompt), std::move(slow)));
  return GroupReservation(*this, std::move(blocks));
}

std::vector<std::string> GroupPlacer::Predict(const PlacementRequest& request) const {
  // The same lots each time, so that the answer changes only when the load does.
  std::mt19937_64 lots(std::hash<std::string>()(request.like.id()));
  const peer::Demand each = GroupOf(request).each.each();
  std::vector<Candidate> candidates = Survey(request, each);
  std::erase_if(candidates, [shunned = ShunnedFor(request)](const Candidate& candidate) {
    return shunned.contains(candidate.name);
  });
  const Plan plan = ShareOut(request.count, each, candidates, lots, Packing::kSpread);
  std::multimap<uint32_t, std::string, std::greater<>> shares;
  for (size_t i = 0; i < plan.counts.size(); ++i) {
    if (plan.counts[i] > 0) shares.emplace(plan.counts[i], candidates[i].name);
  }
  const auto names = std::views::values(shares);
  return {names.begin(), names.end()};
}

double GroupPlacer::CoresFor(const PlacementRequest& request) const {
  const CapacitySearch::Group group = GroupOf(request);
  const double to_keep_pace = request.live_cores ? group.claimed_cores : 0;
  return request.count * std::max(group.each.each().cores(), to_keep_pace);
}

// A single copy holds up no siblings, and would wait for a sick host's pages wherever it went.
std::set<std::string> GroupPlacer::ShunnedFor(const PlacementRequest& request) const {
  std::set<std::string> shunned = peer_loads_.Shunned();
  if (request.count == 1 && !request.like.id().empty()) shunned.erase(journal_.host().name());
  return shunned;
}

bool GroupPlacer::AdmitsAllHere(const PlacementRequest& request) const {
  if (ShunnedFor(request).contains(journal_.host().name())) return false;
  const CapacitySearch::Group group = GroupOf(request);
  const AdmissionRequest all = AdmissionRequestOf(group.each, group.count, group.claimed_cores);
  return CountAdmitted(load_monitor_.headroom(), all) == group.count;
}

CapacitySearch::Group GroupPlacer::GroupOf(const PlacementRequest& request) const {
  const tree::Node& like = request.like;
  CapacitySearch::Group group{
      .count = request.count,
      .new_id = [&request] { return request.moving ? request.like.id() : tree::NewClusterId(); },
      // Roots have nothing to fetch, and orphans need CPUs for their replays more than pages.
      .packing = like.id().empty() ? Packing::kLevel : Packing::kSpread,
      .is_urgent = !like.id().empty() && !request.moving,
      .claimed_cores =
          load_monitor_.ExpectedCores(request.live_cores.value_or(0), like.machines_size()),
      .cut_disk_bytes = load_monitor_.CutDiskBytes(like.id()),
      .base = request.base};
  *group.each.mutable_each() = request.expected
                                   ? DemandOfNew(like, *request.expected, request.paused)
                                   : load_monitor_.DemandOfCopy(like);
  group.each.set_machines(like.machines_size());
  group.each.set_memory_bytes(like.memory_bytes());
  group.each.set_paused(request.paused);
  if (request.live_cores) group.each.set_live_cores(*request.live_cores);
  if (request.ceiling) group.each.set_need_ceiling(*request.ceiling);
  if (request.expected && request.expected->has_rollout_cores()) {
    group.each.set_least_cores(
        journal_.Read([&](const tree::Tree& tree) { return LeastCoresEach(tree, request); }));
  }
  group.each.set_need_disk(request.need_disk);
  if (!request.user.empty()) {
    group.each.set_user(request.user);
    group.each.set_share(
        journal_.Read([&](const tree::Tree& tree) { return tree::ShareOf(tree, request.user); }));
  }
  if (request.hosts.empty()) {
    group.count_on_absent_hosts =
        journal_.Read([&](const tree::Tree& tree) { return CountOnAbsentHosts(tree, request); });
  }
  return group;
}

std::vector<Candidate> GroupPlacer::Survey(const PlacementRequest& request,
                                           const peer::Demand& each) const {
  // Clusters that this host has had no report of are taken to be like those that it is placing.
  peer::Demand per_machine;
  Add(per_machine, each, 1.0 / std::max(request.like.machines_size(), 1));
  const std::string& self = journal_.host().name();
  std::vector<Candidate> candidates;
  journal_.Read([&](const tree::Tree& tree) {
    std::map<std::string, Candidate::Locality> kin;
    if (!request.like.id().empty()) kin[self] = Candidate::kCut;
    for (const std::string& host : request.warm_hosts) kin.emplace(host, Candidate::kWarm);
    NoteKin(tree, request.like.id(), Candidate::kParent, kin);
    NoteKin(tree, request.like.parent_id(), Candidate::kGrandparent, kin);
    for (const auto& [name, host] : tree.hosts()) {
      if (tree.IsDrained(name) || (name == self ? request.moving : !tree.IsAlive(name))) continue;
      if (request.avoided_hosts.contains(name) || !tree::CanRun(host, request.like)) continue;
      peer::Load load = name == self
                            ? load_monitor_.load()
                            : peer_loads_.LoadOf(tree, host, per_machine, AskedMachines(name));
      if (name == self) Add(*load.mutable_demand(), unasked_own_);
      candidates.push_back({name, std::move(load), kin[name]});
      const peer::LoadReport* report = peer_loads_.ReportOf(name, kReportLasts);
      candidates.back().is_guessed = name != self && report == nullptr;
      candidates.back().wins_ties = name == self && request.is_in_ram_here;
      if (report != nullptr) NoteWarmth(candidates.back(), *report, request.base);
    }
  });
  return candidates;
}

std::optional<CapacitySearch::Report> GroupPlacer::ReportOf(const std::string& host,
                                                            WallClock::duration age) {
  const bool is_own = host == journal_.host().name();
  const peer::LoadReport* report = peer_loads_.ReportOf(host, age);
  if (!is_own && report == nullptr) return std::nullopt;
  return CapacitySearch::Report{
      .headroom = is_own ? load_monitor_.HeadroomWithoutPromises() : report->headroom(),
      .running_machines =
          journal_.Read([&](const tree::Tree& tree) { return tree.RunningOn(host).machines; }),
      .asked_machines = AskedMachines(host)};
}

absl::Status GroupPlacer::Refresh(std::span<const std::string> hosts, WallClock::duration age) {
  RETURN_IF_ERROR(router_.CatchUp());
  std::vector<std::string> stale;
  for (const std::string& host : hosts) {
    if (host == journal_.host().name()) continue;
    const std::optional<CapacitySearch::Report> report = ReportOf(host, age);
    if (!report || report->has_lost_a_cluster()) stale.push_back(host);
  }
  peer_loads_.Ask(stale, CapacitySearch::kPromptly);
  return absl::OkStatus();
}

void GroupPlacer::Reserve(std::span<CapacitySearch::Question> questions, WallClock::duration limit,
                          absl::FunctionRef<bool(bool late)> suffices) {
  struct Round {
    std::span<CapacitySearch::Question> questions;  // Empty once nobody waits for the replies.
    WallClock::time_point began = WallClock::now();
    std::vector<WallClock::duration> answered_after;
    Condition changed;
  };
  const auto round = std::make_shared<Round>(questions);
  for (size_t i = 0; i < questions.size(); ++i) {
    // Another fork may be planned before the fiber runs, and must count this one.
    const peer::ReserveRequest& asked = questions[i].request;
    asked_.erase({questions[i].host, asked.replaces()});
    asked_[{questions[i].host, asked.clusters(0)}] = MachinesEach(asked) * asked.clusters_size();
    const bool is_own = questions[i].host == journal_.host().name();
    if (is_own) Add(unasked_own_, asked.each(), asked.clusters_size());
    Spawn([this, round, i, limit, is_own, host = questions[i].host, request = asked] {
      if (is_own) Add(unasked_own_, request.each(), -request.clusters_size());
      absl::StatusOr<peer::ReserveReply> reply = ReserveOn(host, request, limit);
      if (round->questions.empty()) {
        if (reply.ok() && reply->count() > 0) Release({host, {request.clusters(0)}});
        return;
      }
      round->questions[i].reply = std::move(reply);
      round->answered_after.push_back(WallClock::now() - round->began);
      round->changed.Notify();
    });
  }
  const std::vector<WallClock::duration>& answers = round->answered_after;
  while (answers.size() < questions.size()) {
    const WallClock::duration until_late =
        round->began + CapacitySearch::LateAfter(limit, questions.size(), answers) -
        WallClock::now();
    const bool late = until_late <= 0s;
    if (suffices(late)) break;
    const size_t seen = answers.size();
    round->changed.AwaitFor(late ? limit : until_late, [&] { return answers.size() > seen; });
  }
  spdlog::debug("{} of {} hosts answered a round of reserving in {:.1f} ms", answers.size(),
                questions.size(), 1000 * SecondsSince(round->began));
  round->questions = {};
}

int64_t GroupPlacer::AskedMachines(const std::string& host) const {
  int64_t machines = 0;
  for (auto it = asked_.lower_bound({host, ""}); it != asked_.end() && it->first.first == host;
       ++it) {
    machines += it->second;
  }
  return machines;
}

bool GroupPlacer::WasSlowLately(const std::string& host) const {
  return peers_.IsSuspected(host) || peers_.health().WouldBeSilent(host, CapacitySearch::kPromptly);
}

absl::StatusOr<peer::ReserveReply> GroupPlacer::ReserveOn(const std::string& host,
                                                          const peer::ReserveRequest& request,
                                                          WallClock::duration limit) {
  const std::pair key(host, request.clusters(0));
  const bool is_own = host == journal_.host().name();
  absl::StatusOr<peer::ReserveReply> reply =
      is_own ? reservations_.Reserve(request)
             : peers_.Call(host, &PeerStub::AsyncReserve, request, {.limit = limit});
  asked_.erase(key);
  if (reply.ok() && reply->count() > 0) asked_[key] = MachinesEach(request) * reply->count();
  if (is_own) return reply;

  if (reply.ok()) {
    peers_.health().ForgetSilence(host);
    peer_loads_.Note(host, reply->report());
    return reply;
  }
  peers_.health().NoteSilence(host, CapacitySearch::kPromptly);
  spdlog::info("passed over {}, which had {} ms to reserve: {}", host, limit / 1ms,
               std::string(reply.status().message()));
  Release({host, {request.clusters(0)}});
  if (!request.replaces().empty()) Release({host, {request.replaces()}});
  return reply;
}

void GroupPlacer::Release(const Block& block) {
  asked_.erase({block.host, block.ids[0]});
  if (block.host == journal_.host().name()) return reservations_.Release(block.ids[0]);
  Spawn([this, host = block.host, first = block.ids[0]] {
    peer::ReleaseRequest request;
    request.set_first_cluster(first);
    peers_.Call(host, &PeerStub::AsyncRelease, request, {.limit = CapacitySearch::kPatiently})
        .IgnoreError();
  });
}

GroupPlacer::GroupReservation::~GroupReservation() {
  for (const Block& block : blocks_) placer_.Release(block);
}

std::vector<tree::ForkRequest::Member> GroupPlacer::GroupReservation::members() const {
  std::vector<tree::ForkRequest::Member> members;
  for (const Block& block : blocks_) {
    for (const tree::ClusterId& id : block.ids) members.push_back({id, block.host});
  }
  return members;
}

std::vector<tree::ClusterId> GroupPlacer::GroupReservation::TakeOwn() {
  std::vector<tree::ClusterId> ids;
  for (const Block& block : blocks_) {
    if (block.host != placer_.journal_.host().name()) continue;
    placer_.reservations_.Vacate(block.ids[0]);
    ids.insert(ids.end(), block.ids.begin(), block.ids.end());
  }
  return ids;
}

void GroupPlacer::GroupReservation::Keep() {
  for (const Block& block : std::exchange(blocks_, {}))
    placer_.asked_.erase({block.host, block.ids[0]});
}

std::shared_ptr<const void> GroupPlacer::GroupReservation::Prolong() const {
  const auto wanted = std::make_shared<char>();
  for (const Block& block : blocks_) {
    Spawn([&peers = placer_.peers_, block, wanted = std::weak_ptr(wanted)] {
      peer::ReleaseRequest request;
      request.set_first_cluster(block.ids[0]);
      for (Sleep(timings().prolong_every); !wanted.expired(); Sleep(timings().prolong_every)) {
        peers.Call(block.host, &PeerStub::AsyncProlong, request, {.limit = timings().prolong_every})
            .IgnoreError();
      }
    });
  }
  return wanted;
}

}  // namespace coppice
