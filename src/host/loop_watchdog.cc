#include "host/loop_watchdog.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "host/rpc/loop.h"
#include "host/rpc/restart.h"
#include "host/rpc/timings.h"
#include "store/disk_calls.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kTimeToLog{200};

bool WaitsForDisk(pid_t thread) {
  const std::string stat = ReadFile(fmt::format("/proc/self/task/{}/stat", thread)).value_or("");
  return stat.find(") D ") != std::string::npos;
}

}  // namespace

void LoopWatchdog::Start(std::function<pid_t()> engine_pid, std::function<bool()> has_company) {
  WatchThisThread("loop", SignOfLife::kHeartbeats);
  Spawn([this, engine_pid = std::move(engine_pid), has_company = std::move(has_company)] {
    for (;; Sleep(kLookForHangsEvery)) {
      engine_pid_ = engine_pid();
      Heartbeat();
      LookAtDisk(has_company());
    }
  });
}

void LoopWatchdog::LookAtDisk(bool has_company) {
  const int64_t looks_until_hung = timings().disk_hung / kLookForHangsEvery;
  const int looks = LookAtDiskCalls();
  if (looks == looks_until_hung && !has_company) {
    spdlog::critical(
        "the store's disk has hung for {} s. No other host can take over, so whatever needs it "
        "waits, and so does a stop",
        timings().disk_hung.count());
  }
  const bool gives_up = looks >= looks_until_hung && has_company;
  if (gives_up_disk_.exchange(gives_up) != gives_up && gives_up) {
    spdlog::critical(
        "the store's disk has not answered for {} s. Other hosts are to take over until it does",
        timings().disk_hung.count());
  }
  // The usual way to a restart asks the journal, whose note of etcd may be on the same disk.
  if (gives_up && deposed_) Restart(engine_pid_);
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
