#include "agent/link.h"

#include <cerrno>

#include "protocol/messages.h"
#include "protocol/port.h"
#include "protocol/processor.h"

namespace coppice::agent {
namespace {

using protocol::Type;

constexpr useconds_t kRetryMicroseconds = 10'000;
constexpr useconds_t kBusyRetryMicroseconds = 500'000;
// The driver's buffers are this large. A shorter read means that there is no more for now.
constexpr ssize_t kPortBufferBytes = 4096;

FileDescriptor OpenPort() {
  for (;;) {
    FileDescriptor port = protocol::TryOpenPort();
    if (port.valid()) return port;
    // An agent that was started beside systemd may keep the port for good.
    usleep(errno == EBUSY ? kBusyRetryMicroseconds : kRetryMicroseconds);
  }
}

}  // namespace

Link::Link() : port_(OpenPort()) {
  // Unlike the kernel's clocks, this register never shows the same time in two boots.
  protocol::ReadTimeRegister(hello_id_);
  Send(Type::kHello, hello_id_, protocol::Encode(protocol::kVersion));
}

void Link::Send(Type type, uint64_t id, std::string_view payload) {
  protocol::AppendFrame(type, id, payload, unsent_);
  if (congested()) Flush();
}

void Link::Flush() {
  while (!unsent_.empty()) {
    const ssize_t size = write(port_.get(), unsent_.data(), unsent_.size());
    if (size <= 0) return;
    unsent_.erase(0, size);
  }
}

void Link::Watch(Poller& poller) const {
  poller.Watch(port_, unsent_.empty() ? POLLIN : POLLIN | POLLOUT);
}

void Link::Receive(const Poller& poller) {
  const short events = poller.Events(port_);
  // A port with nobody at the other end is always ready.
  if (events & POLLHUP) usleep(kRetryMicroseconds);
  if (!(events & POLLIN)) return;

  size_t total = 0;
  for (ssize_t size = kPortBufferBytes; size == kPortBufferBytes && total < sizeof(received_);) {
    size = read(port_.get(), received_ + total, sizeof(received_) - total);
    if (size > 0) total += size;
  }
  unread_ = {received_, total};
}

std::optional<protocol::Frame> Link::NextFrame() {
  while (auto frame = reader_.Next(unread_)) {
    welcomed_ |= frame->type == Type::kWelcome && frame->id == hello_id_;
    if (welcomed_) return frame;
  }
  return std::nullopt;
}

}  // namespace coppice::agent
