#include "host/placement/checkups.h"

#include <algorithm>

#include "base/units.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Five failures make a host sick. So one is found in about five seconds.
constexpr auto kCpuCheckLasts = 500ms;
constexpr auto kRestWhenSuspected = 500ms;
constexpr auto kUsualRest = 2s;

// Timers are of random lengths, so that they cannot fall in step with pauses that recur.
constexpr int kShortestTimerMs = 40;
constexpr int kLongestTimerMs = 100;
constexpr auto kUsualLateness = 10ms;  // Of a timer, on a machine whose cores are all busy.
constexpr double kMostPausedPart = 0.2;
// Placement already gives a host less for what is stolen. Beyond this, groups wait for it anyway.
constexpr double kMostStolenPart = 0.3;

// Both ways, this takes a gigabit link a millisecond, and one of 10 Mbit/s over the limit.
constexpr size_t kEchoBytes = 64_KiB;
// A lost packet delays a small call by TCP's timeout. A link that loses a tenth shows it in so
// many.
constexpr int kEmptyEchoes = 8;
constexpr auto kLongestEcho = 100ms;
constexpr auto kLongestSync = 250ms;

}  // namespace

void Checkups::CheckCpu() {
  const WallClock::time_point began = clock_.Now();
  WallClock::duration paused = {};
  while (clock_.Now() < began + kCpuCheckLasts) {
    const auto timer = 1ms * absl::Uniform(random_, kShortestTimerMs, kLongestTimerMs);
    const WallClock::time_point late = clock_.Now() + timer + kUsualLateness;
    clock_.Sleep(timer);
    paused += std::max<WallClock::duration>(clock_.Now() - late, 0s);
  }
  const WallClock::time_point now = clock_.Now();
  diagnosis_.NoteCheck(Sickness::kPauses, paused > kMostPausedPart * (now - began), now);
  diagnosis_.NoteCheck(Sickness::kStolenCpu, surroundings_.stolen_part() > kMostStolenPart, now);
}

// The empty echoes go first, so that no bytes are added to a link that has a queue already.
bool Checkups::IsPrompt(const std::string& witness) const {
  for (int i = 0; i < kEmptyEchoes; ++i) {
    if (!surroundings_.echoes(witness, 0, kLongestEcho)) return false;
  }
  return surroundings_.echoes(witness, kEchoBytes, kLongestEcho);
}

void Checkups::CheckLink() {
  const std::vector<std::string> witnesses = surroundings_.witnesses();
  const auto is_prompt = [this](const std::string& witness) { return IsPrompt(witness); };
  NoteAndRest(Sickness::kLink, !witnesses.empty() && std::ranges::none_of(witnesses, is_prompt));
}

void Checkups::CheckDisk() {
  const WallClock::time_point began = clock_.Now();
  surroundings_.sync_disk();
  NoteAndRest(Sickness::kDisk, clock_.Now() - began > kLongestSync);
}

void Checkups::NoteAndRest(Sickness sickness, bool has_failed) {
  diagnosis_.NoteCheck(sickness, has_failed, clock_.Now());
  const bool is_suspected = diagnosis_.IsSuspected(sickness, clock_.Now());
  const WallClock::duration rest =
      is_suspected ? WallClock::duration(kRestWhenSuspected) : kUsualRest;
  // A link that drops at a steady beat must not always be checked in the same part of it.
  clock_.Sleep(std::chrono::round<WallClock::duration>(rest * absl::Uniform(random_, 0.5, 1.5)));
}

}  // namespace coppice
