#include "tree/splice.h"

#include <gmock/gmock.h>

#include <random>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SpliceTest : public testing::Test, public JournalFixture {
 protected:
  // Forks the cluster, prunes it, and returns its child.
  ClusterId Succeed(const ClusterId& parent, uint64_t history_ns = 0) {
    ForkRequest request = Request(parent, 1);
    request.settings.set_history_ns(history_ns);
    Ok(journal->Fork(request));
    Prune(parent);
    return request.members[0].id;
  }
  ClusterId Succeed(ClusterId id, int generations, const std::string& input) {
    for (int i = 0; i < generations; ++i) {
      if (!input.empty()) Give(id, input);
      id = Succeed(id);
    }
    return id;
  }

  // After a collection, from the cluster up to its root.
  std::vector<uint64_t> Generations(const ClusterId& id) {
    Ok(journal->Collect());
    Ok(journal->Collect());  // A removal may have left a node with only one child.
    EXPECT_THAT(Ok(journal->Check()), IsEmpty());
    return journal->Read([&](const Tree& tree) {
      std::vector<uint64_t> generations;
      for (const Node* node = tree.Find(id); node != nullptr; node = tree.Find(node->parent_id())) {
        generations.push_back(node->generation());
      }
      return generations;
    });
  }

  const ClusterId root = Create();
};

TEST_F(SpliceTest, AncestorsWithoutInputsGoEvenIfAReplayPassesThem) {
  Give(root, "a");
  const ClusterId last = Succeed(root, 200, "");
  const Node before = Ok(journal->Get(last));
  EXPECT_THAT(Generations(last), ElementsAre(200, 199, 1, 0));
  EXPECT_EQ(Ok(journal->Get(last)).SerializeAsString(), before.SerializeAsString());
  EXPECT_EQ(Rebuild(last), "root a");

  Prune(last);
  Ok(journal->Collect());
  for (const auto prefix : {keys::kNodes, keys::kInputs, keys::kHorizons, keys::kCheckpoints}) {
    EXPECT_EQ(CountKeys(prefix), 0) << prefix;
  }
}

TEST_F(SpliceTest, ARecursivePruneOfASplicedAncestorTakesItsDescendants) {
  const ClusterId first = Succeed(Fork(root)[0], 3, "");
  const ClusterId middle = Succeed(first, 3, "");
  EXPECT_THAT(Generations(middle), ElementsAre(7, 6, 1, 0));
  const ClusterId last = Succeed(middle, 3, "");
  EXPECT_THAT(Generations(last), ElementsAre(10, 9, 1, 0));

  const ClusterId unknown = NewClusterId();
  EXPECT_THAT(Ok(journal->Prune({&unknown, 1}, {.recursive = true})), IsEmpty());
  EXPECT_THAT(Ok(journal->Prune({&first, 1}, {})), IsEmpty());
  EXPECT_THAT(Ok(journal->Prune({&first, 1}, {.recursive = true})), ElementsAre(last));
}

TEST_F(SpliceTest, ARecursivePruneOfAnAncestorThatIsForgottenIsRefused) {
  const ClusterId forgotten = Succeed(Fork(root)[0], 3, "");
  const ClusterId listed = Succeed(forgotten, 100, "");
  const ClusterId last = Succeed(listed, 200, "");
  EXPECT_THAT(Generations(last), ElementsAre(304, 303, 1, 0));
  EXPECT_TRUE(absl::IsNotFound(journal->Prune({&forgotten, 1}, {.recursive = true}).status()));
  EXPECT_THAT(Ok(journal->Prune({&listed, 1}, {.recursive = true})), ElementsAre(last));
}

TEST_F(SpliceTest, AncestorsWithInputsGoOnceACheckpointHasReplacedThem) {
  ClusterId last = Succeed(root, 5, "a");
  EXPECT_THAT(Generations(last), ElementsAre(5, 4, 3, 2, 1, 0));
  Save(last, "saved");
  last = Succeed(last, 2, "b");
  EXPECT_THAT(Generations(last), ElementsAre(7, 6, 5, 1, 0));
  EXPECT_EQ(Rebuild(last), "saved b b");
}

TEST_F(SpliceTest, ThatFailsIfNeededInputsAreIgnored) {
  const ClusterId last = Succeed(root, 5, "a");
  const PlantedBug bug("journal.splice_needed_inputs");
  Ok(journal->Collect());
  EXPECT_TRUE(absl::IsDataLoss(journal->PlanReplay(last).status()));
}

