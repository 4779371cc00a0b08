#include "machine/x86/system/io_apic.h"

#include <bit>
#include <utility>

namespace coppice::x86 {
namespace {

enum Offset : uint64_t { kSelect = 0x00, kWindow = 0x10, kEndOfInterrupt = 0x40 };
// What the window shows. Each entry is two of these.
enum Register : unsigned { kId = 0, kVersion = 1, kFirstEntry = 0x10 };

// Bits of an entry, above its vector.
constexpr uint64_t kInService = 1 << 14;
constexpr uint64_t kLevelTriggered = 1 << 15;
constexpr uint64_t kMasked = 1 << 16;
constexpr uint64_t kWritable = 0xff00'0000'0001'afff;

}  // namespace

IoApic::IoApic() { entries_.fill(kMasked); }

uint32_t IoApic::Load(uint64_t offset) const {
  if (offset != kWindow) return offset == kSelect ? selected_ : 0;
  if (selected_ == kId) return uint32_t{id_} << 24;
  if (selected_ == kVersion) return (kPins - 1) << 16 | 0x20;
  const unsigned half = selected_ - kFirstEntry;
  return half / 2 < kPins ? entries_[half / 2] >> half % 2 * 32 : 0;
}

void IoApic::Store(uint64_t offset, uint32_t value) {
  if (offset == kSelect) selected_ = value & 0xff;
  if (offset == kEndOfInterrupt) EndInterrupt(value);
  if (offset != kWindow) return;
  if (selected_ == kId) id_ = value >> 24 & 15;

  const unsigned half = selected_ - kFirstEntry, shift = half % 2 * 32;
  if (half / 2 >= kPins) return;
  uint64_t& entry = entries_[half / 2];
  const uint64_t mask = kWritable & uint64_t{UINT32_MAX} << shift;
  entry = (entry & ~mask) | (uint64_t{value} << shift & mask);
  if (!(entry & kLevelTriggered)) entry &= ~kInService;
}

void IoApic::EndInterrupt(uint8_t vector) {
  for (uint64_t& entry : entries_) {
    if (static_cast<uint8_t>(entry) == vector) entry &= ~kInService;
  }
}

void IoApic::Route(uint32_t lines, absl::FunctionRef<LocalApic&(uint8_t id)> apic_of) {
  const uint32_t risen = lines & ~std::exchange(lines_, lines);
  for (; lines != 0; lines &= lines - 1) {
    const unsigned pin = std::countr_zero(lines);
    uint64_t& entry = entries_[pin];
    const bool by_level = entry & kLevelTriggered;
    if ((entry & (kMasked | kInService)) || !(by_level || (risen >> pin & 1))) continue;
    if (by_level) entry |= kInService;
    apic_of(entry >> 56).Request(entry, by_level);
  }
}

}  // namespace coppice::x86
