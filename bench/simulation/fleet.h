#pragma once

#include <random>
#include <set>

#include "coppice/peer.pb.h"
#include "simulation/model.h"
#include "tree/tree.h"

namespace coppice::simulation {

inline constexpr int kMachines = 5;
inline constexpr double kStepSeconds = 0.25;

struct Cluster {
  tree::ClusterId id;
  int host = 0;
  double weight = 1;     // Its cost, over that of the mean cluster.
  double think_s = 0;    // The mean time between its commands.
  double used_from = 0;  // The times of its first command and of its last.
  double used_until = -HUGE_VAL;
  double lost_s = 0;    // Guest time that it has given up in between.
  double debt_s = 0;    // CPU time since its last checkpoint or standby.
  double replay_s = 0;  // The part of that which a client has seen the end of.
  bool has_standby_under_way = false;
  bool is_recovering = false;
};

struct Host {
  std::string name;
  bool is_up = true;
  bool has_full_disk = false;
  std::vector<Cluster*> clusters;
  double replay_cores = 0;  // What its replays want in this step, and the part of it that they got.
  double replay_share = 1;
  double claimed_cores = 0;
  double used_cores = 0;
  double lag_s = 0;  // Of its clusters in use.
  std::set<int> connections;
};

// The hosts, their clusters and the tree, which every host sees at once. A host's cores go first to
// replays, then to clusters in use, and then to the rest. Memory and the network never run short.
class Fleet {
 public:
  Fleet(const Model& model, int size);

  Cluster& Add(const tree::ClusterId& parent, int host);
  void Move(Cluster& cluster, int host);
  void Prune(Cluster& cluster);
  void Put(std::string_view prefix, const std::string& name, const std::string& value = "");
  void Delete(std::string_view prefix, const std::string& name);
  // Lets kStepSeconds pass.
  void Step();

  peer::LoadReport ReportOf(const Host& host) const;
  double ExpectedCores() const { return model.idle_cores + model.command_cpu_s / model.think_s; }
  bool IsInUse(const Cluster& cluster) const;
  // Whether the host has a child of `parent`.
  bool HasFamily(int host, const tree::ClusterId& parent) const;
  static int NumberOf(const std::string& host) { return std::stoi(host); }

  const Model model;
  std::mt19937_64 random;
  double now = 0;
  double last_death = -HUGE_VAL;
  tree::Tree tree;
  std::vector<Host> hosts;
  std::unordered_map<tree::ClusterId, Cluster> clusters;
  Tally tally;

 private:
  double CoresOf(const Cluster& cluster) const;
  void Step(Host& host);

  uint64_t made_ = 0;
};

}  // namespace coppice::simulation
