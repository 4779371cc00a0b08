// Preloaded, it adds to a process's wall clock the seconds that the file $WRONG_CLOCK holds just
// then. (libfaketime would do, but it and jemalloc each need the other to start.)

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  long result = SYS_clock_gettime;
  asm volatile("syscall" : "+a"(result) : "D"(clock), "S"(now) : "rcx", "r11", "memory");
  const char* path = clock == CLOCK_REALTIME ? std::getenv("WRONG_CLOCK") : nullptr;
  if (const int file = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1; file >= 0) {
    char seconds[32] = {};
    if (read(file, seconds, sizeof seconds - 1) > 0) now->tv_sec += std::atol(seconds);
    close(file);
  }
  return result == 0 ? 0 : -1;
}

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" time_t time(time_t* seconds) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (seconds != nullptr) *seconds = now.tv_sec;
  return now.tv_sec;
}

// Abseil makes its deadlines from this one, so it must agree with the others.
// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  timespec exact{};
  clock_gettime(CLOCK_REALTIME, &exact);
  *now = {exact.tv_sec, exact.tv_nsec / 1000};
  return 0;
}
