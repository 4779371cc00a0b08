#include "host/fleet/suspicions.h"

#include <algorithm>
#include <utility>

#include "tree/keys.h"

namespace coppice {
namespace {

// Whatever has held this host up for so long may have held up the accused, or its refutation.
constexpr std::chrono::milliseconds kLongestGapBetweenLooks{250};

// More than a quarter of the hosts, and more than one, are more likely slow than gone.
bool AreManyMissing(const tree::Tree& tree) {
  size_t missing = tree.accused().size();
  for (const std::string& owner : tree.Owners()) missing += tree.IsAlive(owner) ? 0 : 1;
  return missing > std::max<size_t>(tree.hosts().size() / 4, 1);
}

}  // namespace

std::vector<Suspicions::Accusation> Suspicions::Look(const tree::Tree& tree, Time now) {
  const bool was_held_up = now - std::exchange(last_look_, now) > kLongestGapBetweenLooks;
  std::erase_if(spared_until_, [&](const auto& entry) { return entry.second <= now; });
  for (const auto& [host, pending] : pending_) {
    if (!tree.IsAlive(host)) spared_until_[host] = now + kSparedAfterFailover;
  }
  std::erase_if(pending_, [&](const auto& entry) { return !tree.accused().contains(entry.first); });

  std::vector<Accusation> overdue;
  for (const std::string& host : tree.accused()) {
    const int64_t revision = tree.RevisionOf(tree::keys::Of(tree::keys::kAccused, host));
    Pending& pending = pending_[host];
    if (pending.revision != revision || was_held_up) pending = {revision, now};
    if (now < pending.since + kTimeToRefute || spared_until_.contains(host)) continue;
    if (!AreManyMissing(tree)) overdue.push_back({host, revision});
  }
  return overdue;
}

bool Suspicions::IsInDoubt(const std::string& host, Time now) const {
  const auto found = pending_.find(host);
  return found != pending_.end() && now >= found->second.since + kTimeToDoubt;
}

}  // namespace coppice
