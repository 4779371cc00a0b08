#include "engine/confinement.h"

#include <asm/prctl.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <memory>

#include "engine/privileges.h"

namespace coppice {
namespace {

// clang-format off
constexpr int kAllowed[] = {
    SCMP_SYS(read), SCMP_SYS(pread64), SCMP_SYS(write), SCMP_SYS(writev), SCMP_SYS(recvfrom),
    SCMP_SYS(sendto), SCMP_SYS(ppoll), SCMP_SYS(shutdown), SCMP_SYS(close),

    SCMP_SYS(brk), SCMP_SYS(mremap), SCMP_SYS(munmap), SCMP_SYS(madvise),

    SCMP_SYS(futex), SCMP_SYS(sched_yield), SCMP_SYS(rseq), SCMP_SYS(set_robust_list),
    SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(getpriority), SCMP_SYS(sched_getaffinity),
    SCMP_SYS(exit), SCMP_SYS(exit_group),

    SCMP_SYS(clock_gettime), SCMP_SYS(clock_nanosleep), SCMP_SYS(nanosleep), SCMP_SYS(getrandom),
    SCMP_SYS(restart_syscall),

    SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask), SCMP_SYS(rt_sigreturn), SCMP_SYS(sigaltstack),
};
// clang-format on

}  // namespace

absl::Status Confine() {
  RETURN_IF_ERROR(DropPrivileges());
  // After that, since a change of user undoes it.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0) return absl::ErrnoToStatus(errno, "prctl");

  const std::unique_ptr<void, decltype(&seccomp_release)> filter(
      seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  if (!filter) return absl::InternalError("cannot make a seccomp filter");
  int error = seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1);
  // For a call of another ABI, such as i386's. By default that would end only the one thread.
  if (error == 0) {
    error = seccomp_attr_set(filter.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_KILL_PROCESS);
  }
  const auto add = [&](uint32_t action, int call, std::initializer_list<scmp_arg_cmp> only_if) {
    if (error != 0) return;
    error = seccomp_rule_add_array(filter.get(), action, call, only_if.size(), only_if.begin());
  };

  for (const int call : kAllowed) add(SCMP_ACT_ALLOW, call, {});
#ifdef __SANITIZE_ADDRESS__
  // The sanitizers find out whether an address can be read by writing from it to a pipe.
  add(SCMP_ACT_ALLOW, SCMP_SYS(pipe2), {});
#endif
  for (const int call : {SCMP_SYS(mmap), SCMP_SYS(mprotect)}) {
    add(SCMP_ACT_ALLOW, call, {{2, SCMP_CMP_MASKED_EQ, PROT_EXEC, 0}});
  }
  const scmp_datum_t self = ::getpid();
  add(SCMP_ACT_ALLOW, SCMP_SYS(kill), {{0, SCMP_CMP_EQ, self}});
  add(SCMP_ACT_ALLOW, SCMP_SYS(tgkill), {{0, SCMP_CMP_EQ, self}});
  for (const int call : {SCMP_SYS(sched_setattr), SCMP_SYS(sched_setaffinity)}) {
    add(SCMP_ACT_ALLOW, call, {{0, SCMP_CMP_EQ, 0}});
  }
  add(SCMP_ACT_ALLOW, SCMP_SYS(prctl), {{0, SCMP_CMP_EQ, PR_SET_NAME}});
  add(SCMP_ACT_ALLOW, SCMP_SYS(arch_prctl), {{0, SCMP_CMP_EQ, ARCH_SET_GS}});
  add(SCMP_ACT_ALLOW, SCMP_SYS(clone), {{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD}});
  // A filter cannot see clone3's flags. This answer makes the C library fall back on clone.
  add(SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), {});

  if (error == 0) error = seccomp_load(filter.get());
  return error == 0 ? absl::OkStatus() : absl::ErrnoToStatus(-error, "cannot confine the engine");
}

}  // namespace coppice
