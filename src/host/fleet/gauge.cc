#include "host/fleet/gauge.h"

#include <algorithm>
#include <cmath>

#include "base/fault_point.h"

namespace coppice {
namespace {

// Long enough that one command's burst is not taken for a cluster's way of life.
constexpr double kMemorySeconds = 10;
// A live cluster that keeps less of wall pace than this wants no more than if it kept this much.
constexpr double kSlowestPace = 0.25;
// The same if no cluster waits for a thread, so that it is other programs that hold it back.
constexpr double kSlowestPaceUncrowded = 0.05;
constexpr double kLivePace = 0.95;
// A new cluster is taken to need the usual, and by twice this age the CPU that it is seen to use,
// or else a small part of the usual. Most of a group are idle long before its slowest rollout ends.
// They keep their memory, though, and the others' is still growing.
constexpr double kNewForSeconds = 10;
constexpr double kLeastPartOfUsual = 0.2;

double PartOfUsual(double age_seconds) {
  if (BugPlanted("seating.always_new")) return 1;
  return std::clamp(2 - age_seconds / kNewForSeconds, kLeastPartOfUsual, 1.0);
}

}  // namespace

peer::Demand UsualDemand(const tree::Node& node) {
  return UsualDemand({node.machines_size(), static_cast<int64_t>(node.memory_bytes())});
}

absl::Status Gauge::Measure(EngineLink& engine) {
  engine::Request request;
  request.mutable_read_status()->set_all_clusters(true);
  ASSIGN_OR_RETURN(const engine::Reply reply, engine.Call(std::move(request)));
  const double seconds = SecondsSince(std::exchange(measured_at_, WallClock::now()));

  // Clusters count the pages that they have ever allocated, so scale that to what is in use.
  std::unordered_map<uint64_t, const engine::ClusterStatus*> by_id;
  double allocated_bytes = 1;
  for (const engine::ClusterStatus& status : reply.status().clusters()) {
    by_id[status.cluster()] = &status;
    allocated_bytes += static_cast<double>(status.allocated_bytes());
  }
  const double held =
      std::min(static_cast<double>(reply.status().pool_bytes()) / allocated_bytes, 1.0);

  const bool crowded = reply.status().wanted_threads() > reply.status().threads();
  const double slowest_pace = crowded ? kSlowestPace : kSlowestPaceUncrowded;
  const auto earlier = std::exchange(readings_, {});
  troubled_.clear();
  for (const ResidentPtr& cluster : residents_.AllOpen()) {
    const absl::StatusOr<tree::Node> node = journal_.Get(cluster->id());
    if (!node.ok() || !by_id.contains(cluster->engine_id())) continue;
    const engine::ClusterStatus& status = *by_id[cluster->engine_id()];
    const bool behind = !status.paused() && status.pace() > 0 && status.pace() < kLivePace;
    if (behind || !status.stalled().empty()) troubled_[cluster->id()] = status;
    const auto found = earlier.find(cluster->id());
    Reading reading = found != earlier.end() ? found->second : Reading();

    const uint64_t used_ns = status.cpu_ns() - std::min(reading.cpu_ns, status.cpu_ns());
    const double pace = status.pace() > 0 ? std::clamp(status.pace(), slowest_pace, 1.0) : 1;
    const double cores = std::min<double>(static_cast<double>(used_ns) / 1e9 / seconds / pace,
                                          node->machines_size());
    reading.cores = std::lerp(cores, reading.cores, std::exp(-seconds / kMemorySeconds));
    reading.cpu_ns = status.cpu_ns();

    const peer::Demand usual = node->settings().paused() ? peer::Demand() : UsualDemand(*node);
    const double bytes = held * static_cast<double>(status.allocated_bytes());
    const double part = PartOfUsual(SecondsSince(reading.first_taken));
    const double wanted_cores = std::max(status.paused() ? 0 : reading.cores, part * usual.cores());
    reading.excess.set_cores(wanted_cores - usual.cores());
    reading.excess.set_bytes(std::max(bytes - usual.bytes(), 0.0));
    readings_[cluster->id()] = std::move(reading);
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
  for (const auto& [id, reading] : readings_) {
    if (residents_.Find(id) != nullptr) Add(total, reading.excess);
  }
  return total;
}

peer::Demand Gauge::DemandOfCopy(const tree::Node& node) const {
  peer::Demand demand = UsualDemand(node);
  if (const auto found = readings_.find(node.id()); found != readings_.end()) {
    demand.set_cores(std::max(demand.cores(), found->second.cores));
  }
  return demand;
}

}  // namespace coppice
