// Drives the daemon's own RoomSearch, ShareOut and Admit on a simulated fleet, from a seed, and
// prints what a fork costs its planner and its peers as the fleet grows.
//
//   bench-fleet-simulation [SEED [HOSTS...]]
//
// Hosts have 16 cores. Groups of 48 arrive at random, each with its parent on a host chosen by
// lot. A rollout claims 0.22 of a core for 40 to 160 s and is then pruned. One host in ten
// has a full disk. Calls take no time, so two planners never race, and memory never refuses.

#include <absl/random/distributions.h>
#include <fmt/format.h>

#include <chrono>
#include <map>
#include <random>
#include <unordered_map>

#include "base/units.h"
#include "host/fleet/load_report.h"
#include "host/fleet/room_search.h"

namespace coppice {
namespace {

constexpr int kCores = 16;
constexpr int kGroup = 48;
constexpr int kMachines = 5;
constexpr double kCoresEach = 0.22;
constexpr double kMeanRolloutSeconds = 100;
constexpr double kWarmUpSeconds = 160;
constexpr int kMeasuredForks = 1500;
constexpr int kFullDiskEvery = 10;
// Neighbours asks each of the next so many hosts this often.
constexpr int kNeighbours = 32;
constexpr double kNeighboursEverySeconds = 2;

using Seconds = std::chrono::duration<double>;

struct Tally {
  int forks = 0;
  int refused = 0;
  int refused_with_room = 0;
  int on_full_disks = 0;
  int far_hosts = 0;
  int rounds = 0;
  int calls = 0;
  Seconds planning{};
};

class Fleet final : public RoomSearch::Hosts {
 public:
  Fleet(int size, uint64_t seed) : hosts_(size), random_(seed) {
    record_.set_cores(kCores);
    record_.set_budget_bytes(64_GiB);
    each_.set_cores(kCoresEach);
    each_.set_bytes(300_MiB);
    each_.set_disk_bytes(50_MiB);
    for (int i = 0; i < size; ++i) hosts_[i].has_full_disk = i % kFullDiskEvery == 3;
  }

  // `offered` is a part of the clusters that the hosts admit at once.
  Tally Run(double offered) {
    const double forks_per_second = offered * Room() / kGroup / kMeanRolloutSeconds;
    while (now_ < kWarmUpSeconds) Fork(forks_per_second);
    tally_ = {};
    while (tally_.forks < kMeasuredForks) Fork(forks_per_second);
    return tally_;
  }

 private:
  struct Heard {
    double at = -HUGE_VAL;
    peer::LoadReport report;
  };
  struct Host {
    bool has_full_disk = false;
    int clusters = 0;
    int reserved = 0;
    std::unordered_map<int, Heard> heard;
  };

  int Room() const {
    int room = 0;
    for (const Host& host : hosts_) {
      const Applicants many{UINT32_MAX, each_, kCoresEach, /*need_disk=*/true};
      room += static_cast<int>(CountAdmitted(ReportOf(host).headroom(), many));
    }
    return room;
  }

  peer::LoadReport ReportOf(const Host& host) const {
    peer::LoadReport report = EmptyReport(record_);
    Add(*report.mutable_load()->mutable_demand(), each_, host.clusters + host.reserved);
    report.set_machines(int64_t{host.clusters + host.reserved} * kMachines);
    peer::Headroom& room = *report.mutable_headroom();
    room.set_capacity_cores(report.load().capacity().cores());
    room.set_claimed_cores(host.clusters * kCoresEach);
    room.set_free_memory_bytes(32_GiB);
    room.set_reservable_bytes(32_GiB);
    room.set_free_disk_bytes(host.has_full_disk ? 0 : 500_GiB);
    room.set_machines(int64_t{host.clusters} * kMachines);
    return report;
  }

  void Hear(int host) { hosts_[planner_].heard[host] = {now_, ReportOf(hosts_[host])}; }

  const peer::LoadReport* Recall(int host, Seconds age) {
    const auto found = hosts_[planner_].heard.find(host);
    const bool is_recent =
        found != hosts_[planner_].heard.end() && now_ <= found->second.at + age.count();
    return is_recent ? &found->second.report : nullptr;
  }

  void Reserve(std::span<RoomSearch::Question> questions, RoomSearch::Duration) override {
    ++tally_.rounds;
    for (auto& [name, request, answer] : questions) {
      Host& host = hosts_[std::stoi(name)];
      peer::LoadReport report = ReportOf(host);
      Applicants applicants = ApplicantsOf(request, request.clusters_size(), kCoresEach);
      Claim(*report.mutable_headroom(), applicants, host.reserved);
      if (request.has_ceiling()) {
        applicants.count =
            CountWithinCeiling(report.headroom(), report.load(), applicants, request.ceiling());
      }
      const Verdict verdict = Admit(report.headroom(), applicants);
      host.reserved += static_cast<int>(verdict.count);
      peer::ReserveReply& reply = answer.emplace();
      reply.set_count(verdict.count);
      reply.set_refusal(verdict.refusal);
      reply.set_overloaded(verdict.overloaded);
      *reply.mutable_load() = ReportOf(host).load();
      Hear(std::stoi(name));
      tally_.calls += std::stoi(name) != planner_ ? 1 : 0;
    }
  }

