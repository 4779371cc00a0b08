#include "tree/journal_notes.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "tree/authors.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

bool IsRecorded(const Tree& tree, const ClusterId& id, const Checkpoint& checkpoint) {
  const Checkpoint* recorded = tree.LatestCheckpoint(id, KeyOf(checkpoint.position()));
  return recorded != nullptr && RootsOf(*recorded) == RootsOf(checkpoint);
}

// What lies above each noted cluster. No lineage is walked twice.
class Ancestry {
 public:
  struct Above {
    ClusterId root;
    // The nearest ancestor's checkpoint on the way to the cluster's origin, if there is one.
    ClusterId saved_cluster;
    const Checkpoint* checkpoint = nullptr;
  };

  explicit Ancestry(const std::map<ClusterId, NotedCluster>& clusters) : clusters_(clusters) {}

  const Above& Of(const Node& node) {
    std::vector<const Node*> lineage = {&node};
    while (!known_.contains(lineage.back()->id())) {
      const auto parent = clusters_.find(lineage.back()->parent_id());
      if (parent == clusters_.end()) known_[lineage.back()->id()].root = lineage.back()->id();
      if (parent != clusters_.end()) lineage.push_back(&parent->second.node());
    }
    for (const Node* child : lineage | std::views::reverse | std::views::drop(1)) {
      Above above = known_.at(child->parent_id());
      for (const Checkpoint& checkpoint : clusters_.at(child->parent_id()).checkpoints()) {
        if (KeyOf(checkpoint.position()) > KeyOf(child->origin())) break;
        above.saved_cluster = child->parent_id();
        above.checkpoint = &checkpoint;
      }
      known_[child->id()] = std::move(above);
    }
    return known_.at(node.id());
  }

 private:
  const std::map<ClusterId, NotedCluster>& clusters_;
  std::map<ClusterId, Above> known_;
};

}  // namespace

std::string NoteOf(const Tree& tree, const ClusterId& id) {
  const Node* node = tree.Find(id);
  if (node == nullptr) return "";
  NotedCluster noted;
  *noted.mutable_node() = *node;
  if (const auto own = tree.checkpoints().find(id); own != tree.checkpoints().end()) {
    for (const auto& [position, checkpoint] : own->second) {
      Checkpoint& copy = *noted.add_checkpoints() = checkpoint;
      copy.clear_hosts();
      copy.clear_is_short_of_copies();
      copy.clear_replaced();
      copy.clear_is_archived();
    }
  }
  for (const uint64_t sequence : tree.LargeInputsOf(id)) noted.add_large_inputs(sequence);
  return noted.SerializeAsString();
}

const ClusterId& RootOf(const Tree& tree, const ClusterId& id) {
  const ClusterId* root = &id;
  for (const Node* node = tree.Find(id); node != nullptr; node = tree.Find(node->parent_id())) {
    root = &node->id();
  }
  return *root;
}

bool NoteTaker::Step(const Tree& tree, JournalNotes& notes) {
  const TreeWalk::Slice slice = walk_.Next(tree);
  are_whole_ = slice.begins_again || (is_under_way_ && are_whole_);
  if (slice.begins_again) notes.clear_clusters();
  for (const ClusterId& id : slice.ids) (*notes.mutable_clusters())[id] = NoteOf(tree, id);
  notes.set_revision(tree.RevisionOf(keys::kChanged));
  notes.set_latest_birth_order(tree.latest_birth_order());
  notes.set_cold_revision(tree.RevisionOf(keys::kColdGuard));
  notes.set_frozen_revision(tree.RevisionOf(keys::kFrozen));
  notes.set_objects_name(tree.objects_name());
  is_under_way_ = !slice.is_last;
  return is_under_way_;
}

NotesComparison::NotesComparison(const JournalNotes& notes, const Authors& present,
                                 std::set<ClusterId> cold_changes)
    : notes_(notes),
      cold_changes_(std::move(cold_changes)),
      shared_revision_(LastSharedRevision(present, notes)),
      covered_revision_(std::min(shared_revision_, notes.revision())) {}

std::optional<NotedCluster> NotesComparison::FindNoted(const ClusterId& id) const {
  const auto found = notes_.clusters().find(id);
  if (found == notes_.clusters().end() || found->second.empty()) return std::nullopt;
  NotedCluster noted;
  return noted.ParseFromString(found->second) ? std::optional(std::move(noted)) : std::nullopt;
}

// A cluster went back if it has a checkpoint or a large input which had gone when the notes were
// taken, or if it is live and lacks its latest checkpoint.
void NotesComparison::Compare(const Tree& tree, const Node& node) {
  const ClusterId& id = node.id();
  if (cold_changes_.contains(id)) went_back_.insert(id);
  if (!tree.NamesStoreRoots(id)) return;
  const NotedCluster noted = FindNoted(id).value_or(NotedCluster());
  const auto is_covered = [&](const std::string& key) {
    return tree.RevisionOf(key) <= covered_revision_;
  };
  for (const uint64_t sequence : tree.LargeInputsOf(id)) {
    if (std::ranges::binary_search(noted.large_inputs(), sequence)) continue;
    if (is_covered(keys::Numbered(keys::kBlobs, id, sequence))) went_back_.insert(id);
  }
  const auto own = tree.checkpoints().find(id);
  if (own == tree.checkpoints().end()) return;
  for (const auto& [position, checkpoint] : own->second) {
    const auto is_it = [&](const Checkpoint& each) { return RootsOf(each) == RootsOf(checkpoint); };
    if (std::ranges::any_of(noted.checkpoints(), is_it)) continue;
    if (is_covered(keys::Checkpoint(id, position))) went_back_.insert(id);
  }
  if (!node.pruned() && !noted.checkpoints().empty() && LifeOf(noted.node()) == LifeOf(node) &&
      KeyOf(noted.checkpoints().rbegin()->position()) > own->second.rbegin()->first) {
    went_back_.insert(id);
  }
}

