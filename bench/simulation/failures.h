#pragma once

#include <list>
#include <map>
#include <optional>

#include "simulation/fleet.h"

namespace coppice::simulation {

// Standbys, and the deaths of hosts, one at a time. The daemon's own code says when a standby is
// due, who the heirs are, who is warned, and in which order an heir replays.
class Failures {
 public:
  explicit Failures(Fleet& fleet) : fleet_(fleet), under_way_(fleet.hosts.size()) {}

  // A host dies silently, and all of its clusters are asked for. Once they have answered it joins
  // again, empty. It does nothing while the last death's clusters are still being recovered.
  void KillOne();
  void Step();

 private:
  struct Sending {
    tree::ClusterId cluster;
    int heir = 0;
    double debt_s = 0;
    double ends = 0;
  };
  struct Replay {
    tree::ClusterId cluster;
    double loaded_at = 0;
    double cpu_s = 0;  // That is left.
    double guest_s_per_cpu_s = 0;
    double cores = 0;  // In the last step.
  };
  struct Death {
    int host = 0;
    double at = 0;
    double warned_at = 0;
    double adopted_at = 0;
    double asked_at = 0;
    bool is_adopted = false;
    std::optional<peer::Warning> warning;
    std::map<int, std::list<Replay>> replays;  // By heir.
    std::vector<double> answers_s;
  };

  std::set<std::string> BusyHosts(int asker) const;
  std::set<std::string> Suspects() const;
  void SendStandbys(int host);
  void Warn(Death& death);
  void Adopt(Death& death);
  void Begin(Death& death, const Cluster& cluster, int heir);
  void Run(Death& death, int heir, std::list<Replay>& replays);
  void End(Death& death);

  Fleet& fleet_;
  std::vector<std::list<Sending>> under_way_;  // By sender.
  std::optional<Death> death_;
};

}  // namespace coppice::simulation
