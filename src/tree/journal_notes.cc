#include "tree/journal_notes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "tree/crc32c.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using Marks = absl::flat_hash_set<uint32_t>;

uint32_t MarkOf(const Node& node) { return Crc32c(static_cast<uint32_t>(node.life()), node.id()); }

uint32_t MarkOf(const ClusterId& id, const Checkpoint& checkpoint) {
  return Crc32c(Crc32c(Crc32c(0, id), checkpoint.manifest()), checkpoint.tasks());
}

// The clusters that have a checkpoint or a large input which had gone when the notes were taken, or
// that are live and lack their latest checkpoint.
std::set<ClusterId> ListClustersThatWentBack(const Tree& tree, const JournalNotes& notes,
                                             const Marks& marks) {
  std::set<ClusterId> ids;
  const auto had_gone = [&](const std::string& key, uint32_t mark) {
    return !marks.contains(mark) && tree.RevisionOf(key) <= notes.revision();
  };
  for (const auto& [id, checkpoints] : tree.checkpoints()) {
    for (const auto& [position, checkpoint] : checkpoints) {
      if (had_gone(keys::Checkpoint(id, position), MarkOf(id, checkpoint))) ids.insert(id);
    }
  }
  for (const auto& [key, hash] : tree.blobs()) {
    if (had_gone(key, Crc32c(0, key))) ids.insert(keys::Parse(keys::kBlobs, key).id);
  }
  for (const NotedCheckpoint& noted : notes.checkpoints()) {
    const Node* node = Find(tree, LifeOf(noted));
    if (node == nullptr || node->pruned()) continue;
    const Checkpoint* latest = tree.LatestCheckpoint(node->id());
    const bool is_later =
        latest != nullptr && KeyOf(noted.checkpoint().position()) > KeyOf(latest->position());
    if (is_later) ids.insert(node->id());
  }
  return ids;
}

// Revisions are used again after etcd has gone back, so a cluster that was born since then may have
// an early one. Its birth order shows it to be new.
bool HadBeenPruned(const Tree& tree, const Node& node, const JournalNotes& notes,
                   const Marks& marks) {
  const int64_t born = std::max<int64_t>(tree.BirthRevisionOf(node), node.life());
  return !marks.contains(MarkOf(node)) && born <= notes.revision() &&
         BirthOrderOf(node) <= notes.latest_birth_order();
}

bool IsRecorded(const Tree& tree, const NotedCheckpoint& noted) {
  const Checkpoint* recorded =
      tree.LatestCheckpoint(noted.cluster(), KeyOf(noted.checkpoint().position()));
  return recorded != nullptr && RootsOf(*recorded) == RootsOf(noted.checkpoint());
}

void NoteForks(const Tree& tree, JournalNotes& notes) {
  absl::flat_hash_map<const Node*, const Node*> roots;  // So that no lineage is walked twice.
  for (const auto& [id, checkpoints] : tree.checkpoints()) {
    const Node* fork = tree.Find(id);
    if (fork == nullptr || fork->pruned() || fork->parent_id().empty()) continue;
    std::vector<const Node*> lineage = {fork};
    while (!roots.contains(lineage.back())) {
      const Node* parent = tree.Find(lineage.back()->parent_id());
      if (parent == nullptr) roots[lineage.back()] = lineage.back();
      if (parent != nullptr) lineage.push_back(parent);
    }
    const Node* root = roots[lineage.back()];
    for (const Node* node : lineage) roots[node] = root;
    NotedFork& noted = *notes.add_forks();
    *noted.mutable_node() = *fork;
    noted.set_root(root->id());
  }
}

}  // namespace

const ClusterId& RootOf(const Tree& tree, const ClusterId& id) {
  const ClusterId* root = &id;
  for (const Node* node = tree.Find(id); node != nullptr; node = tree.Find(node->parent_id())) {
    root = &node->id();
  }
  return *root;
}

JournalNotes TakeNotes(const Tree& tree) {
  JournalNotes notes;
  notes.set_revision(tree.RevisionOf(keys::kChanged));
  notes.set_latest_birth_order(tree.latest_birth_order());
  for (const auto& [id, node] : tree.nodes()) {
    if (!node.pruned()) notes.add_marks(MarkOf(node));
  }
  for (const auto& [key, hash] : tree.blobs()) notes.add_marks(Crc32c(0, key));
  for (const auto& [id, checkpoints] : tree.checkpoints()) {
    const Node* node = tree.Find(id);
    for (const auto& [position, checkpoint] : checkpoints) {
      notes.add_marks(MarkOf(id, checkpoint));
      if (node == nullptr) continue;
      NotedCheckpoint& noted = *notes.add_checkpoints();
      noted.set_cluster(id);
      noted.set_life(node->life());
      *noted.mutable_checkpoint()->mutable_position() = checkpoint.position();
      noted.mutable_checkpoint()->set_manifest(checkpoint.manifest());
      noted.mutable_checkpoint()->set_tasks(checkpoint.tasks());
      noted.mutable_checkpoint()->set_machine_version(checkpoint.machine_version());
      noted.mutable_checkpoint()->set_architecture(checkpoint.architecture());
    }
  }
  NoteForks(tree, notes);
  return notes;
}

Leads FindLeads(const Tree& tree, const JournalNotes& notes) {
  const Marks marks(notes.marks().begin(), notes.marks().end());
  std::map<Life, bool> was_pruned;  // Of each suspect.
  for (const Leads::Suspect& suspect : notes.leads().suspects()) {
    was_pruned[LifeOf(suspect)] = suspect.was_pruned();
  }
  for (const ClusterId& id : ListClustersThatWentBack(tree, notes, marks)) {
    for (const Node* node : tree.Subtree(id)) {
      was_pruned[LifeOf(*node)] |= HadBeenPruned(tree, *node, notes, marks);
    }
  }

  Leads leads;
  for (const auto& [life, pruned] : was_pruned) {
    Leads::Suspect& suspect = *leads.add_suspects();
    suspect.set_cluster(life.id);
    suspect.set_life(life.number);
    suspect.set_was_pruned(pruned);
  }
  for (const auto* checkpoints : {&notes.leads().checkpoints(), &notes.checkpoints()}) {
    for (const NotedCheckpoint& noted : *checkpoints) {
      if (!IsRecorded(tree, noted)) *leads.add_checkpoints() = noted;
    }
  }
  leads.mutable_heirs()->MergeFrom(notes.leads().heirs());
  leads.mutable_heirs()->MergeFrom(notes.forks());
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
