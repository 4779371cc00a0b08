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
#include "tree/processors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr auto kRememberSilence = 2s;
constexpr auto kProlongEvery = 1s;

// Hosts that own a child of `id` have opened one of its cuts, and others may have stored one.
void NoteKin(const tree::Tree& tree, const tree::ClusterId& id, Candidate::Kinship kinship,
             std::map<std::string, Candidate::Kinship>& kin) {
  for (const tree::ClusterId& child : tree.Children(id)) {
    const tree::Node* node = tree.Find(child);
    if (!node->pruned()) kin.emplace(node->owner(), kinship);
  }
  for (const std::string& host : holders::Of(tree, id)) kin.emplace(host, kinship);
}

absl::Status CheckNamedHosts(const tree::Tree& tree, const GroupPlacer::PlacementRequest& wish) {
  for (const std::string& name : wish.hosts) {
    if (!tree.hosts().contains(name)) {
      return Refuse(v1::Error::NOT_FOUND, "there is no host '{}'. `coppice hosts` lists them",
                    name);
    }
    RETURN_IF_ERROR(tree::CheckCanRun(tree.hosts().at(name), wish.like));
  }
  return absl::OkStatus();
}

double LeastCoresEach(const tree::Tree& tree, const GroupPlacer::PlacementRequest& wish) {
  uint32_t hosts = 0;
  double least_cores = HUGE_VAL;
  for (const auto& [name, host] : tree.hosts()) {
    const bool may_be_asked = wish.hosts.empty()
                                  ? tree.IsAlive(name) && !tree.IsDrained(name)
                                  : std::ranges::find(wish.hosts, name) != wish.hosts.end();
    if (!may_be_asked || !tree::CanRun(host, wish.like)) continue;
    ++hosts;
    least_cores = std::min(least_cores, CapacityOf(host).cores());
  }
  return CoresToFind(wish.expected->rollout_cores(), wish.count, hosts, least_cores);
}

absl::Status NoHostFor(const tree::Tree& tree, const GroupPlacer::PlacementRequest& wish) {
  std::vector<std::string> down;
  bool some_cannot = false;
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree::CanRun(host, wish.like)) {
      some_cannot = true;
    } else if (!tree.IsAlive(name) && !tree.IsDrained(name)) {
      down.push_back(name);
    }
  }
  return WithRetry(Refuse(v1::Error::BUDGET_EXCEEDED,
                          "there is room for only 0 of {} clusters. Every {}host {}is {}drained: "
                          "{}add one, or use `coppice drain --undo`",
                          wish.count, wish.moving ? "other " : "",
                          some_cannot ? "with a processor that suits this amd64 cluster " : "",
                          down.empty() ? "" : "down or ",
                          down.empty() ? "" : fmt::format("start {}, ", fmt::join(down, " or "))),
                   {.after = 1s, .needs_absent_host = !down.empty()});
}

