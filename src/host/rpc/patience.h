#pragma once

#include <memory>
#include <optional>

#include "base/watchdog.h"
#include "host/rpc/loop.h"
#include "host/rpc/timings.h"
#include "store/disk_calls.h"
#include "tree/tree_view.h"

namespace coppice {

inline constexpr std::chrono::milliseconds kHealthCheckEvery{250};

// Waits for `work` only while `health` is OK, and else returns that error. `work` then goes on by
// itself, so it must own all that it uses.
template <typename Function>
std::invoke_result_t<Function> WhileHealthy(absl::FunctionRef<absl::Status()> health,
                                            Function work) {
  struct Outcome {
    std::optional<std::invoke_result_t<Function>> result;
    Condition known;
  };
  RETURN_IF_ERROR(health());
  const auto outcome = std::make_shared<Outcome>();
  Spawn([work = std::move(work), outcome] {
    outcome->result = work();
    outcome->known.Notify();
  });
  while (!outcome->known.AwaitFor(kHealthCheckEvery, [&] { return outcome->result.has_value(); })) {
    RETURN_IF_ERROR(health());
  }
  return *std::move(outcome->result);
}

// A write that was on its way when etcd went down has no outcome until etcd is back. This says so,
// while `work` waits on to finish or undo what it began; a retry finds which.
template <typename Function>
std::invoke_result_t<Function> WhileJournalAnswers(const tree::TreeView& journal, Function work) {
  return WhileHealthy([&] { return journal.Health(); }, std::move(work));
}

// How long a host that is stopping waits for etcd. All the steps of a stop share one, so that an
// outage is waited for only once.
class EtcdPatience {
 public:
  explicit EtcdPatience(const tree::TreeView& journal) : journal_(journal) {}

  // An error once etcd has been found out of reach for Timings::stop_awaits_etcd.
  absl::Status Check() {
    absl::Status health = journal_.Health();
    if (health.ok()) {
      gives_up_at_.reset();
      return health;
    }
    if (!gives_up_at_) gives_up_at_ = WallClock::now() + timings().stop_awaits_etcd;
    return WallClock::now() < *gives_up_at_ ? absl::OkStatus() : health;
  }

  // Suspends the fiber until etcd answers, or Check fails.
  absl::Status Await() {
    for (;; Sleep(kHealthCheckEvery)) {
      RETURN_IF_ERROR(Check());
      if (!gives_up_at_) return absl::OkStatus();
    }
  }

 private:
  const tree::TreeView& journal_;
  std::optional<WallClock::time_point> gives_up_at_;
};

// DEADLINE_EXCEEDED once any call to this host's disk has been under way for `limit`.
template <typename Function>
std::invoke_result_t<Function> WhileDiskAnswers(std::chrono::seconds limit, Function work) {
  const auto health = [&] {
    if (LastLookAtDiskCalls() < limit / kLookForHangsEvery) return absl::OkStatus();
    return absl::DeadlineExceededError("this host's disk hangs");
  };
  return WhileHealthy(health, std::move(work));
}

}  // namespace coppice
