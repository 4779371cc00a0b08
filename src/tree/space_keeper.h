#pragma once

#include <chrono>

#include "base/mutex.h"
#include "tree/etcd.h"
#include "tree/space.h"

namespace coppice::tree {

// Measures etcd, and brings it back if it reaches its quota after all: through another program's
// keys, a burst, or a quota that was lowered.
//
// etcd then raises an alarm and refuses every put, so no prune could be recorded. But it still
// deletes. So a ballast of worthless keys is laid beforehand, and after an alarm this deletes it,
// compacts, defragments each member and disarms the alarm. None of that touches a record.
class SpaceKeeper {
 public:
  SpaceKeeper(Etcd& etcd, std::vector<std::string> members, Credentials credentials)
      : etcd_(etcd), members_(std::move(members)), credentials_(std::move(credentials)) {}

  EtcdSpace space() const;  // As last measured. Any thread may ask.

  // These are for one thread at a time.
  // `sparingly`, most calls ask nothing of an etcd that is far from full.
  absl::Status Measure(bool sparingly = false);
  // Lays the ballast or answers an alarm, as need be. It does no harm if several hosts do. Those
  // that are not responsible step in only if an alarm lasts.
  absl::Status Maintain(bool responsible);

 private:
  using Clock = std::chrono::steady_clock;

  absl::Status LayBallast();
  absl::Status AnswerAlarm();

  Etcd& etcd_;
  const std::vector<std::string> members_;
  const Credentials credentials_;

  Clock::time_point measured_;
  Clock::time_point quota_due_;
  Clock::time_point ballast_due_;
  Clock::time_point answer_due_;
  Clock::time_point last_without_alarm_ = Clock::now();

  mutable Mutex mutex_;
  EtcdSpace space_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice::tree
