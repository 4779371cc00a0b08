#pragma once

#include <map>
#include <memory>
#include <string>

#include "host/cluster/loaded_cluster.h"

namespace coppice {

// Finds the replays that the engine has stalled for want of memory or disk, and that have made
// hardly any progress for ten seconds. Nothing says that room will ever come, so no wait may rely
// on them.
class StalledReplays {
 public:
  enum class Purpose {
    kRecovery,  // It has no other way, so it stays, and goes on when there is room.
    kOther,     // It is ended as BUDGET_EXCEEDED.
  };
  // Watches the replay in `scratch` for as long as the result lasts.
  [[nodiscard]] std::shared_ptr<const void> Watch(LoadedCluster& scratch, Purpose purpose);

  // Unavailable while any recovery is stalled. Others may be waiting behind it.
  absl::Status CheckRecoveries() const;

 private:
  std::map<const LoadedCluster*, std::string> recoveries_;  // With why each is stalled.
};

}  // namespace coppice
