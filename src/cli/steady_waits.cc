// gRPC keeps its deadlines on the steady clock, but sleeps until them, through Abseil, on the wall
// clock. If that is set back an hour, no timeout, ping or reconnection happens for an hour. Abseil
// sleeps by calling syscall(), so this one takes its place and moves such waits to the steady
// clock.

#include <absl/time/time.h>
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdarg>
#include <ctime>

namespace {

absl::Duration Now(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return absl::DurationFromTimespec(now);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" long syscall(long number, ...) noexcept {
  std::array<long, 6> words{};
  va_list arguments;
  va_start(arguments, number);
  for (long& word : words) word = va_arg(arguments, long);
  va_end(arguments);

  timespec steady{};
  if (number == SYS_futex && (words[1] & FUTEX_CLOCK_REALTIME) != 0 &&
      (words[1] & FUTEX_CMD_MASK & 0xff) == FUTEX_WAIT_BITSET && words[3] != 0) {
    const absl::Duration wall = absl::DurationFromTimespec(*std::bit_cast<timespec*>(words[3]));
    steady = absl::ToTimespec(std::max(wall - Now(CLOCK_REALTIME), {}) + Now(CLOCK_MONOTONIC));
    words[1] &= ~FUTEX_CLOCK_REALTIME;
    words[3] = std::bit_cast<long>(&steady);
  }
  // Not a static with a guard: waiting for one of those calls syscall().
  static constinit std::atomic<long (*)(long, ...)> next = nullptr;
  if (next == nullptr) next = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  return next.load()(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
