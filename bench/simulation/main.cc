// Drives the daemon's own placement, admission and failover decisions on a simulated fleet, under
// the training load, with a host dying every so often. One seed gives one result.
//
//   bench-fleet-simulation [HOSTS...] [NAME=VALUE...]
//
// The names are those of model.h. With no sizes, it runs 30, 120, 300 and 1,000 hosts.

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "simulation/failures.h"
#include "simulation/training.h"

namespace coppice::simulation {
namespace {

constexpr double kWarmUpSeconds = 400;
constexpr double kSecondsBetweenDeaths = 60;
// Small fleets run for longer, so that all have about as many forks.
constexpr double kMeasuredCoreSeconds = 1.5e6;
constexpr double kFewestDeaths = 4;

const std::map<std::string_view, double Model::*>& Settings() {
  static const std::map<std::string_view, double Model::*> settings = {
      {"seed", &Model::seed},
      {"cores", &Model::cores},
      {"daemon_share", &Model::daemon_share},
      {"full_disk_share", &Model::full_disk_share},
      {"rollouts_a_core_hour", &Model::rollouts_a_core_hour},
      {"think_s", &Model::think_s},
      {"idle_cores", &Model::idle_cores},
      {"command_cpu_s", &Model::command_cpu_s},
      {"idle_s", &Model::idle_s},
      {"overcommit", &Model::overcommit},
      {"standby_every_s", &Model::standby_every_s},
      {"standby_mib", &Model::standby_mib},
      {"standby_send_s", &Model::standby_send_s},
      {"cut_mib", &Model::cut_mib},
      {"speculate", &Model::speculate},
      {"client_notices_s", &Model::client_notices_s},
      {"load_s", &Model::load_s},
      {"fetch_s", &Model::fetch_s},
      {"replay_cores", &Model::replay_cores},
      {"first_command_s", &Model::first_command_s}};
  return settings;
}

void Run(Fleet& fleet) {
  Training training(fleet);
  Failures failures(fleet);
  const auto run_for = [&](double seconds) {
    for (const double end = fleet.now + seconds; fleet.now < end; fleet.Step()) {
      training.Step();
      failures.Step();
    }
  };
  run_for(kWarmUpSeconds);
  fleet.tally = {};
  const double cores = fleet.model.cores * static_cast<double>(fleet.hosts.size());
  const double seconds =
      std::max(kMeasuredCoreSeconds / cores, kFewestDeaths * kSecondsBetweenDeaths);
  while (fleet.tally.seconds < seconds) {
    failures.KillOne();
    run_for(kSecondsBetweenDeaths);
  }
}

void Print(const Fleet& fleet) {
  const Tally& t = fleet.tally;
  const auto per = [](auto sum, auto count) {
    return count > 0 ? static_cast<double>(sum) / static_cast<double>(count) : 0;
  };
  size_t most_connections = 0;
  for (const Host& host : fleet.hosts) {
    most_connections = std::max(most_connections, host.connections.size());
  }
  fmt::print("{} hosts of {} cores, for {:.0f} s\n", fleet.hosts.size(), fleet.model.cores,
             t.seconds);
  fmt::print(
      "  load      {:.0f} rollouts an hour, {:.1f}% good; {:.1f} clusters and {:.0f}% CPU a host; "
      "{:.1f}% of rollouts' time on overloaded hosts\n",
      3600 * per(t.rollouts, t.seconds), 100 * per(t.good_rollouts, t.rollouts),
      per(t.cluster_seconds, t.host_seconds),
      100 * per(t.core_seconds, t.host_seconds * fleet.model.cores),
      100 * per(t.overloaded_seconds, t.in_use_seconds));
  fmt::print(
      "  forks     {:.1f}% refused, {:.1f}% with room somewhere; hosts a group p50 {} p99 {}; {} "
      "clusters on full disks\n",
      100 * per(t.refused, t.forks), 100 * per(t.refused_with_room, t.forks),
      Percentile(t.hosts_of_groups, 50), Percentile(t.hosts_of_groups, 99), t.on_full_disks);
  fmt::print("  planning  {:.1f} rounds and {:.2f} ms a fork; {:.1f} calls, or {:.1f} if refused\n",
             per(t.rounds, t.forks), 1000 * per(t.planning_s, t.forks),
             per(t.calls_if_placed, t.forks - t.refused), per(t.calls_if_refused, t.refused));
  fmt::print(
      "  traffic   {:.2f} standbys and {:.1f} MiB a rollout; each host follows {:.0f} changes a "
      "second, and calls at most {} others\n",
      per(t.standbys, t.rollouts), per(t.sent_mib, t.rollouts), per(t.tree_changes, t.seconds),
      most_connections);
  fmt::print(
      "  deaths    {}, of {:.0f} clusters to {:.0f} heirs, {:.0f} warned; median answer {:.1f} s "
      "(p90 {:.1f}), last {:.1f} s (p90 {:.1f})\n",
      t.orphans.size(), Mean(t.orphans), Mean(t.heirs), Mean(t.warned),
      Percentile(t.median_answer_s, 50), Percentile(t.median_answer_s, 90),
      Percentile(t.last_answer_s, 50), Percentile(t.last_answer_s, 90));
  fmt::print("  lagging   {:.1f}% of rollouts in the 20 s after a death, {:.1f}% otherwise\n",
             100 * per(t.lagging_after_s, t.in_use_after_s),
             100 * per(t.lagging_otherwise_s, t.in_use_otherwise_s));
}

}  // namespace

double Percentile(std::vector<double> samples, double percent) {
  if (samples.empty()) return NAN;
  std::ranges::sort(samples);
  const double rank = std::ceil(static_cast<double>(samples.size()) * percent / 100);
  return samples[static_cast<size_t>(std::max(rank, 1.0)) - 1];
}

double Mean(const std::vector<double>& samples) {
  return std::reduce(samples.begin(), samples.end()) /
         std::max(static_cast<double>(samples.size()), 1.0);
}

}  // namespace coppice::simulation

int main(int argc, char** argv) {
  using namespace coppice::simulation;
  Model model;
  std::vector<int> sizes;
  for (const std::string argument : std::span(argv + 1, argv + argc)) {
    const size_t equals = argument.find('=');
    if (equals == std::string::npos) {
      sizes.push_back(std::stoi(argument));
    } else if (const auto setting = Settings().find(argument.substr(0, equals));
               setting != Settings().end()) {
      model.*setting->second = std::stod(argument.substr(equals + 1));
    } else {
      fmt::print(stderr, "{} names nothing in model.h\n", argument);
      return EXIT_FAILURE;
    }
  }
  if (sizes.empty()) sizes = {30, 120, 300, 1000};
  for (const int size : sizes) {
    Fleet fleet(model, size);
    Run(fleet);
    Print(fleet);
  }
}
