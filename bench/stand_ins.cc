// Stand-ins for most of the hosts of a large fleet, for control_plane.py. Each is a real journal,
// with its own connection, lease, watch and mirror, and has no daemon or guests. Their clusters are
// marked paused and they offer no memory, so the real hosts leave them alone.
//
//   bench-stand-ins FLEET_FOLDER HOSTS FIRST_NUMBER
//
// It fills each with clusters, and prints an empty line. Then for each line of input,
// "ROLLOUTS_AN_HOUR SECONDS", it offers that load whatever the answers take, and prints the times
// and an empty line.

#include <absl/random/random.h>
#include <absl/strings/str_split.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <iostream>

#include "base/file.h"
#include "base/threads.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kGroup = 48;
constexpr size_t kHostsAGroup = 8;
constexpr size_t kClustersAHost = 60;
constexpr double kCommandsARollout = 35;
constexpr double kStandbysARollout = 2;
constexpr double kMedianCommandSeconds = 0.26;  // A Swarm's.
constexpr size_t kCallers = 64;

absl::BitGen& Random() {
  thread_local absl::BitGen random;
  return random;
}
size_t Below(size_t count) { return absl::Uniform<size_t>(Random(), 0, count); }
std::string NewHash() { return (NewClusterId() + NewClusterId() + NewClusterId()).substr(0, 32); }
Clock::duration Seconds(double seconds) {
  return std::chrono::round<Clock::duration>(std::chrono::duration<double>(seconds));
}

class StandIns {
 public:
  StandIns(const std::filesystem::path& folder, size_t count, size_t first) : hosts_(count) {
    const JournalOptions common{
        .etcd = absl::StrSplit(Ok(ReadFile(folder / "etcd-endpoints")), '\n', absl::SkipEmpty()),
        .credentials = Ok(Credentials::Load(folder / "tls", Role::kEtcd))};
    Ok(ForEachOnThreads(count, 1, [&](size_t i) {
      JournalOptions options = common;
      options.host.set_name(fmt::format("stand-in-{:04}", first + i));
      options.host.set_cores(1);
      options.host.set_budget_bytes(1);
      ASSIGN_OR_RETURN(hosts_[i], Journal::Open(options));
      return absl::OkStatus();
    }));
    Ok(ForEachOnThreads(count * kClustersAHost / kGroup, 1, [&](size_t i) {
      Journal& host = *hosts_[i % count];
      CreateRequest root{.id = NewClusterId()};
      root.settings.set_paused(true);
      *root.from.mutable_checkpoint() = CheckpointAt(At(0, 0), NewHash());
      for (const char* name : {"m0", "m1", "m2", "m3", "m4"}) root.from.add_machines(name);
      RETURN_IF_ERROR(host.Create(root).status());
      return Fork({root.id, &host}, Clock::now());
    }));
  }

  void Offer(double rollouts_a_second, double seconds) {
    times_.clear();
    boost::asio::thread_pool callers(kCallers);
    const Clock::time_point began = Clock::now() + std::chrono::seconds(1);
    const auto offer = [&](double rate, const Job& job) {
      for (double at = 0; (at += absl::Exponential(Random(), rate)) < seconds;) {
        RunAt(callers, began + Seconds(at), job);
      }
    };
    offer(rollouts_a_second / kGroup, std::bind_front(&StandIns::Step, this));
    offer(rollouts_a_second * kStandbysARollout, [this](auto) { return RecordStandby(); });
    offer(rollouts_a_second * kCommandsARollout, [&](auto due) { return Command(callers, due); });
    callers.join();
    std::cout << times_;
  }

 private:
  struct Placed {
    ClusterId id;
    Journal* host = nullptr;
  };
  struct Siblings {
    ClusterId parent;
    std::vector<Placed> members;
  };
  // It is given the time at which it was due.
  using Job = std::function<absl::Status(Clock::time_point)>;

  void RunAt(boost::asio::thread_pool& callers, Clock::time_point due, Job job) {
    const auto timer = std::make_shared<boost::asio::steady_timer>(callers, due);
    timer->async_wait([this, timer, due, job = std::move(job)](auto) {
      const absl::Status status = job(due);
      // Its cluster may just have been pruned.
      if (!status.ok() && !absl::IsNotFound(status)) Note("failed: " + status.ToString(), due);
    });
  }

  void Note(const std::string& name, Clock::time_point due) {
    const std::chrono::duration<double> took = Clock::now() - due;
    const Lock lock(mutex_);
    times_ += fmt::format("{:.6f} {}\n", took.count(), name);
  }

  Placed AnyCluster() {
    const Lock lock(mutex_);
    return groups_[Below(groups_.size())].members[Below(kGroup)];
  }