// A host that is down cannot be asked, so this goes by its budget of memory alone.
uint64_t CountOnAbsentHosts(const tree::Tree& tree, const GroupPlacer::PlacementRequest& wish) {
  const uint64_t bytes_each =
      ReservedBytes(wish.like.machines_size(), wish.like.memory_bytes(), wish.paused);
  uint64_t count = 0;
  for (const auto& [name, host] : tree.hosts()) {
    if (tree.IsAlive(name) || tree.IsDrained(name) || !tree::CanRun(host, wish.like)) continue;
    count += host.budget_bytes() / std::max<uint64_t>(bytes_each, 1);
  }
  return count;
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
absl::StatusOr<GroupPlacer::GroupReservation> GroupPlacer::Find(const PlacementRequest& wish) {
  const auto considered = journal_.Read(Roster);
  absl::StatusOr<GroupReservation> seats = FindAmongKnownHosts(wish);
  if (seats.ok() || absl::IsUnavailable(seats.status())) return seats;
  RETURN_IF_ERROR(router_.CatchUp());
  if (journal_.Read(Roster) == considered) return seats;
  return FindAmongKnownHosts(wish);
}

absl::StatusOr<GroupPlacer::GroupReservation> GroupPlacer::FindAmongKnownHosts(
    const PlacementRequest& wish) {
  RETURN_IF_ERROR(
      journal_.Read([&](const tree::Tree& tree) { return CheckNamedHosts(tree, wish); }));
  static absl::BitGen& random = *new absl::BitGen;
  const CapacitySearch::Group group = GroupOf(wish);
  CapacitySearch search(group, *this, random);
  absl::Status found;
  if (wish.hosts.empty()) {
    std::vector<Candidate> prompt;
    std::vector<Candidate> slow;
    for (Candidate& candidate : Survey(wish, group.each.each())) {
      (WasSlowLately(candidate.name) ? slow : prompt).push_back(std::move(candidate));
    }
    if (prompt.empty() && slow.empty()) {
      return journal_.Read([&](const tree::Tree& tree) { return NoHostFor(tree, wish); });
    }
    found = search.Anywhere(std::move(prompt), std::move(slow));
  } else {
    found = search.EvenlyOn(wish.hosts);
  }
  GroupReservation seats(*this, search.TakeBlocks());
  RETURN_IF_ERROR(found);
  return seats;
}

std::vector<std::string> GroupPlacer::Predict(const PlacementRequest& wish) const {
  // The same lots each time, so that the answer changes only when the load does.
  std::mt19937_64 lots(std::hash<std::string>()(wish.like.id()));
  const peer::Demand each = GroupOf(wish).each.each();
  const std::vector<Candidate> candidates = Survey(wish, each);
  const Plan plan = ShareOut(wish.count, each, candidates, lots, Packing::kSpread);
  std::multimap<uint32_t, std::string, std::greater<>> shares;
  for (size_t i = 0; i < plan.counts.size(); ++i) {
    if (plan.counts[i] > 0) shares.emplace(plan.counts[i], candidates[i].name);
  }
  const auto names = std::views::values(shares);
  return {names.begin(), names.end()};
}

CapacitySearch::Group GroupPlacer::GroupOf(const PlacementRequest& wish) const {
  const tree::Node& like = wish.like;
  CapacitySearch::Group group{
      .count = wish.count,
      .new_id = [&wish] { return wish.moving ? wish.like.id() : tree::NewClusterId(); },
      // Roots have nothing to fetch, and orphans need CPUs for their replays more than pages.
      .packing = like.id().empty() ? Packing::kLevel : Packing::kSpread,
      .claimed_cores = gauge_.ExpectedCores(wish.live_cores.value_or(0), like.machines_size()),
      .cut_disk_bytes = gauge_.CutDiskBytes(like.id())};
  *group.each.mutable_each() =
      wish.expected ? DemandOfNew(like, *wish.expected, wish.paused) : gauge_.DemandOfCopy(like);
  group.each.set_machines(like.machines_size());
  group.each.set_memory_bytes(like.memory_bytes());
  group.each.set_paused(wish.paused);
  if (wish.live_cores) group.each.set_live_cores(*wish.live_cores);
  if (wish.ceiling) group.each.set_need_ceiling(*wish.ceiling);
  if (wish.expected && wish.expected->has_rollout_cores()) {
    group.each.set_least_cores(
        journal_.Read([&](const tree::Tree& tree) { return LeastCoresEach(tree, wish); }));
  }
  group.each.set_need_disk(wish.need_disk);
  if (wish.hosts.empty()) {
    group.count_on_absent_hosts =
        journal_.Read([&](const tree::Tree& tree) { return CountOnAbsentHosts(tree, wish); });
  }
  return group;
}

std::vector<Candidate> GroupPlacer::Survey(const PlacementRequest& wish,
                                           const peer::Demand& each) const {
  // Clusters that this host has had no report of are taken to be like those that it is placing.
  peer::Demand per_machine;
  Add(per_machine, each, 1.0 / std::max(wish.like.machines_size(), 1));
  const std::string& self = journal_.host().name();
  std::vector<Candidate> candidates;
  journal_.Read([&](const tree::Tree& tree) {
    std::map<std::string, Candidate::Kinship> kin;
    if (!wish.like.id().empty()) kin[self] = Candidate::kCut;
    for (const std::string& host : wish.warm_hosts) kin.emplace(host, Candidate::kWarm);
    NoteKin(tree, wish.like.id(), Candidate::kParent, kin);
    NoteKin(tree, wish.like.parent_id(), Candidate::kGrandparent, kin);
    for (const auto& [name, host] : tree.hosts()) {
      if (tree.IsDrained(name) || (name == self ? wish.moving : !tree.IsAlive(name))) continue;
      if (wish.avoided_hosts.contains(name) || !tree::CanRun(host, wish.like)) continue;
      peer::Load load = name == self ? gauge_.load() : neighbours_.LoadOf(tree, host, per_machine);
      candidates.push_back({name, std::move(load), kin[name]});
      candidates.back().is_guessed = name != self && !neighbours_.ReportOf(name, kReportLasts);
    }
  });
  return candidates;
}

const peer::Headroom* GroupPlacer::HeadroomOf(const std::string& host, WallClock::duration age) {
  const peer::Headroom* headroom = &own_headroom_;
  if (host == journal_.host().name()) {
    own_headroom_ = gauge_.HeadroomWithoutPromises();
  } else {
    const peer::LoadReport* report = neighbours_.ReportOf(host, age);
    if (report == nullptr || !report->has_headroom()) return nullptr;
    headroom = &report->headroom();
  }
  const int64_t machines =
      journal_.Read([&](const tree::Tree& tree) { return tree.RunningOn(host).machines; });
  const bool has_lost_one = machines < headroom->machines();
  return has_lost_one && !BugPlanted("admission.trust_old_reports") ? nullptr : headroom;
}

absl::Status GroupPlacer::Refresh(std::span<const Candidate> hosts, WallClock::duration age) {
  RETURN_IF_ERROR(router_.CatchUp());
  std::vector<std::string> stale;
  for (const Candidate& host : hosts) {
    if (host.name != journal_.host().name() && HeadroomOf(host.name, age) == nullptr) {
      stale.push_back(host.name);
    }
  }
  neighbours_.Ask(stale, CapacitySearch::kPromptly);
  return absl::OkStatus();
}

void GroupPlacer::Reserve(std::span<CapacitySearch::Question> questions,
                          WallClock::duration limit) {
  InParallel(questions.size(), [&](size_t i) {
    questions[i].reply = ReserveOn(questions[i].host, questions[i].request, limit);
  });
}

uint64_t GroupPlacer::EpochOf(const std::string& host) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(host);
    return found != tree.hosts().end() ? found->second.epoch() : 0;
  });
}

