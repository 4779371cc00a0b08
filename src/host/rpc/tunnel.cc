#include "host/rpc/tunnel.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <thread>

#include "base/tcp_address.h"
#include "base/units.h"

namespace coppice {
namespace {

constexpr size_t kTunnelPieceBytes = 256_KiB;
constexpr std::chrono::milliseconds kRestAfterFailedAccept{10};

bool SendWhole(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (sent < 0) return false;
    bytes.remove_prefix(sent);
  }
  return true;
}

// Copies both ways, and blocks until one has ended. `cancel` must make `read` and `write` fail.
void JoinSocketAndStream(int socket, const Reader<peer::TunnelBytes>& read,
                         const Writer<peer::TunnelBytes>& write, absl::FunctionRef<void()> cancel) {
  const auto end_both = [&] {
    cancel();
    shutdown(socket, SHUT_RDWR);
  };
  const std::jthread to_socket([&] {
    for (peer::TunnelBytes piece; read(piece) && SendWhole(socket, piece.data());) piece.Clear();
    end_both();
  });
  std::string buffer(kTunnelPieceBytes, '\0');
  for (peer::TunnelBytes piece;;) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, buffer.data(), buffer.size(), 0));
    if (size <= 0) break;
    piece.set_data(buffer.data(), size);
    if (!write(piece)) break;
  }
  end_both();
}

bool IsFromThisProcess(int socket) {
  ucred caller{};
  socklen_t size = sizeof caller;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &caller, &size) == 0 && caller.pid == getpid();
}

void EnterTunnel(const FileDescriptor& socket, const std::string& to_host,
                 const TunnelEntrance::Dial& dial) {
  grpc::ClientContext context;
  const std::unique_ptr<TunnelEntrance::Stream> stream = dial(context);
  peer::TunnelBytes first;
  first.set_to_host(to_host);
  if (stream->Write(first)) {
    JoinSocketAndStream(
        socket.get(), [&](peer::TunnelBytes& piece) { return stream->Read(&piece); },
        [&](const peer::TunnelBytes& piece) { return stream->Write(piece); },
        [&] { context.TryCancel(); });
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<TunnelEntrance>> TunnelEntrance::Open(std::string to_host,
                                                                     Dial dial) {
  const auto listener =
      std::make_shared<FileDescriptor>(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  // Given no name, the kernel chooses an abstract one.
  sockaddr_un name{.sun_family = AF_UNIX};
  socklen_t size = sizeof name;
  auto* const generic = reinterpret_cast<sockaddr*>(&name);
  if (!listener->valid() || bind(listener->get(), generic, sizeof name.sun_family) != 0 ||
      listen(listener->get(), SOMAXCONN) != 0 ||
      getsockname(listener->get(), generic, &size) != 0) {
    return absl::UnavailableError(fmt::format("cannot open a tunnel: {}", strerror(errno)));
  }
  std::thread([listener, to_host = std::move(to_host), dial = std::move(dial)] {
    pthread_setname_np(pthread_self(), "tunnel");
    while (true) {
      FileDescriptor caller(accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!caller.valid()) {
        if (errno == EINVAL) return;  // It has been shut down.
        std::this_thread::sleep_for(kRestAfterFailedAccept);
      } else if (IsFromThisProcess(caller.get())) {
        std::thread(EnterTunnel, std::move(caller), to_host, dial).detach();
      }
    }
  }).detach();

  std::unique_ptr<TunnelEntrance> entrance(new TunnelEntrance);
  entrance->listener_ = listener;
  entrance->address_ = fmt::format("unix-abstract:{}", &name.sun_path[1]);
  return entrance;
}

TunnelEntrance::~TunnelEntrance() { shutdown(listener_->get(), SHUT_RDWR); }

// A connection may last for ever, so it takes no thread from a pool.
absl::Status CarryTunnel(const tree::TreeView& journal, const Reader<peer::TunnelBytes>& read,
                         const Writer<peer::TunnelBytes>& write, Call& call) {
  peer::TunnelBytes first;
  if (!read(first)) return absl::OkStatus();
  const std::optional<TcpAddress> address = journal.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(first.to_host());
    return TcpAddress::Parse(found == tree.hosts().end() ? "" : found->second.address());
  });
  if (!address) return absl::UnavailableError(fmt::format("there is no host {}", first.to_host()));

  const auto carry = [&, to = *address](const std::stop_token& stop) -> absl::Status {
    pthread_setname_np(pthread_self(), "tunnel");
    ASSIGN_OR_RETURN(const FileDescriptor socket, to.Connect(stop));
    const std::stop_callback give_up(stop, [&] { shutdown(socket.get(), SHUT_RDWR); });
    JoinSocketAndStream(
        socket.get(), [&](peer::TunnelBytes& piece) { return OnLoop([&] { return read(piece); }); },
        [&](const peer::TunnelBytes& piece) { return OnLoop([&] { return write(piece); }); },
        [&] { OnLoop([&] { call.CutOff(); }); });
    return absl::OkStatus();
  };
  Awaited<absl::Status> carried;
  std::stop_source stop;
  std::thread([&, token = stop.get_token()] { carried.Supply(carry(token)); }).detach();
  while (!carried.AwaitFor(std::chrono::seconds(1))) {
    if (call.abandoned()) stop.request_stop();
  }
  return carried.Take();
}

}  // namespace coppice
