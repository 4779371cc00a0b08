#include "init/rescue.h"

#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstdio>
#include <cstdlib>

#include "init/system.h"
#include "protocol/frame.h"
#include "protocol/messages.h"
#include "protocol/port.h"

namespace coppice::init {

using protocol::BootMode;

BootOrders ReadBootOrders() {
  // The driver makes the port in the background. The host then offers its bytes within 0.5 ms.
  FileDescriptor port = protocol::TryOpenPort();
  for (int waited_ms = 0; !port.valid() && waited_ms < 1000; ++waited_ms) {
    usleep(1000);
    port = protocol::TryOpenPort();
  }
  pollfd readable{.fd = port.get(), .events = POLLIN};
  poll(&readable, 1, /*timeout=*/5);

  char received[256];
  const ssize_t size = read(port.get(), received, sizeof(received));
  std::string_view bytes(received, size < 0 ? 0 : size);
  BootOrders orders;
  while (const auto frame = protocol::FrameReader().Next(bytes)) {
    if (frame->type == protocol::Type::kBootMode) {
      orders.mode = BootMode{protocol::Decode<protocol::Count>(frame->payload).value_or(0)};
    } else if (frame->type == protocol::Type::kClockShift) {
      orders.clock_shift_ns = protocol::Decode<protocol::Nanoseconds>(frame->payload).value_or(0);
    } else if (frame->type == protocol::Type::kHasGateway) {
      orders.has_gateway = true;
    }
  }
  return orders;
}

void FurnishEmptyRoot() {
  for (const char* folder : {"/bin", "/etc", "/mnt", "/root", "/tmp"}) mkdir(folder, 0755);
  const pid_t installer = Start({protocol::kRescueShell, "busybox", "--install", "-s", "/bin"});
  waitpid(installer, nullptr, 0);
}

void RunAgentAlone(const std::string& host_name, const std::string& why) {
  fprintf(stderr, "coppice-init: rescue boot, in which only the agent runs: %s\n", why.c_str());
  Expect(sethostname(host_name.data(), host_name.size()), "setting the host name");
  mkdir("/dev/pts", 0755);
  Expect(mount("devpts", "/dev/pts", "devpts", 0, nullptr), "/dev/pts");
  setenv(protocol::kRescueVariable, why.c_str(), /*replace=*/1);
  Require(execl(protocol::kAgentProgram, protocol::kAgentProgram, "--supervise", nullptr),
          protocol::kAgentProgram);
}

}  // namespace coppice::init
