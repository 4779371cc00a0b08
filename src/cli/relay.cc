#include "cli/relay.h"

#include <sys/socket.h>

#include <csignal>

#include "cli/output.h"

namespace coppice::cli {
namespace {

void ResetNow(int connection) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = connect(connection, &nowhere, sizeof nowhere);
}

// Whether one end has left, as it may once it has all that it wants. The other end is told.
bool IsHangUp(const absl::Status& failure, int connection) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  return getpeername(connection, reinterpret_cast<sockaddr*>(&peer), &size) != 0 ||
         IsGuestsReset(failure);
}

}  // namespace

void ResetAtClose(int socket, bool reset) {
  const linger option{.l_onoff = reset, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

absl::Status Relay(const RemoteTask& remote, int connection, const std::stop_token& stop,
                   const std::function<void(const absl::Status&)>& note_failure) {
  ResetAtClose(connection, true);
  const std::stop_callback hang_up(stop, [&] {
    remote.Signal(SIGKILL).IgnoreError();
    ResetNow(connection);
  });
  const absl::Status joined = remote.Join(connection, connection, kPrintableStderr).status();
  if (!joined.ok()) note_failure(joined);
  if (absl::IsUnavailable(joined) && !stop.stop_requested()) {
    Progress("coppice: A connection was reset in an outage. " + std::string(joined.message()));
    ResetNow(connection);
    remote.KillAfterOutage(stop);
    return absl::OkStatus();
  }
  if (!joined.ok()) return IsHangUp(joined, connection) ? absl::OkStatus() : joined;
  if (!stop.stop_requested()) ResetAtClose(connection, false);
  return absl::OkStatus();
}

bool RelayThreads::Start(std::function<absl::Status(const std::stop_token&)> carry) {
  entries_.remove_if([](const Entry& entry) { return entry.done.load(); });
  if (entries_.size() == kMaxConnections) return false;
  Entry& entry = entries_.emplace_back();
  entry.thread = std::jthread([&entry, carry = std::move(carry)](const std::stop_token& stop) {
    if (const absl::Status status = carry(stop); !status.ok() && !stop.stop_requested()) {
      Progress("coppice: " + std::string(status.message()));
    }
    entry.done = true;
  });
  return true;
}

}  // namespace coppice::cli
