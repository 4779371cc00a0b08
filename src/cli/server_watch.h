#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "base/mutex.h"

namespace coppice::cli {

// Notices a server that ends a connection during an outage of an exposed port. The guest's clock
// stands still then, but the server's does not, so it may have given up. TCP does not show whether
// it had finished. python/coppice/server_watch.py is the same. Any thread may call it.
class ServerWatch {
 public:
  // `on_end_in_outage` is called once for each such connection.
  explicit ServerWatch(std::function<void()> on_end_in_outage)
      : on_end_in_outage_(std::move(on_end_in_outage)) {}

  void Add(int socket);
  // The connection is over, and its socket is about to be closed.
  void Remove(int socket);
  // The host has answered a renewal of the port. A long gap between two is an outage.
  void NoteRenewal();
  // Looks for the last time, so that the port's own closing does not count.
  void Close();

 private:
  using Clock = std::chrono::steady_clock;
  struct Connection {
    Clock::time_point served_at;
    // Bytes that piled up in an outage are still unread, and the server's end may be behind them.
    bool has_backlog = false;
  };

  static bool IsHeldUp(const Connection& connection);
  void Look() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::function<void()> on_end_in_outage_;
  Mutex mutex_;
  std::map<int, Connection> open_ ABSL_GUARDED_BY(mutex_);  // Their servers have not ended them.
};

}  // namespace coppice::cli
