#include "base/tcp_address.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netinet/tcp.h>

#include <cstring>

namespace coppice {

std::optional<TcpAddress> TcpAddress::Parse(const std::string& text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || !absl::SimpleAtoi(text.substr(colon + 1), &port) || port == 0 ||
      port > UINT16_MAX) {
    return std::nullopt;
  }
  std::string host = text.substr(0, colon);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (is_ipv6) host = host.substr(1, host.size() - 2);
  if (host.empty() || host.find_first_of(is_ipv6 ? "/ " : "/ :") != std::string::npos) {
    return std::nullopt;
  }
  return TcpAddress(host, std::to_string(port));
}

absl::StatusOr<TcpAddress::Resolved> TcpAddress::Resolve() const {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host_.c_str(), port_.c_str(), &wanted, &found)) {
    return absl::InvalidArgumentError(
        fmt::format("Cannot find the host '{}': {}.", host_, gai_strerror(error)));
  }
  return Resolved(found, freeaddrinfo);
}

absl::StatusOr<FileDescriptor> TcpAddress::Connect(const std::stop_token& stop) const {
  ASSIGN_OR_RETURN(const Resolved resolved, Resolve());
  int error = ECANCELED;
  for (const addrinfo* to = resolved.get(); to && !stop.stop_requested(); to = to->ai_next) {
    FileDescriptor server(socket(to->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int fd = server.get();
    const int yes = 1;
    const int repeats = 4;  // It gives up after about 30 s.
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    setsockopt(fd, IPPROTO_TCP, TCP_SYNCNT, &repeats, sizeof repeats);
    const std::stop_callback give_up(stop, [fd] { shutdown(fd, SHUT_RDWR); });
    if (connect(fd, to->ai_addr, to->ai_addrlen) == 0) return server;
    error = errno;
  }
  return absl::AbortedError(fmt::format("Cannot connect to {}: {}.", text(), strerror(error)));
}

std::string TcpAddress::text() const {
  return (host_.find(':') == std::string::npos ? host_ : "[" + host_ + "]") + ":" + port_;
}

}  // namespace coppice
