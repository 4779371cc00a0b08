#include "engine/meter.h"

#include <fcntl.h>

#include <cinttypes>

#include "base/thread_role.h"
#include "base/watchdog.h"
#include "engine/wall_clock.h"

namespace coppice {
namespace {

using std::chrono::milliseconds;

// The memory of pruned clusters is kept for later groups, until it has gone unneeded for this long.
// Giving it back breaks up huge pages, and a virtual host is slow to supply it again.
constexpr WallDuration kKeepSpares = std::chrono::minutes(5);
constexpr uint64_t kPrefaultStepBytes = 32_MiB;

FileDescriptor OpenStatm(int pid) {
  return FileDescriptor(::open(fmt::format("/proc/{}/statm", pid).c_str(), O_RDONLY | O_CLOEXEC));
}

uint64_t ResidentBytes(const FileDescriptor& statm) {
  char text[128] = {};
  uint64_t pages = 0;
  if (::pread(statm.get(), text, sizeof text - 1, 0) <= 0) return 0;
  return std::sscanf(text, "%*u %" SCNu64, &pages) == 1 ? pages * ::getpagesize() : 0;
}

uint64_t Less(uint64_t from, uint64_t taken) { return from - std::min(from, taken); }

}  // namespace

ResidentMemory::ResidentMemory()
    : engine_(OpenStatm(::getpid())), daemon_(OpenStatm(::getppid())) {}

uint64_t ResidentMemory::bytes() const { return ResidentBytes(engine_) + ResidentBytes(daemon_); }

Meter::Meter(Pool& pool, Budget& budget, CodeCache* code_cache, ResidentMemory resident)
    : pool_(pool), budget_(budget), code_cache_(code_cache), resident_(std::move(resident)) {
  Measure();
  measuring_ = std::jthread([this](const std::stop_token& stop) { KeepMeasuring(stop); });
  sparing_ = std::jthread([this](const std::stop_token& stop) { KeepSpares(stop); });
}

void Meter::Measure() {
  const uint64_t resident = resident_.bytes();
  const uint64_t pool_resident = pool_.resident_bytes();
  const uint64_t used = pool_.used_bytes();
  budget_.NoteUsage({.pool_bytes = used,
                     .other_bytes = Less(resident, pool_resident),
                     .spare_bytes = Less(pool_resident, used)});
}

void Meter::KeepMeasuring(const std::stop_token& stop) {
  TakeRole(ThreadRole::kPrompt);
  WatchThisThread("meter", SignOfLife::kCpuTime);
  while (!stop.stop_requested()) {
    Heartbeat();
    budget_.AwaitSpending(WallClock::now() + milliseconds(budget_.excess_bytes() > 0 ? 5 : 50));
    Measure();
    const Budget::Usage usage = budget_.usage();
    const uint64_t room = budget_.RoomForSpares(usage);
    if (usage.spare_bytes > room + 4_MiB) pool_.Trim(room - std::min(room / 2, 64_MiB));
  }
}

// A new group's first writes must not wait for the kernel to find and clear memory.
void Meter::KeepSpares(const std::stop_token& stop) {
  TakeRole(ThreadRole::kBackground);
  WallTime since = WallClock::now();
  uint64_t unneeded = 0;  // The least surplus since then.
  while (!stop.stop_requested()) {
    const Budget::Usage usage = budget_.usage();
    const uint64_t room = budget_.RoomForSpares(usage);
    const uint64_t wanted = std::min({room / 2, 16 * budget_.reserved_bytes(), 1_GiB});
    const WallTime now = WallClock::now();
    const uint64_t surplus = Less(usage.spare_bytes, wanted);
    unneeded = budget_.reserved_bytes() == 0 ? surplus : std::min(unneeded, surplus);

    if (budget_.reserved_bytes() == 0 || now - since > kKeepSpares) {
      if (unneeded > 8_MiB) pool_.Trim(usage.spare_bytes - unneeded);
      since = now;
      unneeded = UINT64_MAX;
    } else if (usage.spare_bytes + kPrefaultStepBytes / 4 < wanted) {
      pool_.Prefault(std::min(wanted, usage.spare_bytes + kPrefaultStepBytes));
      Measure();
      if (budget_.usage().spare_bytes > usage.spare_bytes) continue;
    }
    if (code_cache_ != nullptr) code_cache_->MoveToHugePages();
    std::this_thread::sleep_for(milliseconds(25));
  }
}

}  // namespace coppice
