#include "host/stopping.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "host/rpc/loop.h"

namespace coppice {

using namespace std::chrono_literals;

void Exit(int code) {
  spdlog::default_logger()->flush();
  std::_Exit(code);
}

int AwaitStopSignal(const sigset_t& stop_signals, std::chrono::seconds limit) {
  const WallClock::time_point end = WallClock::now() + limit;
  const timespec pause{.tv_nsec = std::chrono::nanoseconds(500ms).count()};
  while (WallClock::now() < end) {
    if (const int signal = sigtimedwait(&stop_signals, nullptr, &pause); signal > 0) return signal;
  }
  return 0;
}

}  // namespace coppice
