// Linux resets a Unix socket's peer only if the socket is closed with data unread. So this borrows
// the peer from the process that has it, and sends a byte from there.

#include "agent/unix_reset.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <vector>

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

// The agent has top priority. This leaves four fifths of the CPU to commands.
constexpr int kRestPerSearch = 4;

// The names in a folder that are numbers. It may vanish meanwhile.
std::vector<int> NumbersIn(const fs::path& folder) {
  std::vector<int> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name[0] >= '0' && name[0] <= '9') numbers.push_back(std::stoi(name));
  }
  return numbers;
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
  if (int unread = 0; ioctl(socket.get(), FIONREAD, &unread) != 0 || unread > 0) return;
  // The kernel chooses a name, by which to know the peer.
  const sa_family_t nameless = AF_UNIX;
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&nameless), sizeof(nameless)) != 0) {
    return;
  }
  std::string address = Address(getsockname, socket);
  if (!address.empty()) sockets_.emplace(std::move(address), std::move(socket));
}

void UnixResets::Watch(Poller& poller) const {
  if (!sockets_.empty()) poller.WakeAt(next_search_);
}

// A search reads every process's files, so one serves all the sockets that are waiting.
void UnixResets::Advance() {
  if (sockets_.empty() || Clock::now() < next_search_) return;
  const Clock::time_point began = Clock::now();
  for (const int pid : NumbersIn("/proc")) {
    if (!sockets_.empty()) ResetPeersIn(pid);
  }
  sockets_.clear();
  const Clock::time_point ended = Clock::now();
  next_search_ = ended + kRestPerSearch * (ended - began);
}

void UnixResets::ResetPeersIn(int pid) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  const fs::path files = "/proc/" + std::to_string(pid) + "/fd";
  for (const int number : NumbersIn(files)) {
    // To close a copy of another kind of file could wait for its file system.
    std::error_code error;
    const fs::path kind = fs::read_symlink(files / std::to_string(number), error);
    if (!kind.native().starts_with("socket:")) continue;
    const FileDescriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    const auto own = sockets_.find(Address(getpeername, copy));
    if (own == sockets_.end()) continue;
    send(copy.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    sockets_.erase(own);
  }
}

}  // namespace coppice::agent
