#include "host/blobs/location_hints.h"

#include <algorithm>
#include <cstring>

namespace coppice {
namespace {

// The branches of one borrowed cut name some hundreds of thousands of blobs.
constexpr size_t kSlots = 1 << 22;

size_t SlotFor(const Hash& hash) {
  uint32_t bits = 0;
  std::memcpy(&bits, hash.data(), sizeof bits);
  return bits % kSlots;
}

}  // namespace

void LocationHints::Note(std::span<const Hash> hashes, const std::string& host) {
  const Lock lock(mutex_);
  const size_t place = std::ranges::find(hosts_, host) - hosts_.begin();
  if (place > UINT16_MAX) return;
  if (place == hosts_.size()) hosts_.push_back(host);
  slots_.resize(kSlots);
  for (const Hash& hash : hashes) slots_[SlotFor(hash)] = place;
}

std::string LocationHints::Guess(const Hash& hash) const {
  const Lock lock(mutex_);
  return slots_.empty() ? "" : hosts_[slots_[SlotFor(hash)]];
}

}  // namespace coppice
