#include "cli/server_watch.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

namespace coppice::cli {
namespace {

// A shorter delay is latency, which any server must allow for.
constexpr std::chrono::milliseconds kShortestOutage{1500};

}  // namespace

void ServerWatch::Add(int socket) {
  int buffer_bytes = 0;  // The kernel counts its own overhead in this.
  socklen_t size = sizeof buffer_bytes;
  getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size);
  const Lock lock(mutex_);
  watched_[socket] = {.served_at = Clock::now(),
                      .room_bytes = static_cast<size_t>(buffer_bytes / 2)};
}

void ServerWatch::NoteSending(int socket, size_t bytes) {
  const Lock lock(mutex_);
  Connection* connection = LookAt(socket);
  if (connection == nullptr) return;
  connection->awaits_answer = bytes > 0;
  if (bytes > 0 && connection->state != State::kOpen) Fail(socket);
}

void ServerWatch::NoteReceived(int socket, size_t bytes) {
  const Lock lock(mutex_);
  if (bytes == 0) LookAt(socket);
  const auto found = watched_.find(socket);
  if (found == watched_.end()) return;
  Connection& connection = found->second;
  if (bytes > 0) {
    connection.awaits_answer = false;
    connection.late_bytes += bytes;
  } else if (connection.state == State::kSuspect) {
    connection.state = State::kExcused;
    if (connection.late_bytes >= connection.room_bytes || connection.awaits_answer) Fail(socket);
  }
}

void ServerWatch::Remove(int socket) {
  const Lock lock(mutex_);
  const auto removed = watched_.extract(socket);
  if (!removed || removed.mapped().state == State::kExcused) return;
  if (removed.mapped().state == State::kSuspect || IsHeldUp(removed.mapped())) on_giving_up_();
}

void ServerWatch::NoteRenewal() {
  const Lock lock(mutex_);
  for (const int socket : ListSockets()) {
    Connection* connection = LookAt(socket);
    if (connection == nullptr) continue;
    connection->served_at = Clock::now();
    if (connection->state == State::kOpen && !connection->has_backlog) connection->late_bytes = 0;
  }
}

void ServerWatch::Close() {
  const Lock lock(mutex_);
  for (const int socket : ListSockets()) {
    const Connection* connection = LookAt(socket);
    if (connection != nullptr && connection->state == State::kSuspect) Fail(socket);
  }
  watched_.clear();
}

bool ServerWatch::IsHeldUp(const Connection& connection) {
  return connection.has_backlog || Clock::now() - connection.served_at >= kShortestOutage;
}

ServerWatch::Connection* ServerWatch::LookAt(int socket) {
  const auto found = watched_.find(socket);
  if (found == watched_.end()) return nullptr;
  Connection& connection = found->second;
  if (connection.state != State::kOpen) return &connection;
  pollfd polled{socket, POLLIN | POLLRDHUP};
  TEMP_FAILURE_RETRY(poll(&polled, 1, /*milliseconds=*/0));
  connection.has_backlog = polled.revents != 0 && IsHeldUp(connection);
  if ((polled.revents & ~POLLIN) == 0) return &connection;
  if (!connection.has_backlog) {
    watched_.erase(found);
    return nullptr;
  }
  connection.state = State::kSuspect;
  return &connection;
}

std::vector<int> ServerWatch::ListSockets() const {
  std::vector<int> sockets;
  sockets.reserve(watched_.size());
  for (const auto& [socket, connection] : watched_) sockets.push_back(socket);
  return sockets;
}

void ServerWatch::Fail(int socket) {
  watched_.erase(socket);
  on_giving_up_();
}

}  // namespace coppice::cli
