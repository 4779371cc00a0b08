#include "host/fleet/rebalancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/blobs/holders.h"
#include "host/placement/load_report.h"
#include "tree/processors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Each takes CPU time from a host that has none to spare.
constexpr size_t kMostUnderWay = 4;
// A fork's first seconds say little of its cost.
constexpr double kLeastSecondsAfterFork = 5;
// However the costs swing, no cluster moves more often than this.
constexpr double kLeastSecondsAfterMove = 60;
constexpr auto kShunClusterFor = 10s;
// A host that was itself held up has seen only one moment of the time in between.
constexpr double kLongestStepSeconds = 1;
// Less than any cluster in use needs. Zero would stand for no limit.
constexpr double kCoresOfAnEmptyingHost = 0.001;

}  // namespace

// Pauses hold up every command. With any other sickness a move would cost more than it saves: it
// needs the link, and a rollout soon ends by itself.
bool Rebalancer::ShouldEmpty() const {
  return load_monitor_.sickness() == Sickness::kPauses &&
         peer_loads_.Shunned().contains(journal_.host().name());
}

void Rebalancer::MoveDue() {
  const double seconds = SecondsSince(std::exchange(looked_, WallClock::now()));
  std::vector<ClusterNeed> clusters = load_monitor_.Needs();
  peer::Load own = load_monitor_.NeedOfAll();
  const bool is_emptying = ShouldEmpty();
  if (is_emptying) own.mutable_capacity()->set_cores(kCoresOfAnEmptyingHost);
  const bool any_suffers = is_emptying || std::ranges::any_of(clusters, &ClusterNeed::suffers);
  for (ClusterNeed& cluster : clusters) {
    const bool leaves =
        under_way_.contains(cluster.id) || migration_source_.moving().contains(cluster.id);
    if (leaves) Add(*own.mutable_demand(), cluster.need, -1);
    cluster.may_move &= !leaves;
  }
  const double pressure = Pressure(own);
  if (!detector_.Update(pressure, any_suffers, std::min(seconds, kLongestStepSeconds))) return;
  if (under_way_.size() == kMostUnderWay || !journal_.Health().ok()) return;

  std::erase_if(shunned_until_, [&](const auto& entry) { return entry.second < looked_; });
  std::vector<Receiver> receivers = Receivers();
  if (receivers.empty()) return;
  ConsultTree(clusters);
  const size_t most = kMostUnderWay - under_way_.size();
  for (PlannedMove& move : PlanMoves(own, clusters, std::move(receivers), most, random_)) {
    under_way_.insert(move.id);
    Spawn([this, move = std::move(move), pressure] { Move(move, pressure); });
  }
}

void Rebalancer::ConsultTree(std::span<ClusterNeed> clusters) const {
  journal_.Read([&](const tree::Tree& tree) {
    for (ClusterNeed& cluster : clusters) {
      const tree::Node* node = tree.Find(cluster.id);
      cluster.may_move =
          cluster.may_move && node != nullptr && !shunned_until_.contains(cluster.id) &&
          (node->settings().may_move() || BugPlanted("rebalance.ignore_named_hosts")) &&
          cluster.seconds_here >
              (node->epoch() > 1 ? kLeastSecondsAfterMove : kLeastSecondsAfterFork);
      if (!cluster.may_move) continue;
      for (std::string& host : holders::Nearest(tree, cluster.id, {})) {
        cluster.kin.insert(std::move(host));
      }
      for (const auto& [name, host] : tree.hosts()) {
        if (!tree::CanRun(host, *node)) cluster.unsuited.insert(name);
      }
    }
  });
}

std::vector<Receiver> Rebalancer::Receivers() const {
  std::vector<Receiver> receivers;
  journal_.Read([&](const tree::Tree& tree) {
    for (std::string& name : holders::From(tree, "")) {
      const peer::LoadReport* report = peer_loads_.ReportOf(name, kReportLasts);
      if (report == nullptr || report->is_sick() || shunned_until_.contains(name)) continue;
      if (peers_.health().Of(name) >= PeerHealth::State::kFailing) continue;
      receivers.push_back({std::move(name), report->need()});
    }
  });
  return receivers;
}

void Rebalancer::Move(const PlannedMove& move, double pressure) {
  spdlog::info("moving {} to {}, at a pressure of {:.2f}", move.id, move.host, pressure);
  const absl::Status status = migration_source_.Move(
      move.id, {.host = move.host, .ceiling = kBalancedPressure, .is_optional = true});
  under_way_.erase(move.id);
  moved_ += status.ok();
  if (status.ok() || absl::IsNotFound(status)) return;
  spdlog::info("{} stays here: {}", move.id, std::string(status.message()));
  shunned_until_[move.id] = WallClock::now() + kShunClusterFor;
  // A refusal comes with a fresh report, which says what else would fit.
  if (!absl::IsResourceExhausted(status)) shunned_until_[move.host] = shunned_until_[move.id];
}

}  // namespace coppice
