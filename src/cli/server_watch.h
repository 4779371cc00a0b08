#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "base/mutex.h"

namespace coppice::cli {

// Notices a server that may have given up on a connection during an outage of an exposed port. The
// guest's clock stands still then, but the server's does not.
//
// A server can notice an outage only by waiting to send, or by waiting for the caller's bytes. So
// an end during an outage is a failure unless it is orderly, what came meanwhile fits the socket's
// buffer, the caller was answered or had ended its side, and the caller sends nothing more.
// python/coppice/server_watch.py is the same. Any thread may call it.
class ServerWatch {
 public:
  // `on_giving_up` is called once for each such connection.
  explicit ServerWatch(std::function<void()> on_giving_up)
      : on_giving_up_(std::move(on_giving_up)) {}

  void Add(int socket);
  // The caller's next bytes are about to be passed on, or with no bytes, its end.
  void NoteSending(int socket, size_t bytes);
  // The server's next bytes have been read, or with no bytes, its orderly end.
  void NoteReceived(int socket, size_t bytes);
  // The connection is over, and its socket is about to be closed.
  void Remove(int socket);
  // The host has answered a renewal of the port. A long gap between two is an outage.
  void NoteRenewal();
  // Looks for the last time, so that the port's own closing does not count.
  void Close();

 private:
  using Clock = std::chrono::steady_clock;
  enum class State : uint8_t {
    kOpen,
    kSuspect,  // Its server ended it during an outage, and that end has yet to be read.
    kExcused,  // That end was harmless, unless the caller turns out to have more to say.
  };
  struct Connection {
    Clock::time_point served_at;
    size_t room_bytes = 0;  // A server can send this much to a client that does not read.
    State state = State::kOpen;
    // Bytes that piled up in an outage are still unread, and the server's end may be behind them.
    bool has_backlog = false;
    size_t late_bytes = 0;
    bool awaits_answer = true;
  };

  static bool IsHeldUp(const Connection& connection);
  // Finds whether it has a backlog, and whether its server has ended it. Null if it is not watched.
  Connection* LookAt(int socket) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::vector<int> ListSockets() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Fail(int socket) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::function<void()> on_giving_up_;
  Mutex mutex_;
  // A connection is dropped from here once it has failed, or its server ends it outside an outage.
  std::map<int, Connection> watched_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice::cli
