#include "host/transfer/patch_queue.h"

#include <algorithm>
#include <tuple>

#include "pages/patch.h"

namespace coppice {
namespace {

// What is left of a fault's weight after each slice.
constexpr double kFaultDecay = 0.75;

}  // namespace

PatchQueue::PatchQueue(const std::vector<engine::Patched>& changed,
                       std::vector<absl::flat_hash_set<uint64_t>> sent)
    : sent_(std::move(sent)), recent_faults_(changed.size()) {
  int longest = 0;
  for (const engine::Patched& list : changed) longest = std::max(longest, list.places_size());
  for (int first = 0; first < longest; first += kPlacesInSlice) {
    for (int machine = 0; machine < std::ssize(changed); ++machine) {
      const auto& places = changed[machine].places();
      const auto& prefixes = changed[machine].hash_prefixes();
      const int end = std::min({places.size(), prefixes.size(), first + kPlacesInSlice});
      if (end <= first) continue;
      queued_.push_back({{machine, {places.begin() + first, places.begin() + end}},
                         {prefixes.begin() + first, prefixes.begin() + end}});
      std::ranges::sort(queued_.back().hash_prefixes);
    }
  }
}

void PatchQueue::NoteFault(uint32_t hash_prefix) {
  for (Queued& queued : queued_) {
    if (!std::ranges::binary_search(queued.hash_prefixes, hash_prefix)) continue;
    ++queued.faults;
    ++recent_faults_[queued.slice.machine];
  }
}

std::optional<PatchQueue::Slice> PatchQueue::Pop() {
  const auto next = std::ranges::max_element(queued_, {}, [this](const Queued& each) {
    return std::tuple(!each.slice.places.empty(), each.faults, recent_faults_[each.slice.machine]);
  });
  if (next == queued_.end() || next->slice.places.empty()) return std::nullopt;
  for (double& faults : recent_faults_) faults *= kFaultDecay;

  Slice slice{.machine = next->slice.machine};
  absl::flat_hash_set<uint64_t>& sent = sent_[slice.machine];
  for (const uint64_t bits : std::exchange(next->slice.places, {})) {
    for (NodePlace place{bits}; place.level() < kLevels && sent.insert(place.bits).second;
         place = place.parent()) {
      slice.places.push_back(place.bits);
    }
  }
  return slice;
}
static_assert(size_t{PatchQueue::kPlacesInSlice} * kLevels <= kMaxPlacesInPatch);

}  // namespace coppice
