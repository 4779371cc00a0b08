#include <gtest/gtest.h>

#include <random>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"
#include "tree/needs.h"

namespace coppice::tree {
namespace {

// Inputs are ten nanoseconds apart, so a point of history is a count of them.
class Retention : public testing::Test, public JournalFixture {
 protected:
  static constexpr uint64_t kHistoryInputs = 5;
  using States = std::vector<std::string>;  // After each count of inputs.

  Retention() {
    const ClusterId root = Create();
    live_[root] = {"root"};
    ForkAt(root, 0);
    Drop(root);
  }

  void ForkAt(const ClusterId& parent, uint64_t inputs) {
    ForkRequest request = Request(parent, 1);
    request.cut = At(10 * inputs, inputs);
    request.settings.set_history_ns(10 * kHistoryInputs);
    const States& states = live_[parent];
    live_[Ok(journal->Fork(request)).members(0)].assign(states.data(), &states[inputs] + 1);
  }

  void Step(const ClusterId& id) {
    const std::string payload = std::to_string(next_payload_++);
    Give(id, payload);
    live_[id].push_back(live_[id].back() + " " + payload);
  }

  void Drop(const ClusterId& id) {
    Prune(id);
    live_.erase(id);
  }

  uint64_t Earliest(const ClusterId& id) const {
    return journal->Read([&](const Tree& tree) { return RetainedFrom(tree, *tree.Find(id)); })
        .second;
  }

  bool RebuildsAllThatIsRetained(const ClusterId& id) {
    Ok(journal->Sync());
    for (uint64_t inputs = Earliest(id); inputs < live_[id].size(); ++inputs) {
      const absl::StatusOr<ReplayPlan> recipe = journal->PlanReplay(id, At(10 * inputs, inputs));
      if (!recipe.ok() || Play(*recipe) != live_[id][inputs]) return false;
    }
    return true;
  }

  std::map<ClusterId, States> live_;
  int next_payload_ = 0;
};

TEST_F(Retention, CollectionSparesEveryRetainedPoint) {
  std::mt19937_64 random(TestSeed());
  std::vector<ClusterId> ids = {live_.begin()->first};  // In an order that the seed decides.
  for (int round = 0; round < 120; ++round) {
    const ClusterId id = ids[random() % ids.size()];
    const uint64_t earliest = Earliest(id);
    for (uint64_t steps = random() % 4; steps > 0; --steps) Step(id);
    const uint64_t now = live_[id].size() - 1;
    if (random() % 2 == 0) Save(id, live_[id].back());
    ASSERT_GE(Earliest(id), earliest);
    ASSERT_TRUE(Earliest(id) == earliest || Earliest(id) + kHistoryInputs <= now);

    if (random() % 8 == 0) {
      ForkAt(id, Earliest(id) + random() % (now - Earliest(id) + 1));
      for (const auto& [each, states] : live_) {
        if (std::ranges::count(ids, each) == 0) ids.push_back(each);
      }
    }
    if (ids.size() > 3) {
      Drop(id);
      std::erase(ids, id);
    }
    Ok(journal->Collect());
    ASSERT_TRUE(RebuildsAllThatIsRetained(ids[random() % ids.size()])) << "in round " << round;
  }
  EXPECT_TRUE(Ok(journal->Check()).empty());
}

TEST_F(Retention, KeepsFewCheckpointsHoweverManyAreTaken) {
  const ClusterId id = live_.begin()->first;
  for (int i = 0; i < 23; ++i) {
    Step(id);
    Save(id, live_[id].back());
    Ok(journal->Collect());
    EXPECT_LE(journal->ListStoreRoots().size(), 3);
  }
  EXPECT_EQ(Earliest(id), 15);
}

TEST_F(Retention, AncestorsInputsCanBeListedAfterTheirBlobsAndCheckpointsHaveGone) {
  const ClusterId parent = live_.begin()->first;
  Give(parent, "large", "blob");
  live_[parent].push_back("root large");
  Save(parent, "root large");
  ForkAt(parent, 1);
  Step(parent);
  Drop(parent);
  const ClusterId child = live_.begin()->first;
  Ok(journal->Collect());
  EXPECT_EQ(journal->ListStoreRoots(), std::vector<std::string>{"root large"});
  EXPECT_EQ(CountKeys(keys::kInputs), 1);
  EXPECT_EQ(Ok(journal->ReadInputs(child, 0, 1)).at(0).cluster, parent);

  for (const uint64_t milestone : {1, 2, 3}) {
    while (Ok(journal->Horizon(child)).inputs() < milestone * kRetainedInputs) Give(child, "");
    Save(child, "later");
  }
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kInputs), kRetainedInputs);
  EXPECT_EQ(Ok(journal->ReadInputs(child, 0, 3 * kRetainedInputs)).size(), kRetainedInputs);
}

TEST_F(Retention, ThatFailsIfTheCollectorIgnoresIt) {
  const ClusterId id = live_.begin()->first;
  Step(id);
  Save(id, live_[id].back());
  const PlantedBug bug("journal.retain_nothing");
  Ok(journal->Collect());
  EXPECT_FALSE(RebuildsAllThatIsRetained(id));
}

}  // namespace
}  // namespace coppice::tree
