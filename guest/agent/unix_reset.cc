// Linux resets a Unix socket's peer only if the socket is closed with data unread. So this borrows
// the peer from the process that has it, and sends a byte from there.

#include "agent/unix_reset.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>
#include <vector>

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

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

// A copy of the process's socket that is connected to `address`, if it has one.
FileDescriptor BorrowPeer(int pid, const std::string& address) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  const fs::path files = "/proc/" + std::to_string(pid) + "/fd";
  for (const int number : NumbersIn(files)) {
    // To close a copy of another kind of file could wait for its file system.
    std::error_code error;
    const fs::path kind = fs::read_symlink(files / std::to_string(number), error);
    if (!kind.native().starts_with("socket:")) continue;
    FileDescriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (Address(getpeername, copy) == address) return copy;
  }
  return {};
}

}  // namespace

void ResetUnixSocketAtClose(const FileDescriptor& socket) {
  if (int unread = 0; ioctl(socket.get(), FIONREAD, &unread) != 0 || unread > 0) return;
  // The kernel chooses a name, by which to know the peer.
  const sa_family_t nameless = AF_UNIX;
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&nameless), sizeof(nameless)) != 0) {
    return;
  }
  const std::string address = Address(getsockname, socket);
  for (const int pid : NumbersIn("/proc")) {
    if (const FileDescriptor peer = BorrowPeer(pid, address); peer.valid()) {
      send(peer.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
      return;
    }
  }
}

}  // namespace coppice::agent
