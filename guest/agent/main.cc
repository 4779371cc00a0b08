// The agent: the host's hands inside a machine. See docs/guest.md.

#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <string_view>

#include "agent/agent.h"
#include "agent/supervisor.h"

namespace {

// When files fill memory, no process is to blame, and a kernel that runs out of processes to kill
// panics. This one's death makes room for systemd and the agent. Its zeros cost the host nothing.
[[noreturn]] void HoldSpareMemory() {
  prctl(PR_SET_NAME, "coppice-spare");
  mmap(nullptr, 16 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1,
       0);
  while (true) pause();
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view role = count > 1 ? arguments[1] : "";
  if (role == "--spare") HoldSpareMemory();
  if (role == "--standby" && coppice::agent::AwaitSystemdsAgent()) return 0;
  if (role == "--standby" || role == "--supervise") coppice::agent::Supervise();
  static coppice::agent::Agent agent;
  agent.Serve();
}
