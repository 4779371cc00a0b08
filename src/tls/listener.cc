#include "tls/listener.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "base/thread_role.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// An unfinished handshake can hold 200 KiB.
constexpr size_t kMaxUnauthenticated = 512;
// None is closed sooner. Meanwhile new ones wait in the kernel's backlog, which even under attack
// is worked off in two seconds.
constexpr auto kTimeToAuthenticate = 500ms;
// A crowd of real clients takes longer than that, and would keep evicting itself. So at first a
// rush is taken for one, and nobody is closed. Each first call prolongs that patience.
constexpr auto kMostPatience = 10s;
constexpr auto kPatiencePerClient = 100ms;
constexpr auto kCalmBetweenRushes = 60s;
constexpr int kBacklog = 2048;
constexpr int kRestMs = 10;
constexpr int kHandshakeLimitMs = 30'000;
constexpr int kUnacknowledgedLimitMs = 20'000;  // As on gRPC's own listener.

size_t MaxUnauthenticated() {
  rlimit descriptors{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::clamp<size_t>(descriptors.rlim_cur / 4, 1, kMaxUnauthenticated);
}

void SetOption(int fd, int level, int name, int value) {
  ::setsockopt(fd, level, name, &value, sizeof value);
}

ino_t SocketInode(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

// "ADDRESS PORT", whether the peer is spelled as gRPC or as the kernel does.
std::string PeerKey(std::string_view address, std::string_view port) {
  if (address.starts_with("::ffff:") && address.find('.') != std::string_view::npos) {
    address.remove_prefix(std::strlen("::ffff:"));
  }
  return fmt::format("{} {}", address.substr(0, address.find('%')), port);
}

std::string PeerKey(const sockaddr_storage& peer, socklen_t length) {
  char address[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  ::getnameinfo(reinterpret_cast<const sockaddr*>(&peer), length, address, sizeof address, port,
                sizeof port, NI_NUMERICHOST | NI_NUMERICSERV);
  return PeerKey(address, port);
}

std::string WithoutBrackets(const std::string& address) {
  return absl::StrReplaceAll(address, {{"[", ""}, {"]", ""}, {"%5B", ""}, {"%5D", ""}});
}

// The port has the same place in the addresses of both families.
in_port_t& PortIn(sockaddr& address) { return reinterpret_cast<sockaddr_in&>(address).sin_port; }

// Adds a socket for each address of `host` that can be bound, and returns their port. Without
// SO_REUSEPORT, two servers cannot share a port unnoticed.
absl::StatusOr<int> Bind(const std::string& host, const std::string& port,
                         std::vector<FileDescriptor>& sockets) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), port.c_str(), &hints, &found)) {
    return absl::UnavailableError(::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owned(found, freeaddrinfo);
  absl::StatusOr<int> bound;
  for (addrinfo* each = found; each != nullptr; each = each->ai_next) {
    FileDescriptor socket(::socket(each->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    SetOption(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (each->ai_family == AF_INET6) SetOption(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (bound.ok()) PortIn(*each->ai_addr) = htons(*bound);
    if (socket.valid() && ::bind(socket.get(), each->ai_addr, each->ai_addrlen) == 0 &&
        ::listen(socket.get(), kBacklog) == 0 &&
        ::getsockname(socket.get(), each->ai_addr, &each->ai_addrlen) == 0) {
      bound = ntohs(PortIn(*each->ai_addr));
      sockets.push_back(std::move(socket));
    } else if (!bound.ok()) {
      bound = absl::UnavailableError(std::strerror(errno));
    }
  }
  return bound;
}

}  // namespace

absl::StatusOr<std::unique_ptr<TlsListener>> TlsListener::Open(const std::string& address,
                                                               const Credentials& credentials,
                                                               grpc::ServerBuilder& builder) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) return absl::InvalidArgumentError("it is not an ADDRESS:PORT");
  const std::string host = WithoutBrackets(address.substr(0, colon));
  const std::string port = address.substr(colon + 1);

  std::unique_ptr<TlsListener> listener(new TlsListener);
  // Either wildcard stands for both families, where the machine has both.
  const bool is_wildcard = host == "0.0.0.0" || host == "::";
  absl::StatusOr<int> bound = Bind(is_wildcard ? "::" : host, port, listener->sockets_);
  if (!bound.ok() && is_wildcard) bound = Bind("0.0.0.0", port, listener->sockets_);
  ASSIGN_OR_RETURN(listener->port_, bound);
  listener->stop_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!listener->stop_.valid()) return absl::ErrnoToStatus(errno, "eventfd");

  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeLimitMs);
  listener->server_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      credentials.ForServer());
  return listener;
}

