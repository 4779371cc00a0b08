#pragma once

#include <atomic>
#include <functional>

#include "base/watchdog.h"

namespace coppice {

// Restarts the daemon if its loop hangs, or a thread that carries its calls. Another thread renews
// the host's lease, so no other host would ever take over.
//
// A loop that waits for a disk is left to wait, since a new daemon would need the same disk. The
// host should then let its lease lapse, until the loop turns again. Once others have its clusters
// it restarts after all, so that clients stop waiting for it.
class LoopWatchdog {
 public:
  // On the loop. So are the calls of `engine_pid`.
  void Start(std::function<pid_t()> engine_pid);

  // Any thread.
  bool loop_is_stuck() const { return watchdog_.sees_hang(); }
  void NoteDeposed() { deposed_ = true; }

 private:
  void OnHang(const Hang& hang) const;

  std::atomic<pid_t> engine_pid_ = 0;
  std::atomic<bool> deposed_ = false;
  Watchdog watchdog_{[this](const Hang& hang) { OnHang(hang); }};
};

}  // namespace coppice
