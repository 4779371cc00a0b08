#include "host/loop_watchdog.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "host/loop/loop.h"
#include "host/restart.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kTimeToLog{200};

bool WaitsForDisk(pid_t thread) {
  const std::string stat = ReadFile(fmt::format("/proc/self/task/{}/stat", thread)).value_or("");
  return stat.find(") D ") != std::string::npos;
}

}  // namespace

void LoopWatchdog::Start(std::function<pid_t()> engine_pid) {
  WatchThisThread("loop", SignOfLife::kHeartbeats);
  Spawn([this, engine_pid = std::move(engine_pid)] {
    for (;; Sleep(kLookForHangsEvery)) {
      engine_pid_ = engine_pid();
      Heartbeat();
    }
  });
}

void LoopWatchdog::OnHang(const Hang& hang) const {
  if (!deposed_ && WaitsForDisk(hang.thread_id)) return;
  // The thread may be stuck in the log, with its lock held.
  std::thread([name = hang.thread_name] {
    spdlog::critical("the daemon's {} thread has been stuck for {} s. Restarting", name,
                     kHungAfter.count());
  }).detach();
  std::this_thread::sleep_for(kTimeToLog);
  Restart(engine_pid_);
}

}  // namespace coppice
