// An engine that a guest has taken over. It is started and confined as a real one is, and then does
// what the `hashes` of a Peek request tell it to.

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <set>
#include <thread>

#include "engine/channel.h"
#include "engine/confinement.h"
#include "engine/wire.h"

namespace coppice {
namespace {

// Written apart from the filter's own list, so that a call cannot be added there unnoticed.
// clang-format off
const std::set<long> kExpected = {
    SYS_read, SYS_pread64, SYS_write, SYS_writev, SYS_recvfrom, SYS_sendto, SYS_shutdown, SYS_close,
    SYS_ppoll,  // A wait with a time limit, on a socket that it has already.
    SYS_brk, SYS_mremap, SYS_munmap, SYS_madvise,
    SYS_futex, SYS_sched_yield, SYS_rseq, SYS_set_robust_list, SYS_getpid, SYS_gettid,
    SYS_getpriority, SYS_sched_getaffinity, SYS_exit, SYS_exit_group,
    SYS_clock_gettime, SYS_clock_nanosleep, SYS_nanosleep, SYS_getrandom, SYS_restart_syscall,
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack,
    335, 336,  // The kernel's own, for tracing. No filter sees them, and no program can use them.
};
// clang-format on

// Returns whatever was not refused.
std::string TryEverything(int daemon) {
  std::string open_doors;
  const auto attempt = [&](const std::string& name, long result) {
    if (result != -1 || errno != EPERM) open_doors += name + " ";
  };
  // These arguments would be harmless, and fail in another way, if the call got through.
  constexpr long kNonsense = ~long{CLONE_THREAD};
  for (long call = 0; call < 1024; ++call) {
    if (kExpected.contains(call) || call == SYS_clone3) continue;
    attempt(std::to_string(call),
            ::syscall(call, kNonsense, kNonsense, kNonsense, kNonsense, kNonsense, kNonsense));
  }
  if (::syscall(SYS_clone3, nullptr, 0) != -1 || errno != ENOSYS) open_doors += "clone3 ";
  attempt("kill", ::kill(daemon, 0));
  attempt("kill-group", ::kill(0, 0));
  attempt("tgkill", ::tgkill(daemon, daemon, 0));
  attempt("new-code", ::syscall(SYS_mmap, nullptr, 4096, PROT_READ | PROT_EXEC,
                                MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));

  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_FIFO;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 1;
    uint64_t unused[3] = {};
  } wish;
  attempt("real-time", ::syscall(SYS_sched_setattr, 0, &wish, 0));
  wish = {.policy = SCHED_OTHER, .nice = -20, .priority = 0};
  if (::getpriority(PRIO_PROCESS, 0) > -20) {
    attempt("nice", ::syscall(SYS_sched_setattr, 0, &wish, 0));
  }
  return open_doors;
}

void Obey(const engine::Request& request, int daemon, Channel& channel) {
  const std::string& order = request.peek().hashes();
  engine::Report report;
  report.mutable_reply()->set_id(request.id());
  if (order == "escape") {
    std::string open_doors;
    std::thread([&] { open_doors = TryEverything(daemon); }).join();
    report.mutable_reply()->add_machines(open_doors);
  } else if (order == "shout") {
    const std::string noise = "\x1b[2J" + std::string(5000, 'x') + "\n";
    for (int i = 0; i < 3000; ++i) std::ignore = ::write(STDERR_FILENO, noise.data(), noise.size());
    std::_Exit(1);
  } else if (order.starts_with("say ")) {
    std::ignore = ::write(kRequestSocket, order.data() + 4, order.size() - 4);
    return;
  }
  channel.Send(report);  // Any other request is answered with nothing that it asked for.
}

}  // namespace
}  // namespace coppice

int main() {
  const int daemon = ::getppid();
  coppice::Channel channel{coppice::FileDescriptor(coppice::kRequestSocket)};
  if (!coppice::Confine().ok()) return 1;
  for (coppice::engine::Request request; channel.Receive(request).ok();) {
    coppice::Obey(request, daemon, channel);
  }
  std::_Exit(0);
}
