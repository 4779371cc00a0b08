#pragma once

#include <vector>

#include "host/recovery/cluster_table.h"
#include "host/short_lives.h"

namespace coppice {

// Clears a host's ShortLives once this process has shown that the host is of use to its clusters:
//
// 1. It has run one of them for a client.
// 2. It has recovered all that it started with.
// 3. The commands that were running by then have ended, so none begins again in every life.
//
// A host that starts with no cluster has nothing to show. All of this runs on the loop.
class LifeWatch {
 public:
  // This process must have added itself to `lives`. The watch must last as long as the process.
  LifeWatch(ShortLives lives, const ClusterTable& table, tree::Journal& journal);

  bool awaits_work() const { return !has_worked_; }
  void NoteWorkForClient();

 private:
  bool AwaitsRecovery(const tree::ClusterId& id) const;
  void Watch();
  void AwaitRunningCommands() const;
  void SetCount(uint64_t count) const;

  const ShortLives lives_;
  const ClusterTable& table_;
  tree::Journal& journal_;
  const std::vector<tree::ClusterId> inherited_;
  bool has_worked_ = false;
  Condition worked_;
};

}  // namespace coppice
