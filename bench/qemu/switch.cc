#include "qemu/switch.h"

#include <poll.h>
#include <sys/socket.h>

#include "machine/devices/outbox.h"

namespace coppice::qemu {

Switch::Switch(int ports) {
  ports_.reserve(ports);
  for (int i = 0; i < ports; ++i) ports_.emplace_back(SOCK_DGRAM);
  thread_ = std::jthread([this](const std::stop_token& stop) { Forward(stop); });
}

void Switch::Forward(const std::stop_token& stop) const {
  std::vector<pollfd> ports;
  ports.reserve(ports_.size());
  for (const SocketPair& port : ports_) ports.push_back({port.ours.get(), POLLIN, 0});
  const std::stop_callback wake(stop, [&] { shutdown(ports_[0].ours.get(), SHUT_RDWR); });

  uint8_t frame[kMaxFrameBytes];
  while (!stop.stop_requested() && poll(ports.data(), ports.size(), -1) >= 0) {
    for (const pollfd& from : ports) {
      const ssize_t bytes =
          from.revents != 0 ? recv(from.fd, frame, sizeof frame, MSG_DONTWAIT) : 0;
      if (bytes < 6) continue;
      const bool multicast = (frame[0] & 1) != 0;
      for (size_t to = 0; to < ports.size(); ++to) {
        if (multicast ? ports[to].fd != from.fd : to == frame[5]) {
          send(ports[to].fd, frame, bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
        }
      }
    }
  }
}

}  // namespace coppice::qemu
