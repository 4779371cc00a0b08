#include "engine/thread_role.h"

#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace coppice {
namespace {

// The kernel's sched_attr, which the C library does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_NORMAL;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

// Since Linux 6.12, a thread that wakes takes the CPU from one that asked for a longer slice. So
// threads differ in that, and keep the process's share: a niced engine would starve beside others.
void TakeRole(ThreadRole role) {
  SchedulingAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, 0)};
  switch (role) {
    case ThreadRole::kPrompt: attributes.slice_ns = 100'000; break;
    case ThreadRole::kGuests:
      ::prctl(PR_SET_NAME, "guests");
      attributes.slice_ns = 5'000'000;
      break;
    case ThreadRole::kBackground:
      ::prctl(PR_SET_NAME, "background");
      attributes.policy = SCHED_BATCH;
      attributes.slice_ns = 10'000'000;
      break;
  }
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace coppice
