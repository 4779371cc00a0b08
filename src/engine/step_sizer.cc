#include "engine/step_sizer.h"

#include <algorithm>
#include <utility>

namespace coppice {
namespace {

constexpr WallDuration kSlowStep = std::chrono::milliseconds(1);
constexpr GuestDuration kShortestStep = GuestDuration(100);
constexpr GuestDuration kStepAfterVisit = std::chrono::microseconds(2);
// Clearing a page takes a guest over 500 ns, so ordinary work never comes near this rate.
constexpr GuestDuration kStormPageEvery = GuestDuration(50);
// More than one fault brings in by reading ahead.
constexpr uint64_t kStormPages = 1024;

}  // namespace

void StepSizer::Note(int member, const Run& run) {
  cost_[member] += run.cost;
  latest_ = std::max(latest_, run.to);
  uint64_t& pages = storm_pages_[member];
  const uint64_t calm_pages = (run.to - run.from) / kStormPageEvery;
  pages = std::min(std::max(pages + run.pages, calm_pages) - calm_pages, kStormPages);
  if (pages == kStormPages) stormy_until_ = latest_ + kStormMemory;
}

void StepSizer::NoteVisit() { longest_ = std::min(longest_, kStepAfterVisit); }

// Steps that are slow for any other reason, such as a disk, are shortened in proportion.
StepSizer::Limits StepSizer::Next(GuestDuration window, bool is_live) {
  const WallDuration cost = std::ranges::max(std::exchange(cost_, {}));
  const GuestDuration last = std::min(longest_, window);
  if (cost > kSlowStep) {
    longest_ = std::max(last * kSlowStep.count() / (2 * cost.count()), kShortestStep);
  } else if (cost > WallDuration() && cost < kSlowStep / 4) {
    longest_ = last * (cost < kSlowStep / 16 ? 8 : 2);
  }
  if (is_stormy()) return {.alone = longest_, .shared = kStormStep};
  if (stormy_until_ != GuestTime()) return {.alone = longest_, .shared = kStepOnceStormed};
  return {.alone = longest_, .shared = is_live ? kLongestSharedStep : kLongestSharedStepIfStepped};
}

}  // namespace coppice
