#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "cli/remote_task.h"

namespace coppice::cli {

// Decides whether an outage has cost a caller of an exposed port its answer. It joins what the
// guest's callers saw, which a guest can forge, to what reached this client late, which it cannot.
// Calls go by their meeting ports. python/coppice/held_up_calls.py has the same rules.
// Any thread may call it.
class HeldUpCalls {
 public:
  using Clock = std::chrono::steady_clock;

  // What the guest's listener reports of a caller. v1::Task::expose_port describes them.
  static constexpr uint16_t kMissedBytes = 0;
  static constexpr uint16_t kWaitedInVain = 1;
  static constexpr std::chrono::milliseconds kProbeEvery{500};

  // `on_failure` is called once for each call that has failed.
  explicit HeldUpCalls(std::function<void()> on_failure) : on_failure_(std::move(on_failure)) {}

  // The fleet has answered a question that needs nothing of the guest. A long gap is a lapse.
  void NoteProbe();
  void NoteConnection(uint16_t port);
  void NoteTraffic(uint16_t port, RemoteTask::Traffic traffic);
  void NoteReport(uint16_t report, uint16_t port);
  void NoteEnd(uint16_t port);
  // Fails the late calls that still wait. A caller that has ended its side leaves with no sign.
  void Close();

  // Whether a report of this call would now make it a failure.
  bool IsInDoubt(uint16_t port);
  // For how much longer what a lapse held up may be on its way.
  Clock::duration Backlog();
  // Whether one more piece of a server's may be kept until this lapse is over.
  bool MayReadAhead(uint16_t port);

 private:
  struct CallState {
    std::optional<bool> began_late;  // By the first piece that the caller sent.
    bool asked_late = false;
    bool is_unanswered = false;
    bool has_ended_its_side = false;
    bool ended_by_choice = false;  // Its server ended its side, with no lapse.
    int64_t draining_pieces = 0;   // If positive, an end may be that of a sender that gave up.
    int pieces_ahead = 0;
    bool waited_in_vain = false;
    bool has_failed = false;
  };

  Clock::duration LateFor() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsLate() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return LateFor().count() > 0; }
  void EndWrite(uint16_t port) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Fail(CallState& call) const;

  const std::function<void()> on_failure_;
  Mutex mutex_;
  Clock::time_point probed_at_ ABSL_GUARDED_BY(mutex_) = Clock::now();
  Clock::time_point late_until_ ABSL_GUARDED_BY(mutex_);
  std::map<uint16_t, Clock::time_point> writing_since_ ABSL_GUARDED_BY(mutex_);
  int pieces_ahead_ ABSL_GUARDED_BY(mutex_) = 0;  // Of all calls.
  std::map<uint16_t, CallState> calls_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice::cli
