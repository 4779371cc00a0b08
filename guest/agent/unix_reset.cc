// Linux resets a Unix socket's peer only if the socket is closed with data unread. So this borrows
// the peer from the process that has it, and sends a byte from there.

#include "agent/unix_reset.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <string>

#include "agent/kernel_files.h"

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

// The agent has top priority. This leaves four fifths of the CPU to commands.
constexpr int kRestPerSearch = 4;
// A peer that no process has accepted yet is looked for ever less often, since none may ever.
constexpr int kAgePerWait = 4;
constexpr auto kShortestWait = std::chrono::milliseconds(20);

bool HasUnread(const FileDescriptor& socket) {
  int unread = 0;
  return ioctl(socket.get(), FIONREAD, &unread) == 0 && unread > 0;
}

// `get` is getsockname or getpeername. Empty if that fails.
std::string Address(decltype(getsockname) get, const FileDescriptor& socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof(address);
  if (get(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) return {};
  return {reinterpret_cast<const char*>(&address), size};
}

}  // namespace

void UnixResets::Adopt(FileDescriptor socket) {
  if (HasUnread(socket)) return;
  // The kernel chooses a name, by which to know the peer.
  const sa_family_t nameless = AF_UNIX;
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&nameless), sizeof(nameless)) != 0) {
    return;
  }
  std::string address = Address(getsockname, socket);
  if (address.empty()) return;
  sockets_.emplace(std::move(address), Socket{std::move(socket)});
  last_adopted_ = Clock::now();
  next_search_ = rested_at_;
}

void UnixResets::Watch(Poller& poller) const {
  for (const auto& [address, socket] : sockets_) {
    poller.Watch(socket.file, socket.peer_can_send ? POLLIN | POLLRDHUP : POLLHUP);
    if (socket.peer_can_send) poller.WakeAt(next_search_);
  }
}

void UnixResets::Advance(const Poller& poller) {
  bool any_to_find = false;
  for (auto next = sockets_.begin(); next != sockets_.end();) {
    Socket& socket = next->second;
    pollfd now = {socket.file.get(), POLLRDHUP};
    if (poller.Events(socket.file) != 0 && poll(&now, 1, 0) >= 0 &&
        ((now.revents & POLLHUP) || HasUnread(socket.file))) {
      next = sockets_.erase(next);
      continue;
    }
    if (now.revents & POLLRDHUP) socket.peer_can_send = false;
    any_to_find |= socket.peer_can_send;
    ++next;
  }
  if (any_to_find && Clock::now() >= next_search_) Search();
}

// A search reads every process's files, so one serves all the sockets that are waiting.
void UnixResets::Search() {
  const Clock::time_point began = Clock::now();
  for (const int pid : NumberedEntries("/proc")) {
    if (!sockets_.empty()) ResetPeersIn(pid);
  }
  const Clock::time_point ended = Clock::now();
  rested_at_ = ended + kRestPerSearch * (ended - began);
  next_search_ =
      std::max(rested_at_, ended + kShortestWait + (ended - last_adopted_) / kAgePerWait);
}

void UnixResets::ResetPeersIn(int pid) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  const fs::path files = "/proc/" + std::to_string(pid) + "/fd";
  for (const int number : NumberedEntries(files)) {
    // To close a copy of another kind of file could wait for its file system.
    std::error_code error;
    const fs::path kind = fs::read_symlink(files / std::to_string(number), error);
    if (!kind.native().starts_with("socket:")) continue;
    const FileDescriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    const auto own = sockets_.find(Address(getpeername, copy));
    if (own == sockets_.end()) continue;
    if (send(copy.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL) == 1) sockets_.erase(own);
  }
}

}  // namespace coppice::agent
