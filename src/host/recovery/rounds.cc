#include "host/recovery/rounds.h"

#include <algorithm>

namespace coppice {

void Rounds::Wake(const std::string& id, Clock::time_point now) {
  resting_.erase(id);
  awake_[id] = now;
}

void Rounds::Rest(const std::string& id) {
  if (awake_.erase(id) != 0) resting_.insert(id);
}

void Rounds::Remove(const std::string& id) {
  awake_.erase(id);
  resting_.erase(id);
}

std::vector<std::string> Rounds::NextRound(Place& place) const {
  std::vector<std::string> ids;
  ids.reserve(awake_.size() + kRestingInRound);
  for (const auto& [id, woken] : awake_) ids.push_back(id);
  auto next = resting_.upper_bound(place.after);
  for (size_t left = std::min(resting_.size(), kRestingInRound); left > 0; --left) {
    if (next == resting_.end()) next = resting_.begin();
    ids.push_back(place.after = *next++);
  }
  return ids;
}

std::vector<std::string> Rounds::ListUndisturbedSince(Clock::time_point time) const {
  std::vector<std::string> ids;
  for (const auto& [id, woken] : awake_) {
    if (woken <= time) ids.push_back(id);
  }
  return ids;
}

}  // namespace coppice
