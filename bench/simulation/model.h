#pragma once

#include <cstdint>
#include <vector>

#include "host/run.h"

namespace coppice::simulation {

// What the simulation assumes. Everything else is decided by the daemon's own code.
// journal/fleet-simulation.md says where each figure comes from.
struct Model {
  double seed = 1;
  double cores = 8;
  double daemon_share = 0.08;  // Of the cores, which clusters never get.
  double full_disk_share = 0;  // Of the hosts.

  // The light load of training.py, in groups of 48.
  double rollouts_a_core_hour = 83;
  double think_s = 2.5;
  double idle_cores = 0.11;  // A Swarm's, between commands.
  double command_cpu_s = 0.25;
  double idle_s = 0;  // As in `idle=`. With 0, a finished rollout runs until its group has ended.
  double overcommit = 1;

  // Copies.
  double standby_every_s = HostOptions().standby_every_cpu_seconds;
  double standby_mib = 21;
  double standby_send_s = 5.6;
  double cut_mib = 35;  // For a host that has no cluster of the family.

  // Recovery.
  double speculate = 1;
  double client_notices_s = 1.5;
  double load_s = 1.1;        // A standby, from the heir's own disk.
  double fetch_s = 1.5;       // More, if the pages are on other hosts.
  double replay_cores = 3.3;  // What one replay uses, if it can have it.
  double first_command_s = 0.4;
};

// What a run counts, after its warm-up.
struct Tally {
  double seconds = 0;
  double host_seconds = 0;
  double core_seconds = 0;  // That were used.
  double cluster_seconds = 0;
  double in_use_seconds = 0;
  double overloaded_seconds = 0;  // Of `in_use_seconds`, on a host that they needed more than.

  int forks = 0;
  int refused = 0;
  int refused_with_room = 0;
  int rollouts = 0;
  int good_rollouts = 0;
  int on_full_disks = 0;
  std::vector<double> hosts_of_groups;
  int rounds = 0;
  int64_t calls_if_placed = 0;
  int64_t calls_if_refused = 0;
  double planning_s = 0;  // Of this machine's time.

  int64_t tree_changes = 0;
  int standbys = 0;
  double sent_mib = 0;

  // One entry for each host that died.
  std::vector<double> orphans, heirs, warned, median_answer_s, last_answer_s;
  // Of the time of clusters in use, in the 20 s after a death and at other times: all, and that in
  // which their commands would wait for them to catch up.
  double in_use_after_s = 0, lagging_after_s = 0, in_use_otherwise_s = 0, lagging_otherwise_s = 0;
};

double Percentile(std::vector<double> samples, double percent);
double Mean(const std::vector<double>& samples);

}  // namespace coppice::simulation
