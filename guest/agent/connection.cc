#include "agent/connection.h"

#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <bit>
#include <cstring>

#include "agent/paths.h"

namespace coppice::agent {

Connection::Connection(Link& link, uint64_t id, uint16_t port)
    : Request(link, id), port_(port), server_("port " + std::to_string(port)) {
  Connect({htonl(INADDR_LOOPBACK)});
}

Connection::Connection(Link& link, uint64_t id, std::string socket_path, UnixResets& resets)
    : Request(link, id),
      unix_resets_(&resets),
      server_(std::move(socket_path)),
      socket_(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  ConnectToUnixSocket();
}

void Connection::ConnectToUnixSocket() {
  sockaddr_un peer{.sun_family = AF_UNIX};
  // An abstract name is no path, and a path may grow too long by being resolved.
  std::string path = server_.starts_with('\0') ? "" : Resolve(server_).native();
  if (path.empty() || path.size() >= sizeof(peer.sun_path)) path = server_;
  if (path.copy(peer.sun_path, sizeof(peer.sun_path) - 1) < path.size()) {
    errno = ENAMETOOLONG;
  } else if (socket_.valid()) {
    connected_ =
        connect(socket_.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)) == 0;
  }
  retry_at_.reset();
  if (connected_) return;
  if (errno != EAGAIN) return Fail("connect to");
  retry_at_ = Clock::now() + kRetryFullBacklogAfter;
}

void Connection::Receive(const protocol::Frame& frame) {
  if (frame.type == protocol::Type::kCancel) {
    // An orderly close would tell the server that half a request is all of it.
    const linger reset{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
    if (unix_resets_ && writing_) unix_resets_->Adopt(std::move(socket_));
  }
  Request::Receive(frame);
}

void Connection::Connect(in_addr address) {
  socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket_.valid()) return Fail("connect to");
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
  const sockaddr_in peer{.sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = address};
  if (connect(socket_.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)) != 0 &&
      errno != EINPROGRESS) {
    NotConnected();
  }
}

void Connection::CheckConnected() {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  errno = error;
  if (error != 0) return NotConnected();
  sockaddr_in peer{};
  size = sizeof(peer);
  connected_ = getpeername(socket_.get(), reinterpret_cast<sockaddr*>(&peer), &size) == 0;
}

void Connection::NotConnected() {
  const int error = errno;
  ifreq eth0{};
  strcpy(eth0.ifr_name, "eth0");
  if (!std::exchange(tried_eth0_, true) && ioctl(socket_.get(), SIOCGIFADDR, &eth0) == 0) {
    return Connect(std::bit_cast<sockaddr_in>(eth0.ifr_addr).sin_addr);
  }
  errno = error;
  Fail("connect to");
}

void Connection::Watch(Poller& poller) const {
  if (retry_at_) return poller.WakeAt(*retry_at_);
  if (!connected_ || has_input()) poller.Watch(socket_, POLLOUT);
  if (connected_ && reading_ && can_send()) poller.Watch(socket_, POLLIN);
}

void Connection::Advance(const Poller& poller) {
  if (retry_at_ && Clock::now() >= *retry_at_) return ConnectToUnixSocket();
  if (retry_at_) return;
  const bool ready = poller.Events(socket_) != 0;
  if (!connected_ && ready) CheckConnected();
  if (!connected_) return;

  // A server that stops reading may still have an answer waiting for us.
  const bool write_failed = writing_ && !WriteInputTo(socket_);
  // The kernel reports a reset only once. EPIPE follows an orderly end, which the read will find.
  if (write_failed && errno != EPIPE) error_for_reader_ = errno;
  if (write_failed || (writing_ && input_complete())) {
    shutdown(socket_.get(), SHUT_WR);
    writing_ = false;
  }
  if (!writing_) DiscardInput();

  if (reading_ && ready && can_send()) {
    const ssize_t size = SendFrom(socket_, protocol::Type::kOutput);
    if (size < 0 && errno != EAGAIN) return Fail("read from");
    if (size == 0 && error_for_reader_ != 0) {
      errno = error_for_reader_;
      return Fail("read from");
    }
    if (size == 0) {
      SendEnd();
      reading_ = false;
    }
  }
  if (!reading_ && !writing_) Finish({});
}

}  // namespace coppice::agent
