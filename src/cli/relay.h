#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <thread>

#include "cli/remote_task.h"

// Carries local TCP connections to connections in a machine.
namespace coppice::cli {

// An orderly close would tell the peer that half a message is all of it.
void ResetAtClose(int socket, bool reset);

// Copies both ways until both have ended. After a failure or a stop, both ends are reset.
// So they are if either end resets the connection, but that is no error.
// `note_failure` hears of an error first. If that is an outage, this reports it, resets the local
// end, and waits to reset the guest's.
absl::Status Relay(
    const RemoteTask& remote, int connection, const std::stop_token& stop,
    const std::function<void(const absl::Status&)>& note_failure = [](const absl::Status&) {});

// A thread for each open connection. Destroying this stops them.
class RelayThreads {
 public:
  static constexpr size_t kMaxConnections = 256;

  // Returns false if there are too many. An error of `carry` is printed.
  bool Start(std::function<absl::Status(const std::stop_token&)> carry);

 private:
  struct Entry {
    std::atomic<bool> done = false;
    std::jthread thread;
  };
  std::list<Entry> entries_;
};

}  // namespace coppice::cli
