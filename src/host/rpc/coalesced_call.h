#pragma once

#include <functional>

#include "base/status.h"
#include "host/rpc/loop.h"

namespace coppice {

// A call of the journal that many fibers want made. Those who ask while it is under way share the
// next run, and so one spare thread.
class CoalescedCall {
 public:
  explicit CoalescedCall(std::function<absl::Status()> work) : work_(std::move(work)) {}

  // Waits for a run that began after this call.
  absl::Status Run() {
    const uint64_t needed = begun_ + 1;
    while (ended_ < needed) {
      if (begun_ > ended_) {
        run_ended_.Await([&, begun = begun_] { return ended_ >= begun; });
        continue;
      }
      ++begun_;
      last_ = WithEtcd(work_);
      ++ended_;
      run_ended_.Notify();
    }
    return last_;
  }

 private:
  const std::function<absl::Status()> work_;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  absl::Status last_;
  Condition run_ended_;
};

}  // namespace coppice
