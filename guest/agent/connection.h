#pragma once

#include <netinet/in.h>

#include "agent/request.h"

namespace coppice::agent {

// A TCP connection to a port of this machine: on loopback, or else on eth0's address.
class Connection : public Request {
 public:
  Connection(Link& link, uint64_t id, uint16_t port);

  void Watch(Poller& poller) const override;
  void Advance(const Poller& poller) override;

 private:
  void Connect(in_addr address);
  void CheckConnected();
  void NotConnected();
  void Fail(std::string_view verb) { Request::Fail(verb, "port " + std::to_string(port_)); }

  const uint16_t port_;
  FileDescriptor socket_;
  bool tried_eth0_ = false;
  bool connected_ = false;
  bool reading_ = true;
  bool writing_ = true;
};

}  // namespace coppice::agent
