#include "cli/server_watch.h"

#include <poll.h>
#include <unistd.h>

#include <vector>

namespace coppice::cli {
namespace {

// A shorter delay is latency, which any server must allow for.
constexpr std::chrono::milliseconds kShortestOutage{1500};

}  // namespace

void ServerWatch::Add(int socket) {
  const Lock lock(mutex_);
  open_[socket] = {.served_at = Clock::now()};
}

void ServerWatch::Remove(int socket) {
  const Lock lock(mutex_);
  const auto removed = open_.extract(socket);
  if (removed && IsHeldUp(removed.mapped())) on_end_in_outage_();
}

void ServerWatch::NoteRenewal() {
  const Lock lock(mutex_);
  Look();
  for (auto& [socket, connection] : open_) connection.served_at = Clock::now();
}

void ServerWatch::Close() {
  const Lock lock(mutex_);
  Look();
  open_.clear();
}

bool ServerWatch::IsHeldUp(const Connection& connection) {
  return connection.has_backlog || Clock::now() - connection.served_at >= kShortestOutage;
}

void ServerWatch::Look() {
  std::vector<pollfd> sockets;
  sockets.reserve(open_.size());
  for (const auto& [socket, connection] : open_) sockets.push_back({socket, POLLIN | POLLRDHUP});
  TEMP_FAILURE_RETRY(poll(sockets.data(), sockets.size(), /*milliseconds=*/0));
  for (const pollfd& each : sockets) {
    Connection& connection = open_.at(each.fd);
    connection.has_backlog = each.revents != 0 && IsHeldUp(connection);
    if ((each.revents & ~POLLIN) == 0) continue;
    if (connection.has_backlog) on_end_in_outage_();
    open_.erase(each.fd);
  }
}

}  // namespace coppice::cli