  absl::Status Fork(const Placed& parent, Clock::time_point due) {
    ForkRequest request{"random:" + NewClusterId(), FirstLife(parent.id)};
    ASSIGN_OR_RETURN(request.cut, parent.host->Horizon(parent.id));
    request.settings.set_paused(true);
    Siblings group{parent.id, {}};
    std::vector<OriginDigest> origins;
    for (Journal* host = nullptr; group.members.size() < kGroup;) {
      if (group.members.size() % (kGroup / kHostsAGroup) == 0)
        host = hosts_[Below(hosts_.size())].get();
      const ClusterId& id = group.members.emplace_back(NewClusterId(), host).id;
      request.members.push_back({id, host->host().name()});
      origins.push_back({FirstLife(id), DigestAt(request.cut)});
    }
    RETURN_IF_ERROR(parent.host->Fork(request).status());
    Note("a fork's record", due);
    {
      const Lock lock(mutex_);
      groups_.push_back(std::move(group));
    }
    RETURN_IF_ERROR(parent.host->RecordOrigins(origins));
    return parent.host->RecordCheckpoint(FirstLife(parent.id),
                                         CheckpointAt(request.cut, NewHash()));
  }

  // Keeps one of the oldest group, and forks it.
  absl::Status Step(Clock::time_point due) {
    const Siblings oldest = [this] {
      const Lock lock(mutex_);
      Siblings front = std::move(groups_.front());
      groups_.pop_front();
      return front;
    }();
    const Placed& winner = oldest.members[0];
    std::vector<ClusterId> losers = {oldest.parent};
    for (const Placed& each : std::span(oldest.members).subspan(1)) losers.push_back(each.id);
    RETURN_IF_ERROR(winner.host->CatchUp());
    RETURN_IF_ERROR(
        winner.host->Prune(losers, {.request_id = "random:" + NewClusterId()}).status());
    Note("a prune", due);
    return Fork(winner, Clock::now());
  }

  // As a host does, it appends the input, and waits for etcd only once it has the result.
  absl::Status Command(boost::asio::thread_pool& callers, Clock::time_point due) {
    const Placed cluster = AnyCluster();
    Position end;
    {
      const Lock lock(appending_[std::hash<ClusterId>()(cluster.id) % appending_.size()]);
      ASSIGN_OR_RETURN(const Position horizon, cluster.host->Horizon(cluster.id));
      Input input;
      input.set_sequence(horizon.inputs());
      input.set_instant_ns(horizon.instant_ns() + 1'000'000'000);
      input.set_request_id("random:" + NewHash());
      input.set_payload(std::string(40 + Below(200), 'x'));
      RETURN_IF_ERROR(cluster.host->Append(FirstLife(cluster.id), input));
      end = At(input.instant_ns() + 1, input.sequence() + 1);
      end.set_fingerprint(NewHash());
    }
    const double seconds = kMedianCommandSeconds * std::exp(absl::Gaussian(Random(), 0.0, 1.0));
    RunAt(callers, due + Seconds(std::min(seconds, 4.0)), [=, this](Clock::time_point ended) {
      RETURN_IF_ERROR(cluster.host->Reveal(FirstLife(cluster.id), end));
      RETURN_IF_ERROR(cluster.host->RecordDigest(FirstLife(cluster.id), DigestAt(end)));
      RETURN_IF_ERROR(cluster.host->Sync());
      Note("a command's wait for etcd", ended);
      return absl::OkStatus();
    });
    return absl::OkStatus();
  }

  absl::Status RecordStandby() {
    const Placed cluster = AnyCluster();
    ASSIGN_OR_RETURN(const Position horizon, cluster.host->Horizon(cluster.id));
    RETURN_IF_ERROR(cluster.host->Sync());
    Standby standby;
    *standby.mutable_cut() = CheckpointAt(At(horizon.instant_ns(), horizon.inputs()), NewHash());
    standby.set_host(hosts_[Below(hosts_.size())]->host().name());
    return cluster.host->RecordStandby(FirstLife(cluster.id), standby);
  }

  static PagesDigest DigestAt(const Position& position) {
    PagesDigest digest;
    digest.set_instant_ns(position.instant_ns());
    digest.set_inputs(position.inputs());
    digest.set_memory(NewHash());
    digest.set_disks(NewHash());
    return digest;
  }

  std::vector<std::unique_ptr<Journal>> hosts_;
  std::array<Mutex, 1024> appending_;
  Mutex mutex_;
  std::deque<Siblings> groups_ ABSL_GUARDED_BY(mutex_);
  std::string times_;  // A line for each. Callers take the mutex.
};

}  // namespace
}  // namespace coppice::tree

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: bench-stand-ins FLEET_FOLDER HOSTS FIRST_NUMBER\n");
    return 2;
  }
  spdlog::set_default_logger(spdlog::stderr_logger_mt("stand-ins"));
  coppice::tree::StandIns stand_ins(argv[1], std::stoul(argv[2]), std::stoul(argv[3]));
  double rollouts_an_hour = 0;
  double seconds = 0;
  while (std::cout << std::endl && std::cin >> rollouts_an_hour >> seconds) {
    stand_ins.Offer(rollouts_an_hour / 3600, seconds);
  }
}
