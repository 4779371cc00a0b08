#pragma once

#include "host/rpc/fiber_locks.h"

namespace coppice {

// Transactions on cold clusters and archived objects all compare one key, so two that overlap undo
// each other's work. A host's own take turns here, as fibers, which leaves the journal's threads to
// forks.
class ColdWrites {
 public:
  template <typename Write>
  auto InTurn(Write write) {
    const auto turn = turn_.Take();
    return WithEtcd(std::move(write));
  }

 private:
  Semaphore turn_{1};
};

}  // namespace coppice
