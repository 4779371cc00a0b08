#include "tree/journal_notes.h"

#include <gtest/gtest.h>

#include <set>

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

  void AddCluster(const ClusterId& id, const ClusterId& parent = "", bool pruned = false) {
    Node node;
    node.set_id(id);
    node.set_parent_id(parent);
    node.set_pruned(pruned);
    node.set_owner("host");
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
    }
    return tree;
  }

  // Each suspect, with a "-" if it was pruned, each heir with a "+", and each checkpoint's
  // manifest.
  std::string DescribeLeads(const JournalNotes& notes) const {
    const Leads leads = FindLeads(*Read(), notes);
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
  *second.mutable_leads() = FindLeads(*Read(), first);
  EXPECT_EQ(DescribeLeads(second), "a b- fork heir+ a2 heir2 ");
  DeleteCluster("fork");
  DeleteCluster("a");
  EXPECT_EQ(DescribeLeads(second), "b- heir+ heir2 ");
  DeleteCluster("b");
  EXPECT_EQ(DescribeLeads(second), "");
}

}  // namespace
}  // namespace coppice::tree
