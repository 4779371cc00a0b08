#pragma once

#include <atomic>
#include <memory>

#include "cluster/cluster.h"
#include "coppice/engine.pb.h"
#include "engine/wall_clock.h"
#include "pages/state_files.h"

namespace coppice {

// What it would cost to reach a point of history again: the CPU time spent along its lineage since
// the last cut that was saved. Saving a cut also lowers the cost of the cluster that it was taken
// from, and of those that were started from it.
class ReplayCost {
 public:
  // For a cluster that starts at this point.
  ReplayCost ForSibling() const { return {spent_, own_, std::make_shared<Mark>(Saved())}; }
  // For a cut of this cluster.
  ReplayCost ForCut() const { return {spent_, nullptr, std::make_shared<Mark>(Saved()), own_}; }

  ReplayCost() = default;
  void Add(WallDuration cpu) { spent_ += cpu; }
  WallDuration cost() const { return spent_ - Saved(); }

  // Of a cut. Thread-safe.
  void NoteSaved() const {
    for (Mark* mark : {own_.get(), source_.get()}) {
      if (mark != nullptr && mark->load() < spent_) mark->store(spent_);
    }
  }

 private:
  using Mark = std::atomic<WallDuration>;  // What `spent_` was at a saved cut.

  ReplayCost(WallDuration spent, std::shared_ptr<Mark> origin, std::shared_ptr<Mark> own,
             std::shared_ptr<Mark> source = nullptr)
      : spent_(spent),
        origin_(std::move(origin)),
        own_(std::move(own)),
        source_(std::move(source)) {}

  WallDuration Saved() const {
    return std::max(own_->load(), origin_ ? origin_->load() : WallDuration());
  }

  WallDuration spent_ = {};
  std::shared_ptr<Mark> origin_;  // Of the cut that a cluster started from.
  std::shared_ptr<Mark> own_ = std::make_shared<Mark>();
  std::shared_ptr<Mark> source_;  // Of the cluster that a cut was taken from.
};

// A cut, and what the engine knows of the history that led to it.
struct HeldCut {
  Cut cut;
  engine::Position position;
  ReplayCost replay_cost;
  // Of the cluster that it was taken from, and that one's nearest ancestors, who pay for its pages.
  std::vector<AccountId> accounts;
  Cluster::Inheritance inheritance;  // Only if it was taken for a fork.
  StateFiles diff;                   // Only while another host is fetching that.
  std::string user;                  // Of the cluster that it was taken from, if any.
};

inline std::vector<const PageTree*> TreesOf(const Cut& cut) {
  std::vector<const PageTree*> trees;
  for (const Cut::Member& member : cut.members) {
    trees.insert(trees.end(), {&member.machine.memory, &member.machine.disk});
  }
  if (cut.first_disk) trees.push_back(&*cut.first_disk);
  return trees;
}

}  // namespace coppice
