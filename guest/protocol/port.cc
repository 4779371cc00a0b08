#include "protocol/port.h"

#include <fcntl.h>

#include <filesystem>

#include "protocol/frame.h"

namespace coppice::protocol {
namespace {

namespace fs = std::filesystem;

fs::path FindDevice() {
  std::error_code none_yet;
  for (const fs::path& port : fs::directory_iterator("/sys/class/virtio-ports", none_yet)) {
    char name[64] = {};
    const FileDescriptor label(open((port / "name").c_str(), O_RDONLY));
    if (read(label.get(), name, sizeof(name) - 1) <= 0) continue;
    if (std::string_view(name).starts_with(kPortName)) return "/dev" / port.filename();
  }
  return {};
}

}  // namespace

FileDescriptor TryOpenPort() {
  return FileDescriptor(open(FindDevice().c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace coppice::protocol
