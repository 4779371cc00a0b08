#include "host/placement/fork_history.h"

#include <algorithm>

namespace coppice {
namespace {

constexpr size_t kForksPerFamily = 128;
constexpr size_t kFamilies = 64;
// Fewer may have been only the copies that set a task up or scored it.
constexpr size_t kFewestLifetimes = 8;

}  // namespace

void ForkHistory::Note(Family family, const std::string& cluster, const peer::Demand& attained,
                       double seconds_in_use) {
  if (seconds_in_use <= 0) return;
  Forks& forks = Touch(family);
  auto found = std::ranges::find(forks.latest, cluster, &Fork::cluster);
  if (found == forks.latest.end()) found = forks.latest.insert(found, {cluster});
  found->seconds_in_use = seconds_in_use;
  peer::Demand& peak = found->attained;
  peak.set_cores(attained.cores());
  peak.set_bytes(std::max(peak.bytes(), attained.bytes()));
  peak.set_disk_bytes(std::max(peak.disk_bytes(), attained.disk_bytes()));

  if (forks.latest.size() > kForksPerFamily) forks.latest.pop_front();
}

void ForkHistory::NoteEnd(Family family, double seconds_in_use) {
  std::deque<double>& lifetimes = Touch(family).lifetimes;
  lifetimes.push_back(seconds_in_use);
  if (lifetimes.size() > kForksPerFamily) lifetimes.pop_front();
}

ForkHistory::Forks& ForkHistory::Touch(Family family) {
  Forks& forks = families_[family];
  forks.noted_at = ++notes_;
  if (families_.size() > kFamilies) {
    families_.erase(std::ranges::min_element(
        families_, {}, [](const auto& entry) { return entry.second.noted_at; }));
  }
  return forks;
}

std::optional<double> ForkHistory::Lifetime(Family family) const {
  const auto found = families_.find(family);
  if (found == families_.end() || found->second.lifetimes.size() < kFewestLifetimes) {
    return std::nullopt;
  }
  double longest = std::ranges::max(found->second.lifetimes);
  for (const Fork& fork : found->second.latest) longest = std::max(longest, fork.seconds_in_use);
  return longest;
}

std::optional<peer::Demand> ForkHistory::Typical(Family family) const {
  const auto found = families_.find(family);
  if (found == families_.end() || found->second.latest.size() < 2) return std::nullopt;
  const auto mean = [&](double (peer::Demand::*amount)() const) {
    double largest = 0;
    double second = 0;
    for (const Fork& fork : found->second.latest) {
      second = std::max(second, std::min(largest, (fork.attained.*amount)()));
      largest = std::max(largest, (fork.attained.*amount)());
    }
    double sum = 0;
    double seconds = 0;
    for (const Fork& fork : found->second.latest) {
      sum += std::min((fork.attained.*amount)(), second) * fork.seconds_in_use;
      seconds += fork.seconds_in_use;
    }
    return sum / seconds;
  };
  peer::Demand typical;
  typical.set_cores(mean(&peer::Demand::cores));
  typical.set_bytes(mean(&peer::Demand::bytes));
  typical.set_disk_bytes(mean(&peer::Demand::disk_bytes));
  return typical;
}

}  // namespace coppice