bool GroupPlacer::WasSlowLately(const std::string& host) const {
  if (peers_.IsSuspected(host)) return true;
  const auto found = silences_.find(host);
  return found != silences_.end() && WallClock::now() < found->second.at + kRememberSilence &&
         found->second.epoch == EpochOf(host);
}

absl::StatusOr<peer::ReserveReply> GroupPlacer::ReserveOn(const std::string& host,
                                                          const peer::ReserveRequest& request,
                                                          WallClock::duration limit) {
  if (host == journal_.host().name()) return reservations_.Reserve(request);
  const uint64_t epoch = EpochOf(host);
  absl::StatusOr<peer::ReserveReply> reply =
      peers_.Call(host, &PeerStub::AsyncReserve, request, {.limit = limit});
  if (reply.ok()) {
    silences_.erase(host);
    neighbours_.Note(host, reply->report());
  } else {
    silences_[host] = {WallClock::now(), epoch};
    spdlog::info("passed over {}, which had {} ms to reserve: {}", host, limit / 1ms,
                 std::string(reply.status().message()));
    Release(host, request.clusters(0));
  }
  return reply;
}

void GroupPlacer::Release(const std::string& host, const tree::ClusterId& first) {
  if (host == journal_.host().name()) return reservations_.Release(first);
  Spawn([this, host, first] {
    peer::ReleaseRequest request;
    request.set_first_cluster(first);
    peers_.Call(host, &PeerStub::AsyncRelease, request, {.limit = CapacitySearch::kPatiently})
        .IgnoreError();
  });
}

GroupPlacer::GroupReservation::~GroupReservation() {
  for (const Block& block : blocks_) seating_.Release(block.host, block.ids[0]);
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
    if (block.host != seating_.journal_.host().name()) continue;
    seating_.reservations_.Vacate(block.ids[0]);
    ids.insert(ids.end(), block.ids.begin(), block.ids.end());
  }
  return ids;
}

void GroupPlacer::GroupReservation::Keep() { blocks_.clear(); }

std::shared_ptr<const void> GroupPlacer::GroupReservation::Prolong() const {
  const auto wanted = std::make_shared<char>();
  for (const Block& block : blocks_) {
    Spawn([&peers = seating_.peers_, block, wanted = std::weak_ptr(wanted)] {
      peer::ReleaseRequest request;
      request.set_first_cluster(block.ids[0]);
      for (Sleep(kProlongEvery); !wanted.expired(); Sleep(kProlongEvery)) {
        peers.Call(block.host, &PeerStub::AsyncProlong, request, {.limit = kProlongEvery})
            .IgnoreError();
      }
    });
  }
  return wanted;
}

}  // namespace coppice
