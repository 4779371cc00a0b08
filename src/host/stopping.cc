#include "host/stopping.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace coppice {
namespace {

[[noreturn]] void FlushAndExit(int code) {
  spdlog::default_logger()->flush();
  std::_Exit(code);
}

}  // namespace

void ExitAfterSignal(const Stopped& stopped) {
  if (!stopped.failure.ok()) {
    spdlog::error("keep this host's disk, since {}", std::string(stopped.failure.message()));
    ExitAfterFailure();
  }
  if (stopped.why_disk_is_needed) {
    spdlog::info("stopped cleanly. Keep this host's disk, since {}", *stopped.why_disk_is_needed);
    FlushAndExit(kExitDiskIsNeeded);
  }
  spdlog::info("stopped cleanly, and the fleet does not need this host's disk");
  FlushAndExit(EXIT_SUCCESS);
}

void ExitAfterFailure() { FlushAndExit(EXIT_FAILURE); }

bool AwaitStopSignal(const sigset_t& stop_signals, std::chrono::milliseconds limit) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(limit);
  const timespec pause{.tv_sec = seconds.count(),
                       .tv_nsec = std::chrono::nanoseconds(limit - seconds).count()};
  return sigtimedwait(&stop_signals, nullptr, &pause) > 0;
}

}  // namespace coppice
