#pragma once

// Chooses the clusters whose charges (see tree/users.h) are worth replacing with what this host has
// measured. Every host's mirror hears of each new charge, so small errors are left, and so are
// those that cancel out among one user's clusters. Nothing here waits or reads a clock.

#include <map>
#include <string>

#include "base/units.h"
#include "tree/tree.h"

namespace coppice {

class Recharges {
 public:
  // A figure is left as it is while it is wrong by less than this part, or than these amounts.
  static constexpr double kSlackPart = 0.2;
  static constexpr tree::Usage kSlackOfCluster = {.millicores = 10, .memory_bytes = 4_MiB};
  // A user's clusters are left while the errors beyond that slack add up to less than these.
  static constexpr tree::Usage kSlackOfUser = {.millicores = 50, .memory_bytes = 16_MiB};

  // Replaces what was last noted of the cluster. `recorded` needs only its user, its charge and
  // whether it is paused.
  void Note(const tree::ClusterId& id, const tree::Settings& recorded,
            const tree::Charge& measured);
  void Forget(const tree::ClusterId& id) { wrong_.erase(id); }
  std::map<tree::ClusterId, tree::Charge> Due() const;

 private:
  struct Wrong {
    std::string user;
    tree::Usage error;
    tree::Charge measured;
  };

  std::map<tree::ClusterId, Wrong> wrong_;
};

}  // namespace coppice
