#pragma once

#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace coppice::agent {

// Gives each command a cgroup, which holds all that the command starts, whatever sessions and
// process groups that makes. A cgroup is costly to make, so an empty one serves the next command.
class ControlGroups {
 public:
  // A group in the root is not held to the limit on the tasks of the agent's unit.
  enum class Parent { kAgent, kRoot };

  ControlGroups();

  // The folder of a group for this command, in place of any that it had. Invalid if none can be
  // made: a command must run all the same, since it may be the one that mends the machine.
  FileDescriptor Assign(uint64_t command, Parent parent);
  // What the command has left in the background lives on, and Kill can still find it.
  void Release(uint64_t command);
  // Kills the command's group, its `leader`'s process group, and all their descendants.
  void Kill(uint64_t command, std::optional<pid_t> leader = std::nullopt);

 private:
  struct Group {
    std::string path;  // From the root.
    bool reusable = true;
  };

  FileDescriptor Open(const std::string& path, int flags) const;
  std::string Make(Parent parent);
  void RemoveEmptied();

  FileDescriptor root_;
  std::string own_path_;
  std::map<uint64_t, Group> groups_;  // By command.
  std::deque<uint64_t> released_;     // Those commands that are done, and may have processes left.
  std::vector<std::string> spare_paths_;
  uint64_t groups_made_ = 0;
};

}  // namespace coppice::agent
