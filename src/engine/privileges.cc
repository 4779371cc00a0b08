#include "engine/privileges.h"

#include <absl/cleanup/cleanup.h>
#include <grp.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/fault_point.h"

// jemalloc's, in a program that has it.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* was, size_t* was_bytes, void* value,
                                     size_t value_bytes);

namespace coppice {
namespace {

void RunHeapThread(bool run) {
  if (mallctl != nullptr) mallctl("background_thread", nullptr, nullptr, &run, sizeof run);
}

struct Capabilities {
  __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3] = {};
};

bool CanLookAfterNobody() {
  constexpr uint32_t kNeeded = CAP_TO_MASK(CAP_KILL) | CAP_TO_MASK(CAP_SYS_PTRACE);
  Capabilities own;
  return ::syscall(SYS_capget, &own.header, own.sets) == 0 &&
         (own.sets[0].effective & kNeeded) == kNeeded;
}

// Each step fails in a user namespace that has only root, and what follows does not depend on it.
void BecomeNobody() {
  // Root is exempt from this limit, which counts the threads of all of a user's processes.
  if (rlimit threads; ::getrlimit(RLIMIT_NPROC, &threads) == 0) {
    threads.rlim_cur = threads.rlim_max;
    ::setrlimit(RLIMIT_NPROC, &threads);
  }
  std::ignore = ::setgroups(0, nullptr);
  std::ignore = ::setresgid(kNobody, kNobody, kNobody);
  std::ignore = ::setresuid(kNobody, kNobody, kNobody);
}

}  // namespace

absl::Status DropPrivileges() {
  if (BugPlanted("engine.keep_privileges")) return absl::OkStatus();
  // Each thread has capabilities of its own, and the heap starts one before main.
  RunHeapThread(false);
  const absl::Cleanup restart = [] { RunHeapThread(true); };

  for (const auto resource : {RLIMIT_NICE, RLIMIT_RTPRIO, RLIMIT_CORE}) {
    constexpr rlimit kNone = {};
    if (::setrlimit(resource, &kNone) != 0) return absl::ErrnoToStatus(errno, "setrlimit");
  }
  if (::geteuid() == 0 && CanLookAfterNobody()) BecomeNobody();
  if (Capabilities none; ::syscall(SYS_capset, &none.header, none.sets) != 0 ||
                         ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) {
    return absl::ErrnoToStatus(errno, "cannot drop the engine's privileges");
  }
  return absl::OkStatus();
}

}  // namespace coppice
