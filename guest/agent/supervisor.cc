#include "agent/supervisor.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <chrono>
#include <thread>

#include "agent/entropy.h"
#include "protocol/boot.h"
#include "protocol/port.h"

namespace coppice::agent {
namespace {

using namespace std::chrono_literals;

// Three times what systemd usually takes, and less than the host waits for a machine that is idle.
constexpr auto kSystemdsTurn = 10s;
constexpr auto kPause = 100ms;
constexpr auto kRekeyEvery = 2ms;

// The settings of coppice-agent.service. A limit that is refused is no reason to have no agent.
void BecomeAgent() {
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &no_priority);
  setpriority(PRIO_PROCESS, 0, -20);
  const rlimit open_files{.rlim_cur = 65536, .rlim_max = 524288};
  setrlimit(RLIMIT_NOFILE, &open_files);
  [[maybe_unused]] const int stays_in_root = chdir("/root");
  execl(protocol::kAgentProgram, protocol::kAgentProgram, nullptr);
}

}  // namespace

// The host tells only an agent of a reseed, so until one runs, this keeps taking up the device's.
bool AwaitSystemdsAgent() {
  setpriority(PRIO_PROCESS, 0, -20);
  const Entropy entropy;
  for (auto waited = 0ms; waited < kSystemdsTurn; waited += kPause) {
    for (const auto end = Clock::now() + kPause; Clock::now() < end;) {
      entropy.RekeyFromDevice();
      std::this_thread::sleep_until(std::min(end, Clock::now() + kRekeyEvery));
    }
    if (!protocol::TryOpenPort().valid() && errno == EBUSY) return true;
  }
  return false;
}

void Supervise() {
  [[maybe_unused]] const ssize_t best_effort =
      write(FileDescriptor(open("/proc/self/oom_score_adj", O_WRONLY)).get(), "-1000", 5);
  for (;; std::this_thread::sleep_for(kPause)) {
    const pid_t agent = fork();
    if (agent == 0) {
      BecomeAgent();
      _exit(1);
    }
    while (agent > 0 && wait(nullptr) != agent) continue;
  }
}

}  // namespace coppice::agent
