#pragma once

#include <sys/types.h>

#include "agent/control_groups.h"
#include "protocol/messages.h"

namespace coppice::agent {

struct StandardStreams {
  int input;
  int output;
  int error;
};

struct Spawned {
  pid_t pid = -1;  // Negative, with errno, if nothing runs.
  bool bad_directory = false;
};

// Starts a command as the leader of a new session, in the cgroup of its `id`, without the
// privileges that keep the agent alive. Requires at least one argument.
Spawned Spawn(uint64_t id, const protocol::Command& command, StandardStreams streams,
              ControlGroups& groups);

}  // namespace coppice::agent
