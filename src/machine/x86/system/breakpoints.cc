#include "machine/x86/system/breakpoints.h"

namespace coppice::x86 {

Breakpoints::Breakpoints(const SystemState& system) {
  enum Condition { kFetch, kWrite, kPort, kReadOrWrite };  // Ports need a bit that cr4 lacks.
  constexpr uint64_t kBytesByLength[] = {1, 2, 8, 4};
  for (unsigned i = 0; i < points_.size(); ++i) {
    if ((system.dr7 >> 2 * i & 3) == 0) continue;
    const uint64_t condition = system.dr7 >> (16 + 4 * i) & 3;
    const uint64_t length = system.dr7 >> (18 + 4 * i) & 3;
    const uint64_t bytes = condition == kFetch ? 1 : kBytesByLength[length];
    points_[i] = {.address = system.breakpoints[i] & -bytes,
                  .bytes = bytes,
                  .traps_fetches = condition == kFetch,
                  .traps_reads = condition == kReadOrWrite,
                  .traps_writes = condition == kWrite || condition == kReadOrWrite};
  }
}

uint8_t Breakpoints::MetBy(Access access, uint64_t address, uint64_t bytes) const {
  uint8_t met = 0;
  for (unsigned i = 0; i < points_.size(); ++i) {
    const Point& point = points_[i];
    const bool traps = access == Access::kFetch  ? point.traps_fetches
                       : access == Access::kRead ? point.traps_reads
                                                 : point.traps_writes;
    if (traps && (point.address - address < bytes || address - point.address < point.bytes))
      met |= 1 << i;
  }
  return met;
}

WatchedBus::WatchedBus(Cpu& cpu, const Breakpoints& breakpoints)
    : cpu_(cpu), breakpoints_(breakpoints), bus_(cpu.ExchangeBus(*this)) {}

WatchedBus::~WatchedBus() { cpu_.ExchangeBus(bus_); }

const std::byte* WatchedBus::FindForRead(uint64_t address) {
  return breakpoints_.AreOnPage(Access::kRead, address) ? nullptr : bus_.FindForRead(address);
}

std::byte* WatchedBus::FindForWrite(uint64_t address) {
  return breakpoints_.AreOnPage(Access::kWrite, address) ? nullptr : bus_.FindForWrite(address);
}

bool WatchedBus::Read(uint64_t address, std::span<std::byte> data) {
  if (!bus_.Read(address, data)) return false;
  Note(Access::kRead, address, data.size());
  return true;
}

bool WatchedBus::Write(uint64_t address, std::span<const std::byte> data) {
  if (!bus_.Write(address, data)) return false;
  Note(Access::kWrite, address, data.size());
  return true;
}

auto WatchedBus::BeginCopy(std::optional<uint64_t> source, uint64_t destination, size_t bytes)
    -> std::optional<Copy> {
  const bool is_watched = (source && breakpoints_.AreOnPage(Access::kRead, *source)) ||
                          breakpoints_.AreOnPage(Access::kWrite, destination);
  return is_watched ? Copy() : bus_.BeginCopy(source, destination, bytes);
}

void WatchedBus::Note(Access access, uint64_t address, uint64_t bytes) {
  // Whether an access to another page comes here depends on the TLB, so it must cost nothing.
  if (!breakpoints_.AreOnPage(access, address)) return;
  met_ |= breakpoints_.MetBy(access, address, bytes);
  cpu_.Stall();
}

}  // namespace coppice::x86
