#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "cluster/cluster.h"

// What the tests and benchmarks of clusters share.
namespace coppice {

ClusterConfig BareClusterConfig(int members, uint64_t seed, const std::string& arguments);

// A cluster whose members are about to run the bare-metal program `guest`.
Cut PowerOnBareCluster(Pool& pool, std::string_view guest, int members, uint64_t seed,
                       const std::string& arguments = "");

Input ShellInput(int machine, const std::string& command, GuestDuration timeout = {});

Hash DigestOf(Cluster& cluster);

// One step, on the calling thread.
void RunStep(Cluster& cluster, GuestTime limit, GuestDuration longest);

// Runs windows, none past `limit`, with a thread for each member, for as long as `go_on` is true.
void RunOnThreads(Cluster& cluster, GuestTime limit, const std::function<bool()>& go_on);

}  // namespace coppice
