#include "host/fleet/fork_queue.h"

#include <algorithm>

#include "base/fault_point.h"
#include "host/loop/errors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr WallClock::duration kBetweenAttempts = 100ms;
// A fork of the past replays before it asks for room, so its attempts are spaced by their cost.
constexpr int kPausePerAttempt = 4;

}  // namespace

ForkQueue::Place::Place(ForkQueue& queue, WallClock::duration longest_wait)
    : queue_(queue), ticket_(++queue.issued_), deadline_(arrived_ + longest_wait) {}

ForkQueue::Place::~Place() {
  if (queue_.waiting_.erase(ticket_) > 0) queue_.shortened_.Notify();
}

bool ForkQueue::Place::AwaitNextAttempt(const absl::Status& outcome, Call& call) {
  const WallClock::time_point now = WallClock::now();
  const std::optional<Retry> retry = RetryOf(outcome);
  if (!retry || !retry->could_fit || now >= deadline_) return false;

  queue_.waiting_.insert(ticket_);
  const auto is_first = [&] { return *queue_.waiting_.begin() == ticket_; };
  if (is_first()) {
    queue_.retry_after_ = retry->after;
    queue_.first_is_overloaded_ = ToError(outcome).reason() == v1::Error::OVERLOADED;
    const auto pause = std::max(kBetweenAttempts, kPausePerAttempt * (now - attempted_));
    call.Await(
        queue_.shortened_, [] { return false; }, std::min(pause, deadline_ - now));
  } else {
    call.Await(queue_.shortened_, is_first, deadline_ - now);
  }
  attempted_ = WallClock::now();
  return !call.abandoned();
}

absl::Status ForkQueue::CheckNoneAhead(Ticket ticket) const {
  const auto ahead = std::distance(waiting_.begin(), waiting_.lower_bound(ticket));
  if (ahead == 0 || BugPlanted("admission.jump_the_queue")) return absl::OkStatus();
  return WithRetry(Refuse(v1::Error::OVERLOADED,
                          "the fleet is full, and {} earlier fork{} waiting for room. Try again "
                          "later, or let this one wait its turn for longer, with `wait`",
                          ahead, ahead == 1 ? " is" : "s are"),
                   {.after = retry_after_, .could_fit = true});
}

}  // namespace coppice
