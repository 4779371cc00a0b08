// A local TCP port that leads into a machine.

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <csignal>
#include <list>

#include "cli/command_line.h"
#include "cli/remote_task.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

constexpr size_t kMaxConnections = 256;

// An orderly close would tell the client that half an answer is all of it.
void Reset(int connection) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = connect(connection, &nowhere, sizeof nowhere);
}

void ResetAtClose(int socket, bool reset) {
  const linger option{.l_onoff = reset, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

absl::Status Carry(const Client& client, const v1::Target& target, const v1::Task& task,
                   int connection, const std::stop_token& stop) {
  ASSIGN_OR_RETURN(const RemoteTask remote, RemoteTask::Start(client, target, task));
  const std::stop_callback hang_up(stop, [&] {
    remote.Signal(SIGKILL).IgnoreError();
    Reset(connection);
  });
  RETURN_IF_ERROR(remote.Join(connection, connection, kPrintableStderr).status());
  ResetAtClose(connection, false);
  return absl::OkStatus();
}

struct Forward {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine)->required();
    const auto parse = [this](const std::string& text) {
      uint32_t port = 0;
      if (text.starts_with('/')) return task.set_connect_socket(text);
      if (absl::SimpleAtoi(text, &port) && port > 0 && port <= UINT16_MAX) {
        return task.set_connect_port(port);
      }
      throw CLI::ValidationError("PORT", "'" + text + "' is neither from 1 to 65535 nor a /path");
    };
    app.add_option_function<std::string>(
           "PORT", parse, "The machine's, or a Unix socket there, such as /run/docker.sock")
        ->required();
    app.add_option("-p,--local-port", local_port, "On 127.0.0.1 [default: a free one]");
  }

  absl::StatusOr<FileDescriptor> Listen() {
    FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    sockaddr_in address{AF_INET, htons(local_port), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    const int yes = 1;
    setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    setsockopt(listener.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    ResetAtClose(listener.get(), true);  // Connections inherit it, for when this process dies.
    if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
        listen(listener.get(), SOMAXCONN) != 0 ||
        getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
      return absl::FailedPreconditionError(
          fmt::format("Cannot listen on port {}: {}. Choose another with -p, or leave that out.",
                      local_port, strerror(errno)));
    }
    local_port = ntohs(address.sin_port);
    return listener;
  }

  // Runs until it is interrupted, and then closes the machine's end of each connection.
  absl::Status Run(Invocation& invocation) {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::Target target, client.Target(cluster, machine));
    ASSIGN_OR_RETURN(const FileDescriptor listener, Listen());
    const Interruption interruption;
    const std::string server = task.has_connect_port() ? fmt::format("port {}", task.connect_port())
                                                       : task.connect_socket();
    invocation.Report({{"port", local_port}},
                      fmt::format("127.0.0.1:{} leads to {} of {}. Ctrl-C stops it.\n", local_port,
                                  server, machine));

    struct Relay {
      std::atomic<bool> done = false;
      std::jthread thread;
    };
    std::list<Relay> relays;
    while (AwaitReadable(listener.get(), interruption.token())) {
      FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!connection.valid()) continue;
      relays.remove_if([](const Relay& relay) { return relay.done.load(); });
      if (relays.size() == kMaxConnections) {
        Progress(fmt::format("coppice: Refusing a connection: {} are open.", kMaxConnections));
        Reset(connection.get());
        continue;
      }
      Relay& relay = relays.emplace_back();
      relay.thread = std::jthread(
          [&, done = &relay.done, connection = std::move(connection)](const std::stop_token& stop) {
            const absl::Status status = Carry(client, target, task, connection.get(), stop);
            if (!status.ok()) Reset(connection.get());
            if (!status.ok() && !stop.stop_requested()) {
              Progress("coppice: " + std::string(status.message()));
            }
            *done = true;
          });
    }
    return absl::OkStatus();
  }

  std::string cluster;
  std::string machine;
  v1::Task task;
  uint16_t local_port = 0;
};

}  // namespace

void AddForwardCommand(CommandLine& line) {
  line.Add<Forward>("forward", "Open a local TCP port that leads into a machine");
}

}  // namespace coppice::cli
