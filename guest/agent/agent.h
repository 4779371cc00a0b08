#pragma once

#include <map>
#include <memory>

#include "agent/control_groups.h"
#include "agent/drain.h"
#include "agent/entropy.h"
#include "agent/link.h"
#include "agent/request.h"
#include "agent/unix_reset.h"
#include "protocol/wall_clock.h"

namespace coppice::agent {

// Serves the host's requests, all at once, on one thread. It opens at the start all that it will
// need, so that it depends on no file, network or free disk space afterwards.
class Agent {
 public:
  Agent();

  // Returns when the system shuts down.
  void Serve();

 private:
  void Dispatch(const protocol::Frame& frame);
  // Null if the request has been answered already.
  std::unique_ptr<Request> Open(const protocol::Frame& frame);
  void Reseed(const protocol::Frame& frame);
  void Refuse(uint64_t id, int error, std::string message);
  // False if told to stop.
  bool TakeSignals();

  FileDescriptor signals_;
  Entropy entropy_;
  protocol::WallClock wall_clock_;
  Link link_;
  Poller poller_;
  Drain drain_;
  ControlGroups groups_;
  UnixResets unix_resets_;
  std::map<uint64_t, std::unique_ptr<Request>> requests_;
};

}  // namespace coppice::agent
