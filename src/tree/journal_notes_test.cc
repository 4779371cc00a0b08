#include "tree/journal_notes.h"

#include <gtest/gtest.h>

#include <set>

#include "tree/cold_notes.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

// The changes to a journal, which can be read as of any revision.
class JournalNotesTest : public testing::Test {
 protected:
  struct Change {
    std::string key;
    std::optional<std::string> value;
  };

  void AddCluster(const ClusterId& id, const ClusterId& parent = "", bool pruned = false,
                  uint64_t origin_ns = 0) {
    Node node;
    node.set_id(id);
    node.set_parent_id(parent);
    node.set_pruned(pruned);
    node.set_owner("host");
    node.mutable_origin()->set_instant_ns(origin_ns);
    node.set_created_unix_ms(++clock_ms_);
    changes_.push_back({keys::Of(keys::kNodes, id), node.SerializeAsString()});
  }
  void AddCheckpoint(const ClusterId& id, uint64_t instant_ns) {
    Checkpoint checkpoint;
    checkpoint.mutable_position()->set_instant_ns(instant_ns);
    checkpoint.set_manifest(id + std::to_string(instant_ns));
    changes_.push_back({keys::Checkpoint(id, {instant_ns, 0}), checkpoint.SerializeAsString()});
  }
  void DeleteCheckpoint(const ClusterId& id, uint64_t instant_ns) {
    changes_.push_back({keys::Checkpoint(id, {instant_ns, 0})});
  }
  void DeleteCluster(const ClusterId& id) { changes_.push_back({keys::Of(keys::kNodes, id)}); }

  std::unique_ptr<Tree> Read() const {
    auto tree = std::make_unique<Tree>();
    for (int64_t revision = 0; const auto& [key, value] : changes_) {
      ++revision;
      value ? tree->Put(key, *value, revision, revision) : tree->Delete(key);
      tree->Put(keys::kChanged, "", revision);
      tree->Put(keys::kSigner, "host", revision);
    }
    return tree;
  }

  // One process has written every history.
  static Authors OneAuthor() {
    Authors authors;
    Authors::OfHost& host = (*authors.mutable_hosts())["host"];
    host.mutable_listed()->add_processes()->set_token(1);
    host.set_signed_revision(INT32_MAX);
    return authors;
  }
  static JournalNotes TakeNotes(const Tree& tree, NoteTaker& taker) {
    JournalNotes notes;
    while (taker.Step(tree, notes)) continue;
    notes.set_authors(OneAuthor().SerializeAsString());
    return notes;
  }
  static JournalNotes TakeNotes(const Tree& tree) {
    NoteTaker taker;
    return TakeNotes(tree, taker);
  }
  Leads FindLeads(const JournalNotes& notes) const {
    const auto tree = Read();
    NotesComparison comparison(notes, OneAuthor());
    for (const auto& [id, node] : tree->nodes()) comparison.Compare(*tree, node);
    return comparison.FindLeads(*tree);
  }

  // Each suspect, with a "-" if it was pruned, each heir with a "+", and each checkpoint's
  // manifest.
  std::string DescribeLeads(const JournalNotes& notes) const {
    const Leads leads = FindLeads(notes);
    std::string text;
    for (const auto& each : leads.suspects())
      text += each.cluster() + (each.was_pruned() ? "- " : " ");
    for (const auto& each : leads.heirs()) text += each.node().id() + "+ ";
    std::set<std::string> manifests;
    for (const auto& each : leads.checkpoints()) manifests.insert(each.checkpoint().manifest());
    for (const std::string& manifest : manifests) text += manifest + " ";
    return text;
  }

  // Returns the notes of a later journal, and then loses that journal's changes.
  JournalNotes GoOnAndBack() {
    for (const char* id : {"a", "b", "c"}) {
      AddCluster(id);
      AddCheckpoint(id, 1);
    }
    AddCluster("fork", "a");
    const size_t kept = changes_.size();
    AddCheckpoint("a", 2);
    AddCluster("later", "a");
    AddCheckpoint("later", 2);
    AddCluster("heir", "b");
    AddCheckpoint("heir", 2);
    DeleteCheckpoint("a", 1);
    DeleteCheckpoint("b", 1);
    AddCluster("b", "", /*pruned=*/true);
    JournalNotes notes = TakeNotes(*Read());
    changes_.resize(kept);
    return notes;
  }

