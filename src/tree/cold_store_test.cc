#include "tree/cold_store.h"

#include <gmock/gmock.h>

#include <random>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "tree/cold_plans.h"
#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ColdStoreTest : public testing::Test, public JournalFixture {
 protected:
  void Protect(const ClusterId& id) {
    Ok(journal->Update({&id, 1}, [](Settings& settings) { settings.set_is_protected(true); }));
  }

  // Writes the cluster's objects to `stored`, as a host would.
  Freezing Prepare(const ClusterId& id) {
    Freezing freezing{id, journal->Read([&](const Tree& it) { return it.RevisionOfNode(id); })};
    freezing.log = Ok(journal->ReadLogs({&id, 1}))[0];
    for (const auto& root : journal->Read([&](const Tree& it) { return ObjectsNamedBy(it, id); })) {
      const ArchiveIndex::Want want{id, root, {"root"}};
      const ArchivedObjects held = Ok(journal->Hold({&want, 1}));
      for (const auto& [hash, object] : held) stored.emplace(hash, object.generation());
      Ok(journal->MarkWhole(held));
    }
    return freezing;
  }
  bool Freeze(const ClusterId& id) {
    const Freezing freezing = Prepare(id);
    return Ok(journal->Freeze({&freezing, 1})) == 1;
  }
  void Thaw(const ClusterId& id) {
    std::vector<Thawing> lineage;
    for (const ColdCluster& each : Ok(journal->FindColdLineages({&id, 1}))) {
      lineage.push_back({each, each.log()});
    }
    Ok(journal->Thaw(lineage));
  }
  void Delete(std::span<const ArchiveIndex::Condemned> condemned) {
    for (const auto& [root, generation] : condemned) stored.erase({root, generation});
    Ok(journal->ForgetCondemned(condemned));
  }
  std::vector<ArchiveIndex::Condemned> Condemn() {
    Ok(journal->Collect());
    std::string place;
    Ok(journal->ReleaseOrphans(journal->ListOrphans(place)));
    return Ok(journal->Condemn());
  }
  // With all the bases under it.
  bool IsStored(const std::string& root) {
    const ArchivedObjects found = Ok(journal->FindArchived({&root, 1}));
    if (found.empty() || !stored.contains({root, found.at(root).generation()})) return false;
    return found.at(root).base().empty() || IsStored(found.at(root).base());
  }
  bool IsMirrored(const ClusterId& id) {
    return journal->Read([&](const Tree& tree) { return tree.Find(id) != nullptr; });
  }

  // A protected fork that has no checkpoint, of a parent that goes on to have one.
  ClusterId FreezeAChildAndSaveItsParent() {
    Give(root, "a");
    ClusterId child = Fork(root)[0];
    Protect(child);
    EXPECT_TRUE(Freeze(child));
    Give(root, "b");
    Save(root, "later");
    Ok(journal->Collect());
    Thaw(child);
    return child;
  }

  // Whether a checkpoint outlasts the late deletion of an earlier one with the same hash.
  bool OutlastsALateDeletion() {
    const std::vector<ClusterId> twins = Fork(root, 2);
    for (const ClusterId& id : twins) Save(id, "alike");
    Prepare(twins[0]);
    Prune(twins[0]);
    const auto condemned = Condemn();
    EXPECT_EQ(condemned.size(), 1);
    Protect(twins[1]);
    EXPECT_TRUE(Freeze(twins[1]));
    Delete(condemned);
    return IsStored("alike");
  }

  const ClusterId root = Create();
  std::set<std::pair<std::string, uint64_t>> stored;
};

TEST_F(ColdStoreTest, AParentKeepsWhatAColdChildReplays) {
  EXPECT_EQ(Rebuild(FreezeAChildAndSaveItsParent()), "root a");
}

TEST_F(ColdStoreTest, ThatFailsIfAStandInNeedsNothing) {
  const PlantedBug bug("cold.needs_nothing");
  EXPECT_TRUE(absl::IsDataLoss(journal->PlanReplay(FreezeAChildAndSaveItsParent()).status()));
}

TEST_F(ColdStoreTest, ALateDeletionSparesWhatWasWrittenSince) {
  EXPECT_TRUE(OutlastsALateDeletion());
}

TEST_F(ColdStoreTest, ThatFailsWithOneGeneration) {
  const PlantedBug bug("cold.one_generation");
  EXPECT_FALSE(OutlastsALateDeletion());
}

