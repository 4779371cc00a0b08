#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

// A transaction fails if a key that it expects has been written since it was planned. Turns keep
// that from happening to one request again and again.
//
// For example, host a protects a group that b and c own, so it expects their stamps. They keep
// forking other clusters, and a loses twice. It then records a Turn, which names those stamps and
// the revision at which its request began. Hosts b and c hold back each later request that would
// write one of those keys, and go on with the rest. Host a commits, and ends its turn in the same
// transaction.
//
// A request waits only for older ones, so hosts never wait for each other in a circle, and each
// request is the oldest in the end. Turns decide only who goes first. The comparisons keep every
// write right, so it is safe to pass over a holder that has died or takes too long.
//
// This class is one host's view of the others' turns. It is not thread-safe.
class Turns {
 public:
  using Clock = std::chrono::steady_clock;

  explicit Turns(std::string host) : host_(std::move(host)) {}

  // The turn for a transaction that has lost. `commit` is how long the last one took.
  static Turn For(const Writes& lost, int64_t since_revision, Clock::duration commit);

  // Takes in the tree's turns, and passes over one that has been the oldest for its whole time.
  // Returns whether those that count have changed.
  bool Follow(const Tree& tree, Clock::time_point now);
  bool are_any() const { return !held_.empty(); }
  // Whether `writes` could make an older request lose.
  bool MustWait(const Writes& writes, int64_t since_revision) const;

 private:
  struct Held {
    std::string host;
    int64_t revision = 0;  // Of its record.
    Turn turn;
  };

  std::vector<Held> ListOldestFirst(const Tree& tree) const;

  const std::string host_;
  std::vector<Held> held_;
  int64_t oldest_revision_ = 0;
  Clock::time_point oldest_since_;
  std::map<std::string, int64_t> passed_over_;  // By host, the revision of its record.
};

// Whether the turn of some live host names this key.
bool HasTurnOn(const Tree& tree, const std::string& key);

}  // namespace coppice::tree
