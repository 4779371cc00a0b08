#pragma once

#include <map>
#include <string>

#include "agent/poller.h"

namespace coppice::agent {

// Closes connected Unix sockets so that their peers see a reset, as SO_LINGER does for TCP. A
// socket stays open until that is possible, so a peer never sees an orderly end. Linux cannot reset
// a peer that has shut down its sending side: that one hears nothing more, until it closes.
class UnixResets {
 public:
  void Adopt(FileDescriptor socket);
  void Watch(Poller& poller) const;
  void Advance(const Poller& poller);

 private:
  struct Socket {
    FileDescriptor file;
    bool peer_can_send = true;
  };

  void Search();
  void ResetPeersIn(int pid);

  std::map<std::string, Socket> sockets_;  // By address.
  Clock::time_point last_adopted_;
  Clock::time_point rested_at_;
  Clock::time_point next_search_;
};

}  // namespace coppice::agent
