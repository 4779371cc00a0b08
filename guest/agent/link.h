#pragma once

#include <optional>
#include <string>

#include "agent/poller.h"
#include "protocol/frame.h"

namespace coppice::agent {

// The agent's end of the channel to the host: a virtio serial port, which owes nothing to the
// guest's network or disk. It greets the host, and hides what was meant for an earlier agent.
class Link {
 public:
  // Waits for the port to appear.
  Link();

  void Send(protocol::Type type, uint64_t id, std::string_view payload = {});
  // True while the host is behind. Then read nothing more that would have to be sent.
  bool congested() const { return unsent_.size() >= protocol::kMaxDataBytes; }
  void Flush();

  void Watch(Poller& poller) const;
  // Takes in what has arrived, for NextFrame to go through.
  void Receive(const Poller& poller);
  std::optional<protocol::Frame> NextFrame();

 private:
  FileDescriptor port_;
  uint64_t hello_id_ = 0;
  bool welcomed_ = false;
  std::string unsent_;
  protocol::FrameReader reader_;
  std::string_view unread_;  // Part of `received_`.
  char received_[protocol::kMaxDataBytes];
};

}  // namespace coppice::agent