  const peer::Headroom* HeadroomOf(const std::string& name, RoomSearch::Duration age) override {
    const int host = std::stoi(name);
    const peer::LoadReport* report = Recall(host, age);
    const bool is_current = report != nullptr && report->headroom().machines() <=
                                                     int64_t{hosts_[host].clusters} * kMachines;
    return is_current ? &report->headroom() : nullptr;
  }

  absl::Status Refresh(std::span<const Candidate> hosts, RoomSearch::Duration age) override {
    ++tally_.rounds;
    for (const Candidate& host : hosts) {
      if (HeadroomOf(host.name, age) != nullptr) continue;
      Hear(std::stoi(host.name));
      ++tally_.calls;
    }
    return absl::OkStatus();
  }

  std::vector<Candidate> Survey() {
    peer::Demand per_machine;
    Add(per_machine, each_, 1.0 / kMachines);
    std::vector<Candidate> candidates;
    for (int i = 0; i < std::ssize(hosts_); ++i) {
      const peer::LoadReport* report = Recall(i, kReportLasts);
      const int64_t machines = int64_t{hosts_[i].clusters} * kMachines;
      candidates.push_back(
          {std::to_string(i),
           Extrapolate(report != nullptr ? *report : EmptyReport(record_), machines, per_machine),
           i == planner_ ? Candidate::kCut : Candidate::kNone});
      candidates.back().is_guessed = report == nullptr;
    }
    return candidates;
  }

  // A neighbour's report has its load as it is now, and the age that it would really have.
  void ChoosePlanner() {
    const int size = static_cast<int>(hosts_.size());
    do {
      planner_ = absl::Uniform(random_, 0, size);
    } while (hosts_[planner_].has_full_disk);
    Hear(planner_);
    for (int i = 1; i <= std::min(kNeighbours, size - 1); ++i) {
      const int host = (planner_ + i) % size;
      if (Recall(host, Seconds(kNeighboursEverySeconds)) != nullptr) continue;
      Hear(host);
      hosts_[planner_].heard[host].at -= absl::Uniform(random_, 0.0, kNeighboursEverySeconds);
    }
  }

  RoomSearch::Group NewGroup() const {
    RoomSearch::Group group{.count = kGroup,
                            .new_id = [] { return "id"; },
                            .packing = Packing::kSpread,
                            .claimed_cores = kCoresEach};
    *group.each.mutable_each() = each_;
    group.each.set_machines(kMachines);
    group.each.set_memory_bytes(20_GiB);
    group.each.set_live_cores(kCoresEach);
    group.each.set_need_disk(true);
    return group;
  }

  void Fork(double forks_per_second) {
    now_ += absl::Exponential(random_, forks_per_second);
    for (; !ends_.empty() && ends_.begin()->first <= now_; ends_.erase(ends_.begin())) {
      --hosts_[ends_.begin()->second].clusters;
    }
    ChoosePlanner();

    const auto began = std::chrono::steady_clock::now();
    RoomSearch search(NewGroup(), *this, random_);
    const bool found = search.Anywhere(Survey(), {}).ok();
    tally_.planning += std::chrono::steady_clock::now() - began;

    ++tally_.forks;
    for (const auto& [name, ids] : search.TakeBlocks()) {
      Host& host = hosts_[std::stoi(name)];
      const int count = std::exchange(host.reserved, 0);
      if (found && count > 0) Start(std::stoi(name), count);
    }
    tally_.refused += found ? 0 : 1;
    tally_.refused_with_room += !found && Room() >= kGroup ? 1 : 0;
  }

  void Start(int host, int count) {
    hosts_[host].clusters += count;
    tally_.far_hosts += host != planner_ ? 1 : 0;
    tally_.on_full_disks += hosts_[host].has_full_disk ? count : 0;
    for (int i = 0; i < count; ++i) {
      ends_.emplace(now_ + kMeanRolloutSeconds * absl::Uniform(random_, 0.4, 1.6), host);
    }
  }

  std::vector<Host> hosts_;
  std::mt19937_64 random_;
  tree::Host record_;
  peer::Demand each_;
  double now_ = 0;
  int planner_ = 0;
  std::multimap<double, int> ends_;  // Of rollouts, with their hosts.
  Tally tally_;
};

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  const uint64_t seed = argc > 1 ? std::stoull(argv[1]) : 1;
  std::vector<int> sizes;
  for (int i = 2; i < argc; ++i) sizes.push_back(std::stoi(argv[i]));
  if (sizes.empty()) sizes = {30, 100, 300, 1000};
  fmt::print(
      "hosts offered  refused  wrongly  on full disks | a fork: far hosts rounds  calls  planner "
      "ms\n");
  for (const double offered : {0.7, 2.0}) {
    for (const int size : sizes) {
      const coppice::Tally tally = coppice::Fleet(size, seed).Run(offered);
      const double forks = tally.forks;
      fmt::print("{:5} {:6.0f}% {:7.1f}% {:8} {:14} | {:17.1f} {:6.1f} {:6.1f} {:11.2f}\n", size,
                 100 * offered, 100 * tally.refused / forks, tally.refused_with_room,
                 tally.on_full_disks, tally.far_hosts / (forks - tally.refused),
                 tally.rounds / forks, tally.calls / forks, 1000 * tally.planning.count() / forks);
    }
  }
}
