#pragma once

#include <vector>

#include "agent/poller.h"

namespace coppice::agent {

// Reads and discards what background processes write after their command is done. Were their pipes
// closed instead, the next line that they logged would kill them.
class Drain {
 public:
  void Adopt(FileDescriptor pipe) { pipes_.push_back(std::move(pipe)); }
  void Watch(Poller& poller) const;
  void Advance(const Poller& poller);

 private:
  std::vector<FileDescriptor> pipes_;
};

}  // namespace coppice::agent