  std::vector<Change> changes_;
  int64_t clock_ms_ = 0;
};

TEST_F(JournalNotesTest, AJournalThatHasOnlyGoneOnGivesNoLead) {
  AddCluster("a");
  AddCheckpoint("a", 1);
  const JournalNotes notes = TakeNotes(*Read());
  AddCheckpoint("a", 2);
  DeleteCheckpoint("a", 1);
  AddCluster("b", "a");
  changes_.push_back({keys::Numbered(keys::kBlobs, "b", 0), "hash"});
  EXPECT_EQ(DescribeLeads(notes), "");
}

TEST_F(JournalNotesTest, AJournalThatHasGoneBackGivesItsSuspectsAndTheirCheckpoints) {
  EXPECT_EQ(DescribeLeads(GoOnAndBack()), "a b- fork heir+ a2 heir2 ");
}

TEST_F(JournalNotesTest, AClusterThatWasBornAfterTheJournalWentBackIsNotTakenForPruned) {
  const JournalNotes notes = GoOnAndBack();
  AddCluster("new", "a");
  EXPECT_EQ(DescribeLeads(notes), "a b- fork new heir+ a2 heir2 ");
}

TEST_F(JournalNotesTest, LeadsAreCarriedInLaterNotesUntilTheirSuspectsAreGone) {
  const JournalNotes first = GoOnAndBack();
  JournalNotes second = TakeNotes(*Read());
  second.set_leads(FindLeads(first).SerializeAsString());
  EXPECT_EQ(DescribeLeads(second), "a b- fork heir+ a2 heir2 ");
  DeleteCluster("fork");
  DeleteCluster("a");
  EXPECT_EQ(DescribeLeads(second), "b- heir+ heir2 ");
  DeleteCluster("b");
  EXPECT_EQ(DescribeLeads(second), "");
}

// One process has written both histories, and has signed every change.
class ColdNotesTest : public JournalNotesTest {
 protected:
  Authors AuthorsNow() const {
    Authors authors = OneAuthor();
    authors.mutable_hosts()->at("host").set_signed_revision(std::ssize(changes_));
    return authors;
  }
  void NoteInStore(const ClusterId& id) {
    SignColdNote(AuthorsNow(), store_.emplace_back(TakeColdNote(*Read(), {id})));
  }
  void Freeze(const ClusterId& id, uint64_t instant_ns) {
    NoteInStore(id);
    DeleteCheckpoint(id, instant_ns);
    DeleteCluster(id);
    changes_.push_back({keys::kFrozen, ""});
    changes_.push_back({keys::kColdGuard, ""});
  }
  // The host takes notes, and etcd goes back. Each suspect has a "-" if it was pruned.
  std::string GoBackTo(size_t kept) {
    JournalNotes notes = TakeNotes(*Read());
    changes_.resize(kept);
    const Authors present = AuthorsNow();
    ColdNotesMerger merger(notes, present);
    if (!merger.is_needed()) return "no note is read";
    for (const JournalNotes& note : store_) merger.Add(note);
    const auto tree = Read();
    NotesComparison comparison(notes, present, merger.changed());
    for (const auto& [id, node] : tree->nodes()) comparison.Compare(*tree, node);
    const Leads leads = comparison.FindLeads(*tree);
    std::string text;
    for (const auto& each : leads.suspects())
      text += each.cluster() + (each.was_pruned() ? "- " : " ");
    for (const auto& each : leads.checkpoints()) text += each.checkpoint().manifest() + " ";
    return text;
  }
  // Returns how many changes came before: "a" changes and goes cold, and "b" is pruned.
  size_t FreezeOneAndPruneAnother() {
    for (const char* id : {"a", "b"}) {
      AddCluster(id);
      AddCheckpoint(id, 1);
    }
    const size_t kept = changes_.size();
    AddCheckpoint("a", 2);
    DeleteCheckpoint("a", 1);
    Freeze("a", 2);
    DeleteCheckpoint("b", 1);
    DeleteCluster("b");
    return kept;
  }

  std::vector<JournalNotes> store_;
};

TEST_F(ColdNotesTest, TheStoreIsNotAskedUnlessAChangeToItWasLost) {
  FreezeOneAndPruneAnother();
  EXPECT_EQ(GoBackTo(changes_.size() - 2), "no note is read");
}

