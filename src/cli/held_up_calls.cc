#include "cli/held_up_calls.h"

namespace coppice::cli {
namespace {

constexpr HeldUpCalls::Clock::duration kShortestLapse = std::chrono::milliseconds(1500);
constexpr HeldUpCalls::Clock::duration kLongestBacklog = std::chrono::seconds(10);
constexpr int kMostPiecesAhead = 512;
constexpr int kDrainingPieces = 256;  // By then, all that a blocked sender's kernel held has come.

}  // namespace

void HeldUpCalls::NoteProbe() {
  const Lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  late_until_ = now + LateFor();
  probed_at_ = now;
}

void HeldUpCalls::NoteConnection(uint16_t port) {
  const Lock lock(mutex_);
  CallState& call = calls_[port];
  call = {.asked_late = IsLate(), .pieces_ahead = call.pieces_ahead};
}

void HeldUpCalls::NoteTraffic(uint16_t port, RemoteTask::Traffic traffic) {
  const Lock lock(mutex_);
  CallState& call = calls_[port];
  switch (traffic) {
    case RemoteTask::Traffic::kInputWithRoom: writing_since_[port] = Clock::now(); break;
    case RemoteTask::Traffic::kInput:
      call.is_unanswered = false;
      if (call.pieces_ahead > 0) {
        --call.pieces_ahead;
        --pieces_ahead_;
      }
      break;
    case RemoteTask::Traffic::kInputWasTaken: EndWrite(port); break;
    case RemoteTask::Traffic::kEndOfInput:
      if (call.draining_pieces > 0 && call.has_ended_its_side && call.is_unanswered) {
        Fail(call);  // It may have given up on sending.
      }
      call.is_unanswered = false;
      call.ended_by_choice = !IsLate();
      break;
    // A server's clock runs on in a lapse, even if the guest's does not.
    case RemoteTask::Traffic::kInputFailed:
      if (call.is_unanswered && IsLate()) Fail(call);
      break;
    case RemoteTask::Traffic::kOutputAfterHangUp:
      if (!call.ended_by_choice && IsLate()) Fail(call);
      break;
    case RemoteTask::Traffic::kOutput:
      call.began_late = call.began_late.value_or(call.asked_late || IsLate());
      --call.draining_pieces;
      call.is_unanswered = true;
      call.asked_late = IsLate();
      if (call.asked_late && call.waited_in_vain) Fail(call);  // Its report overtook it.
      break;
    case RemoteTask::Traffic::kLargeOutput:
      if (IsLate()) call.draining_pieces = kDrainingPieces;
      break;
    case RemoteTask::Traffic::kEndOfOutput: call.has_ended_its_side = true; break;
  }
}

void HeldUpCalls::NoteReport(uint16_t report, uint16_t port) {
  const Lock lock(mutex_);
  CallState& call = calls_[port];
  call.waited_in_vain = true;
  if (call.asked_late || (report == kMissedBytes && IsLate())) Fail(call);
}

void HeldUpCalls::NoteEnd(uint16_t port) {
  const Lock lock(mutex_);
  calls_[port].is_unanswered = false;
  pieces_ahead_ -= std::exchange(calls_[port].pieces_ahead, 0);
  EndWrite(port);
}

void HeldUpCalls::Close() {
  const Lock lock(mutex_);
  for (auto& [port, call] : calls_) {
    const bool came_late = call.began_late == true || call.draining_pieces > 0;
    const bool is_held_up =
        (came_late && call.is_unanswered) || (writing_since_.contains(port) && IsLate());
    if (is_held_up && call.has_ended_its_side) Fail(call);
  }
}

bool HeldUpCalls::IsInDoubt(uint16_t port) {
  const Lock lock(mutex_);
  return calls_[port].asked_late || IsLate();
}

HeldUpCalls::Clock::duration HeldUpCalls::Backlog() {
  const Lock lock(mutex_);
  return LateFor();
}

bool HeldUpCalls::MayReadAhead(uint16_t port) {
  const Lock lock(mutex_);
  if (!IsLate() || pieces_ahead_ >= kMostPiecesAhead) return false;
  ++pieces_ahead_;
  ++calls_[port].pieces_ahead;
  return true;
}

HeldUpCalls::Clock::duration HeldUpCalls::LateFor() const {
  const Clock::time_point now = Clock::now();
  Clock::duration gap = now - probed_at_;
  for (const auto& [port, since] : writing_since_) gap = std::max(gap, now - since);
  return std::max(gap < kShortestLapse ? Clock::duration() : std::min(gap, kLongestBacklog),
                  late_until_ - now);
}

void HeldUpCalls::EndWrite(uint16_t port) {
  const Clock::time_point now = Clock::now();
  late_until_ = now + LateFor();
  writing_since_.erase(port);
}

void HeldUpCalls::Fail(CallState& call) const {
  if (!std::exchange(call.has_failed, true)) on_failure_();
}

}  // namespace coppice::cli
