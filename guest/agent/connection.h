#pragma once

#include <netinet/in.h>

#include "agent/request.h"
#include "agent/unix_reset.h"

namespace coppice::agent {

// A connection to a server in this machine.
class Connection : public Request {
 public:
  // By TCP: on loopback, or else on eth0's address.
  Connection(Link& link, uint64_t id, uint16_t port);
  Connection(Link& link, uint64_t id, std::string socket_path, UnixResets& resets);

  void Receive(const protocol::Frame& frame) override;
  void Watch(Poller& poller) const override;
  void Advance(const Poller& poller) override;

 private:
  // No poll tells of room in a Unix socket's backlog.
  static constexpr auto kRetryFullBacklogAfter = std::chrono::milliseconds(5);

  void ConnectToUnixSocket();
  void Connect(in_addr address);
  void CheckConnected();
  void NotConnected();
  void Fail(std::string_view verb) { Request::Fail(verb, server_); }

  const uint16_t port_ = 0;
  UnixResets* const unix_resets_ = nullptr;  // Null for TCP.
  const std::string server_;                 // For a person.
  FileDescriptor socket_;
  std::optional<Clock::time_point> retry_at_;
  bool tried_eth0_ = false;
  bool connected_ = false;
  bool reading_ = true;
  bool writing_ = true;
  int error_for_reader_ = 0;  // A write was told of it. It follows the data that is still unread.
};

}  // namespace coppice::agent
