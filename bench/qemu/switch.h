#pragma once

#include <thread>
#include <vector>

#include "qemu/qemu_guest.h"

namespace coppice::qemu {

// One cluster's private Ethernet, on a thread of its own. The last byte of a member's MAC address
// is its port.
class Switch {
 public:
  explicit Switch(int ports);

  FileDescriptor TakeCable(int port) { return std::move(ports_[port].theirs); }

 private:
  void Forward(const std::stop_token& stop) const;

  std::vector<SocketPair> ports_;
  std::jthread thread_;
};

}  // namespace coppice::qemu