TEST_F(ColdNotesTest, TheStoreIsNotAskedForAJournalThatSharesNothingWithTheNotes) {
  FreezeOneAndPruneAnother();
  EXPECT_EQ(GoBackTo(0), "no note is read");
}

TEST_F(ColdNotesTest, TheStoreTellsAColdClusterFromAPrunedOne) {
  EXPECT_EQ(GoBackTo(FreezeOneAndPruneAnother()), "a b- a2 ");
}

TEST_F(ColdNotesTest, TheLatestNoteOfAClusterCounts) {
  const size_t kept = FreezeOneAndPruneAnother();
  NoteInStore("a");
  EXPECT_EQ(GoBackTo(kept), "a- b- ");
}

TEST_F(ColdNotesTest, NoClusterIsTakenForPrunedIfTheStoreHasLostItsNotes) {
  const size_t kept = FreezeOneAndPruneAnother();
  store_.clear();
  EXPECT_EQ(GoBackTo(kept), "a b ");
}

TEST_F(ColdNotesTest, ANoteOfAHistoryThatWasGivenUpEarlierIsPassedOver) {
  const size_t kept = FreezeOneAndPruneAnother();
  NoteInStore("a");
  store_.back().mutable_signed_revisions()->at("host") = 1;
  EXPECT_EQ(GoBackTo(kept), "a b- a2 ");
}

TEST_F(JournalNotesTest, AnHeirWithNoCheckpointIsGivenTheNearestOnItsLineage) {
  AddCluster("winner");
  AddCheckpoint("winner", 1);
  const size_t kept = changes_.size();
  AddCluster("better", "winner", /*pruned=*/true, 1);
  AddCheckpoint("better", 2);
  AddCheckpoint("better", 9);
  AddCluster("between", "better", /*pruned=*/true, 5);
  AddCluster("heir", "between", /*pruned=*/false, 10);
  DeleteCheckpoint("winner", 1);
  AddCluster("winner", "", /*pruned=*/true);
  const JournalNotes notes = TakeNotes(*Read());
  changes_.resize(kept);
  EXPECT_EQ(DescribeLeads(notes), "winner- heir+ better2 ");
  EXPECT_EQ(FindLeads(notes).checkpoints(0).cluster(), "heir");
}

TEST_F(JournalNotesTest, LaterNotesHaveOnlyTheChangesAndAddUpToTheWhole) {
  constexpr int kClusters = 2000;
  for (int i = 0; i < kClusters; ++i) AddCluster(std::to_string(i));
  const auto tree = Read();
  NoteTaker taker;
  JournalNotes notes;
  // The tree changes behind and ahead of the walk.
  ASSERT_TRUE(taker.Step(*tree, notes));
  EXPECT_EQ(notes.clusters_size(), Tree::kSlice);
  tree->Delete(keys::Of(keys::kNodes, "0"));
  tree->Delete(keys::Of(keys::kNodes, "999"));
  while (taker.Step(*tree, notes)) continue;
  EXPECT_TRUE(taker.are_whole());

  tree->Delete(keys::Of(keys::kNodes, "1"));
  tree->Put(keys::Checkpoint("2", {0, 0}), "", kClusters + 1);
  const JournalNotes changes = TakeNotes(*tree, taker);
  EXPECT_FALSE(taker.are_whole());
  EXPECT_EQ(changes.clusters_size(), 2);

  ASSERT_TRUE(notes.MergeFromString(changes.SerializeAsString()));
  const auto present = [](const JournalNotes& of) {
    std::map<ClusterId, std::string> clusters;
    for (const auto& [id, note] : of.clusters()) {
      if (!note.empty()) clusters[id] = note;
    }
    return clusters;
  };
  EXPECT_EQ(present(notes), present(TakeNotes(*tree)));
  EXPECT_EQ(present(notes).size(), kClusters - 3);

  for (int i = 0; i < 2 * kClusters; ++i) tree->Put(keys::Checkpoint("2", {0, 0}), "", kClusters);
  EXPECT_EQ(TakeNotes(*tree, taker).clusters_size(), kClusters - 3);
  EXPECT_TRUE(taker.are_whole());
}

}  // namespace
}  // namespace coppice::tree
