#include "tree/turns.h"

#include <algorithm>
#include <tuple>

#include "tree/etcd_call.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

// Writes that were on their way may beat the holder once more. It then catches up, and commits.
constexpr int kCommitsInTurn = 4;
constexpr std::chrono::milliseconds kShortestTurn{1000};
constexpr std::chrono::milliseconds kLongestTurn = kCommitsInTurn * kEtcdTimeout;

// Zero if the lease under which the host asked for its turn has ended.
int64_t RevisionOfTurn(const Tree& tree, const std::string& host) {
  const int64_t leased = tree.RevisionOf(keys::Of(keys::kAlive, host));
  const int64_t asked = tree.RevisionOf(keys::Of(keys::kTurns, host));
  return leased != 0 && leased < asked ? asked : 0;
}

bool WritesKeyOf(const Writes& writes, const Turn& turn) {
  const auto writes_key = [&](const std::string& key) {
    return writes.puts.contains(key) || writes.Deletes(key);
  };
  const auto puts_under = [&](const std::string& prefix) { return writes.PutsUnder(prefix); };
  return std::ranges::any_of(turn.keys(), writes_key) ||
         std::ranges::any_of(turn.prefixes(), puts_under);
}

}  // namespace

Turn Turns::For(const Writes& lost, int64_t since_revision, Clock::duration commit) {
  Turn turn;
  turn.set_since_revision(since_revision);
  const auto needed = duration_cast<std::chrono::milliseconds>(kCommitsInTurn * commit);
  turn.set_longest_ms(std::clamp(needed, kShortestTurn, kLongestTurn).count());
  for (const auto& [key, revision] : lost.expected) turn.add_keys(key);
  for (const auto& [prefix, revision] : lost.expected_under) turn.add_prefixes(prefix);
  return turn;
}

std::vector<Turns::Held> Turns::ListOldestFirst(const Tree& tree) const {
  std::vector<Held> held;
  for (const auto& [host, turn] : tree.turns()) {
    const int64_t revision = RevisionOfTurn(tree, host);
    const auto passed = passed_over_.find(host);
    const bool was_passed_over = passed != passed_over_.end() && passed->second == revision;
    if (host != host_ && revision != 0 && !was_passed_over) held.push_back({host, revision, turn});
  }
  std::ranges::stable_sort(held, {}, [](const Held& each) { return each.turn.since_revision(); });
  return held;
}

bool Turns::Follow(const Tree& tree, Clock::time_point now) {
  std::vector<Held> held = ListOldestFirst(tree);
  if (!held.empty() && held[0].revision == oldest_revision_ &&
      now - oldest_since_ > std::chrono::milliseconds(held[0].turn.longest_ms())) {
    passed_over_[held[0].host] = held[0].revision;
    held.erase(held.begin());
  }
  if (!held.empty() && held[0].revision != oldest_revision_) {
    oldest_revision_ = held[0].revision;
    oldest_since_ = now;
  }
  const bool is_same = std::ranges::equal(held, held_, {}, &Held::revision, &Held::revision);
  held_ = std::move(held);
  return !is_same;
}

bool Turns::MustWait(const Writes& writes, int64_t since_revision) const {
  return std::ranges::any_of(held_, [&](const Held& each) {
    const int64_t its_since = each.turn.since_revision();
    return std::tie(its_since, each.host) < std::tie(since_revision, host_) &&
           WritesKeyOf(writes, each.turn);
  });
}

bool HasTurnOn(const Tree& tree, const std::string& key) {
  return std::ranges::any_of(tree.turns(), [&](const auto& each) {
    return RevisionOfTurn(tree, each.first) != 0 && std::ranges::count(each.second.keys(), key) > 0;
  });
}

}  // namespace coppice::tree
