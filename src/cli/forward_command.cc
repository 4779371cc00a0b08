// A local TCP port that leads into a machine.

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netinet/tcp.h>

#include "cli/command_line.h"
#include "cli/relay.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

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

    RelayThreads relays;
    while (AwaitReadable(listener.get(), interruption.token())) {
      const auto connection =
          std::make_shared<FileDescriptor>(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      const auto carry = [&, connection](const std::stop_token& stop) -> absl::Status {
        ASSIGN_OR_RETURN(const RemoteTask remote, RemoteTask::Start(client, target, task));
        return Relay(remote, connection->get(), stop);
      };
      if (connection->valid() && !relays.Start(carry)) {
        Progress(fmt::format("coppice: Refusing a connection: {} are open.",
                             RelayThreads::kMaxConnections));
      }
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
