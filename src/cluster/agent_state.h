#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/agent_monitor.h"
#include "cluster/byte_queue.h"
#include "cluster/saved.pb.h"
#include "protocol/frame.h"

namespace coppice {

// The host's end of the channel to one guest's agent. All of it is in the cut, so a command that is
// running there carries on in every copy.
struct AgentState {
  struct Command {
    saved::CommandProgress progress;
    ByteQueue input;  // What the agent has no room for yet.
  };

  bool greeted = false;  // Until it is, commands wait.
  uint64_t commands_started = 0;
  std::map<uint64_t, Command> commands;
  std::string pending_seed;  // From a reseed that came before the greeting.
  ByteQueue to_guest;
  protocol::FrameReader from_guest;
  AgentMonitor monitor;
  // A gateway has this in place of an agent and commands. See gateway.h.
  std::optional<saved::Gateway> gateway;
  std::optional<GuestDuration> clock_shift;  // The sum of its jumps and skews, if it has had any.
};

}  // namespace coppice
