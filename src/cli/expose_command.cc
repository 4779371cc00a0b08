// A TCP port of a machine that leads to one address outside it.

#include <absl/cleanup/cleanup.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/tcp_address.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "cli/relay.h"
#include "cli/remote_task.h"
#include "cli/server_watch.h"
#include "cli/signals.h"
#include "host/rpc/errors.h"

namespace coppice::cli {
namespace {

constexpr std::chrono::milliseconds kAskAgainAfter{200};

// Counts the calls that the fleet has failed, as opposed to the guest, the server or the user.
class DroppedCalls {
 public:
  void Note(const absl::Status& failure) {
    using Error = v1::Error;
    constexpr std::array kNotTheFleets = {
        Error::AGENT_DOWN,   Error::INVALID_REQUEST, Error::MACHINE_DOWN, Error::NOT_FOUND,
        Error::OUTPUT_LIMIT, Error::PAUSED,          Error::TASK_FAILED};
    const auto is_it = [&](Error::Reason each) {
      return ReasonOf(failure) == Error::Reason_Name(each);
    };
    if (!failure.ok() && std::ranges::none_of(kNotTheFleets, is_it)) ++count_;
  }
  size_t count() const { return count_; }

 private:
  std::atomic<size_t> count_ = 0;
};

struct Expose {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine)->required();
    app.add_option("PORT", port, "The machine's")->required()->check(CLI::Range(1, UINT16_MAX));
    const auto parse = [this](const std::string& text) {
      to = TcpAddress::Parse(text);
      if (to) return;
      throw CLI::ValidationError("TO", "'" + text + "' is not HOST:PORT, as in localhost:8000");
    };
    app.add_option_function<std::string>("TO,--to", parse, "As this computer reaches it")
        ->type_name("HOST:PORT")
        ->required();
  }

  // Runs until it is interrupted, or the machine's listener ends.
  absl::Status Run(Invocation& invocation) const {
    RETURN_IF_ERROR(to->Resolve().status());
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::Target target, client.Target(cluster, machine));
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
      return absl::ErrnoToStatus(errno, "Cannot make a pair of sockets");
    }
    const FileDescriptor ours(ends[0]);
    const FileDescriptor listeners(ends[1]);
    v1::Task task;
    task.set_expose_port(port);
    ASSIGN_OR_RETURN(const RemoteTask listener, RemoteTask::Start(client, target, task));

    std::atomic<size_t> ended_in_outages = 0;
    ServerWatch servers([&] {
      if (ended_in_outages++ != 0) return;
      Progress("coppice: The server may have given up on a call during an outage.");
    });
    const std::jthread renewer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (listener.RenewPort(stop).ok()) {
          servers.NoteRenewal();
        } else {
          AwaitReadable(-1, stop, kAskAgainAfter);
        }
      }
    });
    const Interruption interruption;
    std::jthread closer;  // On a thread of its own, so that a second Ctrl-C is heard.
    const std::stop_callback close(interruption.token(), [&] {
      closer = std::jthread([&] {
        servers.Close();
        listener.Signal(SIGKILL).IgnoreError();
      });
    });
    absl::Status followed;
    std::jthread follower([&] {
      followed = listener.Join(listeners.get(), listeners.get(), kPrintableStderr).status();
      shutdown(listeners.get(), SHUT_RDWR);
    });
    DroppedCalls dropped;
    RelayThreads relays;
    const absl::Status served = Serve(invocation, client, target, ours.get(), relays, servers,
                                      dropped, interruption.token());
    shutdown(ours.get(), SHUT_RD);
    follower.join();
    if (ended_in_outages != 0) {
      return absl::AbortedError(fmt::format(
          "Calls to port {} may have been left unanswered. The server ended {} of them while the "
          "fleet was out of reach or this process was suspended.",
          port, ended_in_outages.load()));
    }
    if (dropped.count() != 0) {
      return absl::AbortedError(fmt::format(
          "{} of the calls to port {} were dropped, since the fleet failed or was out of reach. "
          "To wait out longer outages, give a longer --patience.",
          dropped.count(), port));
    }
    if (interruption.happened()) return absl::OkStatus();
    return followed.ok() ? served : followed;
  }

  // Carries each connection that the listener tells of. The error says why that has ended.
  absl::Status Serve(Invocation& invocation, const Client& client, const v1::Target& target,
                     int listener, RelayThreads& relays, ServerWatch& servers,
                     DroppedCalls& dropped, const std::stop_token& interrupted) const {
    const auto hear = [&](auto& value) {
      return TEMP_FAILURE_RETRY(recv(listener, &value, sizeof value, MSG_WAITALL)) == sizeof value;
    };
    if (char ready = 0; !hear(ready)) {
      return absl::FailedPreconditionError(
          fmt::format("{} cannot listen on port {}.", machine, port));
    }
    invocation.Report({{"port", port}}, fmt::format("{}:{} leads to {}. Ctrl-C stops it.\n",
                                                    machine, port, to->text()));
    for (uint16_t word = 0; hear(word);) {
      const uint16_t meeting_port = ntohs(word);
      const auto carry = [&, meeting_port, listener](const std::stop_token& stop) {
        absl::Status status = Carry(client, target, meeting_port, servers, dropped, stop);
        WriteAll(listener, "ok").IgnoreError();
        return status;
      };
      while (!relays.Start(carry)) {
        if (interrupted.stop_requested()) return absl::OkStatus();
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
    }
    return absl::AbortedError(fmt::format(
        "Port {} is no longer exposed: another `expose` has taken it, or its listener was killed.",
        port));
  }

  absl::Status Carry(const Client& client, const v1::Target& target, uint16_t meeting_port,
                     ServerWatch& servers, DroppedCalls& dropped,
                     const std::stop_token& stop) const {
    v1::Task task;
    task.set_connect_port(meeting_port);
    const absl::StatusOr<FileDescriptor> server = to->Connect(stop);
    if (server.ok()) servers.Add(server->get());
    const absl::Cleanup unwatch = [&] {
      if (server.ok()) servers.Remove(server->get());
    };
    absl::StatusOr<RemoteTask> remote = RemoteTask::Start(client, target, task);
    while (!remote.ok() && ToError(remote.status()).reason() == v1::Error::PAUSED &&
           !stop.stop_requested()) {
      std::this_thread::sleep_for(kAskAgainAfter);
      remote = RemoteTask::Start(client, target, task);
    }
    dropped.Note(remote.status());
    RETURN_IF_ERROR(remote.status());
    if (server.ok()) {
      remote->Observe(std::bind_front(&ServerWatch::NoteReceived, &servers, server->get()),
                      std::bind_front(&ServerWatch::NoteSending, &servers, server->get()));
      return Relay(*remote, server->get(), stop, std::bind_front(&DroppedCalls::Note, &dropped));
    }
    RETURN_IF_ERROR(remote->Signal(SIGKILL));
    return server.status();
  }

  std::string cluster;
  std::string machine;
  uint32_t port = 0;
  std::optional<TcpAddress> to;
};

}  // namespace

void AddExposeCommand(CommandLine& line) {
  line.Add<Expose>("expose", "Let a machine reach one address outside it");
}

}  // namespace coppice::cli