TEST_F(ColdStoreTest, AClusterStaysIfItHasChangedOrAnObjectIsNotWhole) {
  Protect(root);
  const Freezing stale = Prepare(root);
  Protect(root);
  EXPECT_EQ(Ok(journal->Freeze({&stale, 1})), 0);

  const Freezing unsaved = Prepare(root);
  Give(root, "a");
  Save(root, "new");
  const ArchiveIndex::Want want{root, "new"};
  Ok(journal->Hold({&want, 1}));
  EXPECT_EQ(Ok(journal->Freeze({&unsaved, 1})), 0);
  EXPECT_TRUE(Freeze(root));
}

TEST_F(ColdStoreTest, APruneThatArrivedBeforeAFreezeIsToBeSentAgain) {
  const ClusterId child = Fork(root)[0];
  Protect(child);
  const Attempt attempt = journal->NewAttempt();
  ASSERT_TRUE(Freeze(child));
  EXPECT_TRUE(absl::IsUnavailable(
      journal->Prune({&child, 1}, {.force = true, .attempt = attempt}).status()));
  EXPECT_TRUE(
      absl::IsUnavailable(journal->Prune({&root, 1}, {.force = true, .recursive = true}).status()));
}

TEST_F(ColdStoreTest, AChosenRequestIdIsRememberedWhileItsClusterIsCold) {
  const ClusterId child = Ok(journal->Fork(Request(root, 1, "chosen"))).members(0);
  Protect(child);
  ASSERT_TRUE(Freeze(child));
  Ok(journal->Collect());
  EXPECT_THAT(Ok(journal->Fork(Request(root, 1, "chosen"))).members(), ElementsAre(child));
  Thaw(child);
  Ok(journal->Prune({&child, 1}, {.force = true}));
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kRequests), 0);
}

TEST_F(ColdStoreTest, ALogThatTakesManyTransactionsComesBackWhole) {
  for (int i = 0; i < 1000; ++i) Give(root, std::to_string(i));
  const std::string state = Rebuild(root);
  Protect(root);
  ASSERT_TRUE(Freeze(root));
  EXPECT_EQ(CountKeys(keys::kInputs), 0);
  Thaw(root);
  EXPECT_EQ(Rebuild(root), state);
}

TEST_F(ColdStoreTest, RandomWorkLosesNothingAndLeavesNothingBehind) {
  std::mt19937_64 random(TestSeed());
  std::map<ClusterId, std::string> states = {{root, "root"}};  // As Play gives them.
  const auto pick = [&](const auto& all) { return std::next(all.begin(), random() % all.size()); };
  const auto thaw_and_check = [&](const ClusterId& id) {
    Thaw(id);
    const ReplayPlan plan = Ok(journal->PlanReplay(id));
    EXPECT_EQ(Play(plan), states.at(id));
    EXPECT_TRUE(!plan.checkpoint.is_archived() || IsStored(plan.checkpoint.manifest()));
  };
  Protect(root);
  size_t frozen = 0;
  std::vector<ArchiveIndex::Condemned> condemned;
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    const ClusterId id = pick(states)->first;
    const uint64_t choice = random() % 8;
    if (choice < 5) thaw_and_check(id);
    if (choice == 0) {
      ForkRequest request = Request(id, 1 + random() % 2);
      request.settings.set_is_protected(true);
      request.settings.set_history_ns(random() % 2 * 30);
      Ok(journal->Fork(request));
      for (const auto& member : request.members) states[member.id] = states[id];
    } else if (choice == 1) {
      Give(id, "x");
      states[id] += " x";
    } else if (choice == 2) {
      Save(id, states[id]);
    } else if (choice == 3 && states.size() > 1) {
      Ok(journal->Prune({&id, 1}, {.force = true}));
      states.erase(id);
    } else if (choice == 5) {
      Delete(condemned);
      condemned = Condemn();
    } else if (choice > 5) {
      // The cluster, and then as many of its ancestors as may follow.
      for (ClusterId next = id; IsMirrored(next); ++frozen) {
        ClusterId parent =
            journal->Read([&](const Tree& it) { return it.Find(next)->parent_id(); });
        if (!Freeze(std::exchange(next, parent))) break;
      }
    }
  }
  EXPECT_GT(frozen, 0);
  EXPECT_THAT(Ok(journal->Check()), IsEmpty());

  for (const auto& [id, state] : states) {
    thaw_and_check(id);
    Ok(journal->Prune({&id, 1}, {.force = true}));
  }
  do {
    Delete(condemned);
    condemned = Condemn();
  } while (!condemned.empty() || CountKeys(keys::kArchiveReleased) > 0);
  EXPECT_THAT(stored, IsEmpty());
  for (const std::string_view prefix :
       {keys::kNodes, keys::kInputs, keys::kHoldings, {"coppice/cold/"}, {"coppice/archive/"}}) {
    EXPECT_EQ(CountKeys(prefix), 0) << prefix;
  }
}

}  // namespace
}  // namespace coppice::tree
