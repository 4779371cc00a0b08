#pragma once

#include <string_view>

#include "agent/poller.h"

namespace coppice::agent {

// Gives the kernel's random generator a new key. It would keep its old one for up to a minute.
class Entropy {
 public:
  Entropy();

  // False, with errno, if it has not.
  bool Rekey(std::string_view seed) const;
  // A reseed changes the machine's entropy device too, so this makes up for one that no agent was
  // there to be told of.
  void RekeyFromDevice() const;

 private:
  FileDescriptor generator_;
  FileDescriptor device_;
};

}  // namespace coppice::agent
