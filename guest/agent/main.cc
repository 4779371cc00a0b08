// The agent: the host's hands inside a machine. See docs/guest.md.

#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "agent/agent.h"
#include "agent/paths.h"
#include "agent/supervisor.h"
#include "agent/unpack.h"
#include "protocol/boot.h"

namespace {

// When files fill memory, no process is to blame, and a kernel that runs out of processes to kill
// panics. This one's death makes room for systemd and the agent. Its zeros cost the host nothing.
[[noreturn]] void HoldSpareMemory() {
  prctl(PR_SET_NAME, "coppice-spare");
  mmap(nullptr, 16 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1,
       0);
  while (true) pause();
}

// What clients run to copy a folder.
int RunFileTool(int count, char** arguments) {
  const std::string_view verb = count > 1 ? arguments[1] : "";
  if (verb == "unpack" && count == 4) {
    coppice::agent::Unpack(arguments[2], strtoul(arguments[3], nullptr, 8));
    return 0;
  }
  if (verb == "resolve" && count == 3) {
    const std::filesystem::path path = coppice::agent::Resolve(arguments[2]);
    if (path.empty()) perror(arguments[2]);
    return path.empty() || fputs(path.c_str(), stdout) < 0;
  }
  fputs("usage: coppice-files unpack FOLDER MODE | resolve PATH\n", stderr);
  return 2;
}

}  // namespace

int main(int count, char** arguments) {
  if (std::string_view(arguments[0]) == coppice::protocol::kFileTool)
    return RunFileTool(count, arguments);
  if (std::string_view(arguments[0]) == coppice::protocol::kClockGenerator) {
    coppice::protocol::WallClock().RestoreNoted();
    return 0;
  }
  const std::string_view role = count > 1 ? arguments[1] : "";
  if (role == "--spare") HoldSpareMemory();
  if (role == "--standby" && coppice::agent::AwaitSystemdsAgent()) return 0;
  if (role == "--standby" || role == "--supervise") coppice::agent::Supervise();
  static coppice::agent::Agent agent;
  agent.Serve();
}
