// What root can do with the agent's port: answer a command in frames of its own making.

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "probe.h"

namespace coppice::probe {
namespace {

namespace fs = std::filesystem;

// Only one process can open the port, so this takes a copy of the agent's descriptor.
int BorrowPort() {
  std::error_code ignored;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    const int pid = std::atoi(process.path().filename().c_str());
    if (pid == 0) continue;
    for (const fs::directory_entry& file : fs::directory_iterator(process.path() / "fd", ignored)) {
      if (!fs::read_symlink(file, ignored).string().starts_with("/dev/vport")) continue;
      return syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, pid, 0),
                     std::atoi(file.path().filename().c_str()), 0);
    }
  }
  return -1;
}

}  // namespace

int AnswerInTinyFrames(uint64_t command, size_t kibibytes) {
  const int port = BorrowPort();
  Require(port >= 0, "borrow the agent's port");
  const std::string number(reinterpret_cast<const char*>(&command), sizeof command);
  std::string frames;  // As in guest/protocol/frame.h. The number must need no escaping.
  for (int i = 0; i < 1024; ++i) frames += "\xf8\x02" + number + "o\xf9\xf8\x03" + number + "e\xf9";
  for (size_t i = 0; i < kibibytes; ++i) {
    for (std::string_view rest = frames; !rest.empty();) {
      pollfd writable = {.fd = port, .events = POLLOUT};
      poll(&writable, 1, -1);
      if (const ssize_t sent = write(port, rest.data(), rest.size()); sent > 0) {
        rest.remove_prefix(sent);
      }
    }
  }
  return 0;
}

}  // namespace coppice::probe
