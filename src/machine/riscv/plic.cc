#include "machine/riscv/plic.h"

#include <bit>

namespace coppice::riscv {
namespace {

// The priorities come first, from offset zero.
enum Register : uint64_t {
  kPending = 0x1000,
  kEnabled = 0x2000,
  kThreshold = 0x200000,
  kClaim = 0x200004,
};

constexpr uint32_t kMaxPriority = 7;

}  // namespace

uint32_t Plic::Load(uint64_t offset, uint32_t lines) {
  switch (offset) {
    case kPending: return lines & ~claimed_;
    case kEnabled: return enabled_;
    case kThreshold: return threshold_;
    case kClaim: {
      const unsigned source = MostUrgent(lines);
      if (source != 0) claimed_ |= 1u << source;
      return source;
    }
    default: return offset / 4 < kSources ? priority_[offset / 4] : 0;
  }
}

void Plic::Store(uint64_t offset, uint32_t value) {
  switch (offset) {
    case kEnabled: enabled_ = value & ~1u; break;
    case kThreshold: threshold_ = value & kMaxPriority; break;
    case kClaim:
      if (value < kSources) claimed_ &= ~(1u << value);
      break;
    default:
      if (offset != 0 && offset / 4 < kSources) priority_[offset / 4] = value & kMaxPriority;
  }
}

unsigned Plic::MostUrgent(uint32_t lines) const {
  unsigned best = 0;
  uint64_t best_priority = threshold_;
  for (uint32_t waiting = lines & enabled_ & ~claimed_; waiting != 0; waiting &= waiting - 1) {
    const unsigned source = std::countr_zero(waiting);
    if (priority_[source] <= best_priority) continue;
    best = source;
    best_priority = priority_[source];
  }
  return best;
}

}  // namespace coppice::riscv
