#include "base/thread_role.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/file_descriptor.h"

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

constexpr int kPromptNice = -15;
constexpr std::string_view kPromptNiceText = "-15";
// Such a thread weighs as much as seven guest threads, or a quarter of a prompt one.
constexpr int kUrgentWorkNice = -9;
constexpr int kBulkExtraNice = 5;

// Whether threads may have begun as prompt, and whether those that this one starts do.
std::atomic<bool> promptness_is_inherited = false;
thread_local bool passes_on_promptness = false;

bool Apply(const SchedulingAttributes& attributes) {
  return ::syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

// Whoever started us with `nice` meant it.
bool MayRise(int nice) { return nice == 0; }

}  // namespace

// Prompt threads go up, rather than guests down: a niced engine would starve beside other programs.
// That takes a privilege. Without it, what is left is that a thread which wakes takes the CPU from
// one that asked for a longer slice, since Linux 6.12.
void TakeRole(ThreadRole role) {
  SchedulingAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, 0)};
  if (role != ThreadRole::kPrompt && promptness_is_inherited) attributes.nice = 0;
  switch (role) {
    case ThreadRole::kPrompt: {
      if (!passes_on_promptness) attributes.flags = SCHED_FLAG_RESET_ON_FORK;
      attributes.slice_ns = 100'000;
      SchedulingAttributes raised = attributes;
      raised.nice = kPromptNice;
      if (MayRise(attributes.nice) && Apply(raised)) return;
      break;
    }
    case ThreadRole::kUrgentWork:
      if (promptness_is_inherited) attributes.nice = kUrgentWorkNice;
      attributes.slice_ns = 2'000'000;
      break;
    case ThreadRole::kGuests:
      ::prctl(PR_SET_NAME, "guests");
      attributes.slice_ns = 5'000'000;
      break;
    case ThreadRole::kBulk:
      attributes.nice = std::max(attributes.nice, 0) + kBulkExtraNice;
      [[fallthrough]];
    case ThreadRole::kBackground:
      ::prctl(PR_SET_NAME, "background");
      attributes.policy = SCHED_BATCH;
      attributes.slice_ns = 10'000'000;
      break;
  }
  Apply(attributes);
}

void PassOnPromptness() {
  passes_on_promptness = true;
  const int before = ::getpriority(PRIO_PROCESS, 0);
  TakeRole(ThreadRole::kPrompt);
  promptness_is_inherited = ::getpriority(PRIO_PROCESS, 0) != before;
}

// Many kernels share the CPUs among sessions first, and a thread's own weight counts only within
// one.
void MakeSessionPrompt() {
  if (!MayRise(::getpriority(PRIO_PROCESS, 0))) return;
  if (::setpriority(PRIO_PROCESS, 0, kPromptNice) != 0) return;
  const FileDescriptor session(::open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC));
  [[maybe_unused]] const ssize_t best_effort =
      ::write(session.get(), kPromptNiceText.data(), kPromptNiceText.size());
}

}  // namespace coppice