bool NotesComparison::MayHaveBeenCold(const Tree& tree, const Node& node) const {
  if (cold_changes_.contains(node.id())) return false;
  const bool has_thawed_since =
      node.birth_revision() != 0 && tree.EntryRevisionOf(node.id()) > covered_revision_;
  const bool store_lacks_notes =
      notes_.frozen_revision() > shared_revision_ && cold_changes_.empty();
  return has_thawed_since || store_lacks_notes;
}

// A process that never noticed that etcd went back may have made a cluster since, at an early
// revision. Its birth order shows it to be new.
bool NotesComparison::HadBeenPruned(const Tree& tree, const Node& node) const {
  const std::optional<NotedCluster> noted = FindNoted(node.id());
  if (noted && !noted->node().pruned() && LifeOf(noted->node()) == LifeOf(node)) return false;
  if (!noted && MayHaveBeenCold(tree, node)) return false;
  const int64_t born = std::max<int64_t>(tree.BirthRevisionOf(node), node.life());
  return born <= covered_revision_ && BirthOrderOf(node) <= notes_.latest_birth_order();
}

void NotesComparison::AddCheckpointsAndHeirs(const Tree& tree, Leads& leads) const {
  std::map<ClusterId, NotedCluster> clusters;
  for (const auto& [id, bytes] : notes_.clusters()) {
    if (std::optional<NotedCluster> noted = FindNoted(id)) clusters[id] = *std::move(noted);
  }
  Ancestry ancestry(clusters);
  for (const auto& [id, noted] : clusters) {
    const Node& node = noted.node();
    const auto add = [&](const Checkpoint& checkpoint) {
      NotedCheckpoint& lead = *leads.add_checkpoints();
      lead.set_cluster(node.id());
      lead.set_life(node.life());
      *lead.mutable_checkpoint() = checkpoint;
      lead.set_shared_revision(shared_revision_);
    };
    for (const Checkpoint& checkpoint : noted.checkpoints()) {
      if (!IsRecorded(tree, id, checkpoint)) add(checkpoint);
    }
    if (node.pruned() || node.parent_id().empty() || tree.Find(id) != nullptr) continue;
    if (node.settings().unrecorded()) continue;  // Its loss prunes it.
    const Ancestry::Above& above = ancestry.Of(node);
    if (noted.checkpoints().empty()) {
      // If the journal has that checkpoint, the fork would bring back nothing that it lacks.
      if (!above.checkpoint || IsRecorded(tree, above.saved_cluster, *above.checkpoint)) continue;
      add(*above.checkpoint);
    }
    NotedFork& heir = *leads.add_heirs();
    *heir.mutable_node() = node;
    heir.set_root(above.root);
  }
}

Leads NotesComparison::FindLeads(const Tree& tree) const {
  Leads leads;
  if (!leads.ParseFromString(notes_.leads())) leads.Clear();
  if (!went_back_.empty()) {
    // The revisions that earlier leads name may have been used again by now.
    const auto lower = [&](auto& lead) {
      lead.set_shared_revision(std::min(lead.shared_revision(), shared_revision_));
    };
    std::ranges::for_each(*leads.mutable_checkpoints(), lower);
    std::ranges::for_each(*leads.mutable_suspects(), lower);
    AddCheckpointsAndHeirs(tree, leads);
  }

  std::map<Life, Leads::Suspect> suspects;
  for (const Leads::Suspect& suspect : leads.suspects()) {
    if (!suspects[LifeOf(suspect)].was_pruned()) suspects[LifeOf(suspect)] = suspect;
  }
  for (const ClusterId& id : went_back_) {
    for (const Node* node : tree.Subtree(id)) {
      Leads::Suspect& suspect = suspects[LifeOf(*node)];
      suspect.set_cluster(node->id());
      suspect.set_life(node->life());
      if (!HadBeenPruned(tree, *node)) continue;
      suspect.set_was_pruned(true);
      suspect.set_shared_revision(shared_revision_);
    }
  }
  leads.clear_suspects();
  for (auto& [life, suspect] : suspects) *leads.add_suspects() = std::move(suspect);
  DropStaleLeads(tree, leads);
  return leads;
}

void DropStaleLeads(const Tree& tree, Leads& leads) {
  Leads kept;
  std::set<Life> lineages;
  std::set<ClusterId> pruned_families;
  for (const Leads::Suspect& suspect : leads.suspects()) {
    if (!FindLive(tree, LifeOf(suspect)).ok()) continue;
    *kept.add_suspects() = suspect;
    if (suspect.was_pruned()) pruned_families.insert(RootOf(tree, suspect.cluster()));
    const Node* node = tree.Find(suspect.cluster());
    while (node != nullptr && lineages.insert(LifeOf(*node)).second) {
      node = tree.Find(node->parent_id());
    }
  }
  for (const NotedFork& heir : leads.heirs()) {
    if (!pruned_families.contains(heir.root()) || tree.Find(heir.node().id()) != nullptr) continue;
    *kept.add_heirs() = heir;
    lineages.insert(LifeOf(heir.node()));
  }
  for (const NotedCheckpoint& noted : leads.checkpoints()) {
    if (lineages.contains(LifeOf(noted))) *kept.add_checkpoints() = noted;
  }
  leads = std::move(kept);
}

}  // namespace coppice::tree
