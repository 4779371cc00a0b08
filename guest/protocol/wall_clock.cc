#include "protocol/wall_clock.h"

#include <sys/shm.h>
#include <sys/timex.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

namespace coppice::protocol {
namespace {

using std::chrono::microseconds;

constexpr key_t kKey = 0x636f'7070;  // "copp"
constexpr int64_t kSecondUs = 1'000'000;

// The kernel adds it in one step, so no time is lost between reading the clock and setting it.
bool Add(int64_t shift_us) {
  const int64_t fraction_us = (shift_us % kSecondUs + kSecondUs) % kSecondUs;
  timex request{.modes = ADJ_SETOFFSET,
                .time = {.tv_sec = (shift_us - fraction_us) / kSecondUs, .tv_usec = fraction_us}};
  return shift_us == 0 || adjtimex(&request) >= 0;
}

// An interruption between the two readings makes the lead seem less, so take the most of several.
int64_t LeadUs() {
  microseconds lead = microseconds::min();
  for (int attempt = 0; attempt < 5; ++attempt) {
    const auto wall = std::chrono::system_clock::now().time_since_epoch();
    const auto monotonic = std::chrono::steady_clock::now().time_since_epoch();
    lead = std::max(lead, std::chrono::duration_cast<microseconds>(wall - monotonic));
  }
  return lead.count();
}

}  // namespace

WallClock::WallClock() {
  void* const shared = shmat(shmget(kKey, sizeof(Record), IPC_CREAT | 0600), nullptr, 0);
  if (reinterpret_cast<intptr_t>(shared) != -1) record_ = static_cast<Record*>(shared);
}

void WallClock::ShiftTo(int64_t total_ns) {
  const int64_t total_us = total_ns / 1000;
  if (Add(total_us - record_->shift_us)) record_->shift_us = total_us;
}

void WallClock::Note() { record_->noted_lead_us = LeadUs(); }

void WallClock::RestoreNoted() {
  const int64_t noted_us = std::exchange(record_->noted_lead_us, 0);
  const int64_t error_us = noted_us - LeadUs();
  if (noted_us != 0 && std::abs(error_us) > 1000) Add(error_us);
}

}  // namespace coppice::protocol
