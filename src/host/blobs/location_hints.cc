#include "host/blobs/location_hints.h"

#include <algorithm>
#include <cstring>

namespace coppice {
namespace {

// The branches of one borrowed cut name some hundreds of thousands of blobs.
constexpr size_t kSlots = 1 << 21;

size_t SlotFor(const Hash& hash) {
  uint32_t bits = 0;
  std::memcpy(&bits, hash.data(), sizeof bits);
  return bits % kSlots;
}

uint16_t TagOf(const Hash& hash) {
  uint16_t bits = 0;
  std::memcpy(&bits, &hash[sizeof(uint32_t)], sizeof bits);
  return bits;
}

}  // namespace

void LocationHints::Note(std::span<const Hash> hashes, const std::string& host) {
  const Lock lock(mutex_);
  const size_t place = std::ranges::find(hosts_, host) - hosts_.begin();
  if (place > UINT16_MAX) return;
  if (place == hosts_.size()) hosts_.push_back(host);
  slots_.resize(kSlots);
  for (const Hash& hash : hashes) {
    slots_[SlotFor(hash)] = {static_cast<uint16_t>(place), TagOf(hash)};
  }
}

std::string LocationHints::Guess(const Hash& hash) const {
  const Lock lock(mutex_);
  if (slots_.empty()) return "";
  const Slot slot = slots_[SlotFor(hash)];
  return slot.tag == TagOf(hash) ? hosts_[slot.host] : "";
}

}  // namespace coppice