TEST_F(SpliceTest, AncestorsStayWhileAHistoryListsTheirInputs) {
  ClusterId last = root;
  for (int generation = 0; generation < 8; ++generation) {
    for (uint64_t i = 0; i < kRetainedInputs / 2; ++i) Give(last, "");
    last = Succeed(last, /*history_ns=*/10);
  }
  Save(last, "saved");
  EXPECT_THAT(Generations(last), ElementsAre(8, 7, 6, 1, 0));
  EXPECT_EQ(Ok(journal->ReadInputs(last, 0, 4 * kRetainedInputs)).size(), kRetainedInputs);
}

TEST_F(SpliceTest, OneCollectionSplicesARunThatTakesManyTransactions) {
  Succeed(root, 200, "");
  Ok(journal->Collect());
  EXPECT_EQ(journal->Read([](const Tree& tree) { return tree.nodes().size(); }), 4);
}

TEST_F(SpliceTest, ABranchPointStaysUntilOneOfItsBranchesEnds) {
  const ClusterId middle = Succeed(root, 5, "");
  const ClusterId side = Fork(middle)[0];
  const ClusterId last = Succeed(middle, 5, "");
  EXPECT_THAT(Generations(last), ElementsAre(10, 9, 6, 5, 1, 0));
  Prune(side);
  EXPECT_THAT(Generations(last), ElementsAre(10, 9, 1, 0));
  EXPECT_THAT(Ok(journal->Prune({&root, 1}, {.recursive = true})), ElementsAre(last));
}

// The ancestor went on after its child had left, and its checkpoint of that comes late.
TEST_F(SpliceTest, WhatAnAncestorDidLaterNeverEntersItsDescendantsRecipe) {
  const ClusterId ancestor = Succeed(root);
  ClusterId last = Fork(ancestor)[0];
  Give(ancestor, "later");
  const Checkpoint late = CheckpointAt(Ok(journal->Horizon(ancestor)), "root later");
  Prune(ancestor);
  Ok(journal->Reveal(FirstLife(last), GuestTimeFromNs(1000)));
  last = Succeed(last, 3, "");
  EXPECT_THAT(Generations(last), ElementsAre(5, 4, 1, 0));
  EXPECT_TRUE(absl::IsNotFound(journal->RecordCheckpoint(FirstLife(ancestor), late)));
  EXPECT_EQ(Rebuild(last), "root");
}

TEST_F(SpliceTest, NothingIsSplicedTooSoon) {
  const ClusterId last = Succeed(root, 4, "");
  JournalOptions options = Options("a");
  options.splice_after = std::chrono::hours(1);
  Reopen(options);
  EXPECT_THAT(Generations(last), ElementsAre(4, 3, 2, 1, 0));

  Reopen(Options("a"));
  EXPECT_THAT(Generations(last), ElementsAre(4, 3, 1, 0));
}

// Two other hosts collect and splice all the while, each from a mirror that may lag.
TEST_F(SpliceTest, RandomLineagesSurviveRivalCollectors) {
  std::vector<std::jthread> rivals;
  for (const char* name : {"b", "c"}) {
    rivals.emplace_back([rival = Open(name)](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        Ok(rival->Collect());
        std::this_thread::sleep_for(std::chrono::milliseconds(2));
      }
    });
  }
  std::mt19937_64 random(TestSeed());
  std::vector<std::pair<ClusterId, std::string>> live = {{root, "root"}};
  for (int round = 0; round < 400; ++round) {
    const size_t chosen = random() % live.size();
    auto [id, state] = live[chosen];
    if (random() % 4 == 0) {
      Give(id, std::to_string(round));
      state += " " + std::to_string(round);
    }
    const Checkpoint at_fork = CheckpointAt(Ok(journal->Horizon(id)), state);
    live[chosen] = {Fork(id)[0], state};
    if (random() % 8 == 0) live.emplace_back(Fork(id)[0], state);
    if (random() % 2 == 0) Give(id, "after the fork");
    Prune(id);
    if (random() % 8 == 0) Ok(journal->RecordCheckpoint(FirstLife(id), at_fork));
    if (live.size() > 3) {
      Prune(live[chosen].first);
      live.erase(live.begin() + chosen);
    }
    const auto& [sample, expected] = live[random() % live.size()];
    ASSERT_EQ(Rebuild(sample), expected) << "in round " << round;
  }
  rivals.clear();
  Ok(journal->CatchUp());
  for (const auto& [id, state] : live) {
    EXPECT_LT(Generations(id).size(), 60);
    EXPECT_EQ(Rebuild(id), state);
  }
}

}  // namespace
}  // namespace coppice::tree
