#pragma once

#include <map>
#include <string>

#include "agent/poller.h"

namespace coppice::agent {

// Closes connected Unix sockets so that their peers see a reset, as SO_LINGER does for TCP. A peer
// sees an orderly end if no process has accepted it yet, or if it has shut down its sending side.
class UnixResets {
 public:
  void Adopt(FileDescriptor socket);
  void Watch(Poller& poller) const;
  void Advance();

 private:
  void ResetPeersIn(int pid);

  std::map<std::string, FileDescriptor> sockets_;  // By address.
  Clock::time_point next_search_;
};

}  // namespace coppice::agent