void TlsListener::Start() {
  thread_ = std::thread([this] { Run(); });
}

void TlsListener::Stop() {
  if (!thread_.joinable()) return;
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
  sockets_.clear();
}

void TlsListener::NoteCallFrom(const std::string& peer) {
  const Lock lock(mutex_);
  if (unauthenticated_.empty()) return;
  // Such as "ipv4:10.0.0.1:4321".
  const size_t begin = peer.find(':') + 1;
  const size_t colon = peer.rfind(':');
  const std::string key =
      PeerKey(WithoutBrackets(peer.substr(begin, colon - begin)), peer.substr(colon + 1));
  const auto is_caller = [&](const Unauthenticated& each) { return each.peer == key; };
  if (std::erase_if(unauthenticated_, is_caller) == 0) return;
  const Clock::time_point now = Clock::now();
  patient_until_ =
      std::min(std::max(patient_until_, now) + kPatiencePerClient, now + kMostPatience);
}

void TlsListener::Run() {
  pthread_setname_np(pthread_self(), "listener");
  TakeRole(ThreadRole::kPrompt);
  std::vector<pollfd> polled{{.fd = stop_.get(), .events = POLLIN}};
  for (const FileDescriptor& each : sockets_) polled.push_back({each.get(), POLLIN, 0});
  while (polled[0].revents == 0) {
    bool should_rest = ::poll(polled.data(), polled.size(), -1) < 0;
    for (size_t i = 1; i < polled.size() && !should_rest; ++i) {
      should_rest = polled[i].revents != 0 && !(MakeRoom() && Accept(polled[i].fd));
    }
    if (should_rest) ::poll(polled.data(), 1, kRestMs);
  }
}

bool TlsListener::MakeRoom() {
  const size_t most = MaxUnauthenticated();
  const Lock lock(mutex_);
  if (unauthenticated_.size() < most) return true;
  std::erase_if(unauthenticated_,
                [](const Unauthenticated& each) { return SocketInode(each.fd) != each.inode; });
  if (unauthenticated_.size() < most) return true;

  const Clock::time_point now = Clock::now();
  if (now >= rush_ends_) patient_until_ = now + kMostPatience;
  rush_ends_ = now + kCalmBetweenRushes;
  const Unauthenticated& oldest = unauthenticated_.front();
  if (now < std::max(patient_until_, oldest.accepted + kTimeToAuthenticate)) return false;
  // Through a copy, since the descriptor may come to mean another socket at any moment.
  const FileDescriptor copy(::fcntl(oldest.fd, F_DUPFD_CLOEXEC, 0));
  if (!copy.valid()) return false;
  if (SocketInode(copy.get()) == oldest.inode) ::shutdown(copy.get(), SHUT_RDWR);
  unauthenticated_.pop_front();
  return true;
}

bool TlsListener::Accept(int listening_fd) {
  sockaddr_storage peer{};
  socklen_t length = sizeof peer;
  const int fd = ::accept4(listening_fd, reinterpret_cast<sockaddr*>(&peer), &length,
                           SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (fd < 0) return errno == EAGAIN || errno == ECONNABORTED;
  SetOption(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedLimitMs);
  {
    const Lock lock(mutex_);
    unauthenticated_.push_back({fd, SocketInode(fd), PeerKey(peer, length), Clock::now()});
  }
  grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters connection;
  connection.listener_fd = listening_fd;
  connection.fd = fd;
  server_->HandleNewConnection(&connection);
  return true;
}

}  // namespace coppice
