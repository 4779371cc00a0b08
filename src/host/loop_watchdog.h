#pragma once

#include <atomic>
#include <functional>

#include "base/watchdog.h"

namespace coppice {

// Restarts the daemon if its loop hangs, or a thread that carries its calls or its journal. Another
// thread renews the host's lease, so no other host would ever take over.
//
// A loop that waits for a disk is left to wait, since a new daemon would need the same disk. The
// host should then let its lease lapse, until the loop turns again. Once others have its clusters
// it restarts after all, so that clients stop waiting for it. The same goes for a store
// whose disk has hung, if another host is alive to take over.
class LoopWatchdog {
 public:
  // On the loop. So are the calls of the two functions.
  void Start(std::function<pid_t()> engine_pid, std::function<bool()> has_company);

  // Any thread.
  bool is_stuck() const { return watchdog_.sees_hang() || gives_up_disk_; }
  void NoteDeposed() { deposed_ = true; }

 private:
  void OnHang(const Hang& hang) const;
  void LookAtDisk(bool has_company);

  std::atomic<pid_t> engine_pid_ = 0;
  std::atomic<bool> deposed_ = false;
  std::atomic<bool> gives_up_disk_ = false;
  Watchdog watchdog_{[this](const Hang& hang) { OnHang(hang); }};
};

}  // namespace coppice
