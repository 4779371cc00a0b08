#include "simulation/planners.h"

#include <absl/random/distributions.h>

#include "base/units.h"
#include "host/placement/load_report.h"
#include "host/placement/peer_loads.h"

namespace coppice::simulation {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kNeighboursEvery{2};

}  // namespace

Planners::Planners(Fleet& fleet) : fleet_(fleet), heard_(fleet.hosts.size()) {
  each_.set_cores(fleet.ExpectedCores());
  each_.set_bytes(300_MiB);
  each_.set_disk_bytes(50_MiB);
}

std::vector<int> Planners::Place(const Cluster& parent, uint32_t count) {
  planner_ = parent.host;
  HearNeighbours();
  calls_ = 0;

  Tally& tally = fleet_.tally;
  const auto began = std::chrono::steady_clock::now();
  CapacitySearch search(NewGroup(count), *this, fleet_.random);
  const auto blocks = search.Anywhere(Survey(parent), {});
  const bool found = blocks.ok();
  tally.planning_s += Seconds(std::chrono::steady_clock::now() - began).count();

  std::vector<int> owners;
  for (const auto& [name, ids] : blocks.value_or(std::vector<CapacitySearch::Block>())) {
    Host& host = fleet_.hosts[Fleet::NumberOf(name)];
    owners.insert(owners.end(), ids.size(), Fleet::NumberOf(name));
    host.claimed_cores += static_cast<double>(ids.size()) * each_.cores();
    tally.on_full_disks += host.has_full_disk ? static_cast<int>(ids.size()) : 0;
  }
  ++tally.forks;
  (found ? tally.calls_if_placed : tally.calls_if_refused) += calls_;
  tally.refused += found ? 0 : 1;
  tally.refused_with_room += !found && RoomInFleet() >= count ? 1 : 0;
  return owners;
}

void Planners::Call(int host) {
  heard_[planner_][host] = {fleet_.now, fleet_.ReportOf(fleet_.hosts[host])};
  if (host == planner_) return;
  ++calls_;
  fleet_.hosts[planner_].connections.insert(host);
}

// A neighbour's report has its load as it is now, and the age that it would really have.
void Planners::HearNeighbours() {
  std::erase_if(heard_[planner_],
                [&](const auto& entry) { return Recall(entry.first, kReportLasts) == nullptr; });
  Call(planner_);
  for (size_t i = 1; i <= std::min(PeerLoads::kCount, heard_.size() - 1); ++i) {
    const int host = static_cast<int>((planner_ + i) % heard_.size());
    if (Recall(host, kNeighboursEvery) != nullptr) continue;
    Call(host);
    heard_[planner_][host].at -= absl::Uniform(fleet_.random, 0.0, kNeighboursEvery.count());
  }
}

const peer::LoadReport* Planners::Recall(int host, Seconds age) const {
  const auto found = heard_[planner_].find(host);
  const bool is_recent =
      found != heard_[planner_].end() && fleet_.now <= found->second.at + age.count();
  return is_recent ? &found->second.report : nullptr;
}

void Planners::Reserve(std::span<CapacitySearch::Question> questions, CapacitySearch::Duration,
                       absl::FunctionRef<bool(bool)>) {
  ++fleet_.tally.rounds;
  for (auto& [name, request, answer] : questions) {
    peer::ReserveReply reply;
    *reply.mutable_report() = fleet_.ReportOf(fleet_.hosts[Fleet::NumberOf(name)]);
    const Verdict verdict =
        Admit(reply.report().headroom(),
              AdmissionRequestOf(request, request.clusters_size(), each_.cores()));
    reply.set_count(verdict.count);
    reply.set_count_if_empty(verdict.count_if_empty);
    reply.set_refusal(verdict.refusal);
    reply.set_overloaded(verdict.overloaded);
    answer = std::move(reply);
    Call(Fleet::NumberOf(name));
  }
}

void Planners::Release(const CapacitySearch::Block& block) {
  if (Fleet::NumberOf(block.host) != planner_) ++calls_;
}

std::optional<CapacitySearch::Report> Planners::ReportOf(const std::string& name,
                                                         CapacitySearch::Duration age) {
  const peer::LoadReport* report = Recall(Fleet::NumberOf(name), age);
  if (report == nullptr) return std::nullopt;
  return CapacitySearch::Report{report->headroom(), fleet_.tree.RunningOn(name).machines};
}

absl::Status Planners::Refresh(std::span<const std::string> hosts, CapacitySearch::Duration age) {
  ++fleet_.tally.rounds;
  for (const std::string& host : hosts) {
    const std::optional<CapacitySearch::Report> report = ReportOf(host, age);
    if (!report || report->has_lost_a_cluster()) Call(Fleet::NumberOf(host));
  }
  return absl::OkStatus();
}

std::vector<Candidate> Planners::Survey(const Cluster& parent) const {
  const tree::Tree& tree = fleet_.tree;
  std::map<std::string, Candidate::Locality> kin = {{fleet_.hosts[planner_].name, Candidate::kCut}};
  for (const auto& [ancestor, locality] :
       {std::pair(parent.id, Candidate::kParent),
        std::pair(tree.Find(parent.id)->parent_id(), Candidate::kGrandparent)}) {
    for (const auto& child : tree.Children(ancestor))
      kin.emplace(tree.Find(child)->owner(), locality);
  }
  peer::Demand per_machine;
  Add(per_machine, each_, 1.0 / kMachines);
  std::vector<Candidate> candidates;
  for (const auto& [name, host] : tree.hosts()) {
    if (!fleet_.hosts[Fleet::NumberOf(name)].is_up) continue;
    const peer::LoadReport* report = Recall(Fleet::NumberOf(name), kReportLasts);
    candidates.push_back({name,
                          Extrapolate(report != nullptr ? *report : EmptyReport(host),
                                      tree.RunningOn(name).machines, per_machine),
                          kin[name]});
    candidates.back().is_guessed = report == nullptr;
  }
  return candidates;
}

CapacitySearch::Group Planners::NewGroup(uint32_t count) const {
  CapacitySearch::Group group{.count = count,
                              .new_id = [] { return "id"; },
                              .packing = Packing::kSpread,
                              .is_urgent = true,
                              .claimed_cores = each_.cores()};
  *group.each.mutable_each() = each_;
  group.each.set_machines(kMachines);
  group.each.set_memory_bytes(20_GiB);
  group.each.set_live_cores(each_.cores());
  group.each.set_need_disk(true);
  return group;
}

uint32_t Planners::RoomInFleet() const {
  uint32_t room = 0;
  const AdmissionRequest many{UINT32_MAX, each_, each_.cores(), /*need_disk=*/true};
  for (const Host& host : fleet_.hosts) {
    if (host.is_up) room += CountAdmitted(fleet_.ReportOf(host).headroom(), many);
  }
  return room;
}

}  // namespace coppice::simulation
