#include "agent/vfork.h"

#include <linux/sched.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>

namespace coppice::agent {
namespace {

// glibc has no clone3. The child shares the caller's stack, so it must not return from a function
// that the caller is in. Returns the child's id, or minus an errno.
long Clone3(const clone_args& options, void (*run)(void*), void* argument) {
#if defined(__riscv)
  register long result asm("a0") = reinterpret_cast<long>(&options);
  register long size asm("a1") = sizeof(options);
  register long call asm("a7") = SYS_clone3;
  asm volatile("ecall; bnez a0, 1f; mv a0, %[argument]; jalr %[run]; 1:"
               : "+&r"(result)
               : "r"(size), "r"(call), [run] "r"(run), [argument] "r"(argument)
               : "memory");
#else
  long result = SYS_clone3;
  // The child steps over the red zone, and aligns its stack.
  asm volatile(
      "syscall; test %%rax, %%rax; jnz 1f;"
      "sub $128, %%rsp; and $-16, %%rsp; mov %[argument], %%rdi; call *%[run]; 1:"
      : "+&a"(result)
      : "D"(&options), "S"(sizeof(options)), [run] "r"(run), [argument] "r"(argument)
      : "rcx", "r11", "cc", "memory");
#endif
  return result;
}

}  // namespace

pid_t VforkInto(const FileDescriptor& group, void (*run)(void*), void* argument) {
  const clone_args plain{.flags = CLONE_VM | CLONE_VFORK, .exit_signal = SIGCHLD};
  clone_args grouped = plain;
  grouped.flags |= CLONE_INTO_CGROUP;
  grouped.cgroup = group.get();
  long result = Clone3(grouped, run, argument);
  if (result < 0 && result != -EAGAIN) result = Clone3(plain, run, argument);
  if (result >= 0) return static_cast<pid_t>(result);
  errno = static_cast<int>(-result);
  return -1;
}

}  // namespace coppice::agent
