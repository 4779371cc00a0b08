#include "cluster/testing/clusters.h"

#include <atomic>
#include <thread>

#include "machine/testing/bare_metal.h"

namespace coppice {

ClusterConfig BareClusterConfig(int members, uint64_t seed, const std::string& arguments) {
  ClusterConfig config;
  config.set_seed(seed);
  config.set_kernel_arguments(fmt::format("members={} {}", members, arguments));
  for (int i = 0; i < members; ++i) {
    ClusterConfig::Member& member = *config.add_members();
    member.set_name(fmt::format("m{}", i));
    member.set_memory_bytes(64_MiB);
    member.set_disk_bytes(16_MiB);
  }
  return config;
}

Cut PowerOnBareCluster(Pool& pool, std::string_view guest, int members, uint64_t seed,
                       const std::string& arguments) {
  return PowerOn(BareMetalImage(pool, guest), BareClusterConfig(members, seed, arguments)).value();
}

Input ShellInput(int machine, const std::string& command, GuestDuration timeout) {
  Input input;
  input.set_machine(machine);
  input.mutable_start()->set_timeout_ns(timeout.count());
  for (const char* word : {"sh", "-c", command.c_str()}) {
    input.mutable_start()->mutable_run()->add_arguments(word);
  }
  return input;
}

Hash DigestOf(Cluster& cluster) { return Digest(ToStateFiles(cluster.TakeCut().value())); }

void RunStep(Cluster& cluster, GuestTime limit, GuestDuration longest) {
  for (const int member : cluster.BeginStep(limit, longest)) cluster.RunMember(member);
  cluster.EndWindow();
}

void RunOnThreads(Cluster& cluster, GuestTime limit, const std::function<bool()>& go_on) {
  enum Turn { kIdle, kRun, kQuit };
  std::vector<std::atomic<Turn>> turns(cluster.size());
  const auto give = [&](int member, Turn turn) {
    turns[member] = turn;
    turns[member].notify_one();
  };

  std::vector<std::jthread> threads;
  threads.reserve(cluster.size());
  for (int member = 0; member < cluster.size(); ++member) {
    threads.emplace_back([&, member] {
      while (turns[member].wait(kIdle), turns[member] == kRun) {
        cluster.RunMember(member);
        give(member, kIdle);
      }
    });
  }
  while (cluster.now() <= limit - cluster.window() && go_on()) {
    const std::span<const int> busy = cluster.BeginWindow(limit);
    if (!busy.empty()) {
      for (const int member : busy.subspan(1)) give(member, kRun);
      cluster.RunMember(busy.front());
      for (const int member : busy.subspan(1)) turns[member].wait(kRun);
    }
    cluster.EndWindow();
  }
  for (int member = 0; member < cluster.size(); ++member) give(member, kQuit);
}

}  // namespace coppice
