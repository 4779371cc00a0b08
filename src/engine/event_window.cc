#include "engine/event_window.h"

#include "base/units.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A small event costs the loop as much as copying this much does. So at most 64 can be queued.
constexpr uint64_t kEventCostBytes = 16_KiB;
constexpr uint64_t kWindowBytes = 1_MiB;
// About 10,000 events a second, which is twice what a live cluster can send, or 1 GB.
constexpr WallDuration kTimePerEvent = 100us;
constexpr WallDuration kTimePerByte = 1ns;
constexpr WallDuration kBurst = 100ms;
constexpr WallDuration kRetry = 1ms;

}  // namespace

void EventWindow::NoteSending(engine::Event& event, WallTime now) {
  const int64_t bytes = event.ByteSizeLong();
  sent_ += kEventCostBytes + bytes;
  if (sent_ - asked_at_ >= kWindowBytes / 4) event.set_acknowledge(asked_at_ = sent_);
  paid_until_ = std::max(paid_until_, now - kBurst) + kTimePerEvent + bytes * kTimePerByte;
}

void EventWindow::Acknowledge(uint64_t acknowledged) {
  if (acknowledged > acknowledged_) acknowledged_ = acknowledged;
}

std::optional<WallTime> EventWindow::ClosedUntil(WallTime now) const {
  if (unacknowledged_bytes() < kWindowBytes && paid_until_ <= now) return std::nullopt;
  return std::max(paid_until_, now + kRetry);
}

uint64_t EventWindow::unacknowledged_bytes() const {
  return sent_ - std::min(sent_, acknowledged_.load());
}

}  // namespace coppice
