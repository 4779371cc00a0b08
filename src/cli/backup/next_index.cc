#include "cli/backup/next_index.h"

#include <algorithm>

#include "tree/labels.h"
#include "tree/plans.h"
#include "tree/tree_store.h"

namespace coppice::cli {
namespace {

struct SavedRecords {
  explicit SavedRecords(const v1::SavedCluster& saved)
      : passed_manifests(saved.passed_manifests().begin(), saved.passed_manifests().end()) {
    node.ParseFromString(saved.node());
    checkpoint.ParseFromString(saved.checkpoint());
  }

  tree::Node node;
  tree::Checkpoint checkpoint;
  std::vector<std::string> passed_manifests;
};

// Whether `later` is known to be `earlier`, or to have gone on from it. `is_same_series` says that
// the fleet has not gone back since it gave `earlier`, so that a later position is proof enough.
bool Descends(const SavedRecords& later, const SavedRecords& earlier, bool is_same_series) {
  const std::string& state = earlier.checkpoint.manifest();
  const bool had_state = later.checkpoint.manifest() == state ||
                         later.node.restored_from() == state ||
                         std::ranges::count(later.passed_manifests, state) > 0;
  if (had_state && tree::LabelsDescend(later.node, earlier.node)) return true;
  const tree::Position& from = earlier.checkpoint.position();
  const tree::Position& to = later.checkpoint.position();
  return is_same_series && tree::IsSameLife(later.node, earlier.node) &&
         to.instant_ns() >= from.instant_ns() && to.inputs() >= from.inputs();
}

// Two states of one id could not be restored together.
v1::SavedCluster WithNewId(v1::SavedCluster saved) {
  tree::Node node = SavedRecords(saved).node;
  node.set_id(tree::NewClusterId());
  saved.mutable_cluster()->set_id(node.id());
  saved.set_node(node.SerializeAsString());
  return saved;
}

// Carries the clusters of the last index over to the next.
struct Carrier {
  void Carry(const v1::SavedCluster& earlier, Shelf shelf) {
    const std::string& id = earlier.cluster().id();
    const backup::Note note = NoteOn(id, shelf);
    if (const auto later = harvest.saved.find(id); later != harvest.saved.end()) {
      if (!Descends(SavedRecords(later->second), SavedRecords(earlier),
                    !note.is_of_other_series())) {
        HoldUnderNewId(earlier);
      }
    } else if (asked.drop.contains(id) || (asked.prune && WasGivenUp(id, note))) {
      ++deleted;
    } else {
      const bool stays = note.is_awaited() || harvest.ended_empty;
      Keep(earlier, note,
           harvest.unsaved.contains(id) ? Shelf::kCurrent : (stays ? shelf : Shelf::kRetired));
    }
  }

  void HoldUnderNewId(const v1::SavedCluster& displaced) {
    backup::Note note;
    note.set_former_id(displaced.cluster().id());
    Keep(WithNewId(displaced), note, Shelf::kRetired);
  }

  Restores RestoresOf(Shelf shelf) const {
    return shelf == Shelf::kCurrent ? standing.of_current : standing.of_retired;
  }

  backup::Note NoteOn(const std::string& id, Shelf shelf) const {
    backup::Note note = last.notes().contains(id) ? last.notes().at(id) : backup::Note();
    const bool is_current = shelf == Shelf::kCurrent;
    const Restores restores = RestoresOf(shelf);
    if (restores != Restores::kNone) {
      note.set_is_awaited(restores == Restores::kUnfinished);
    } else if (is_current && (!standing.continues_series || standing.is_unmarked)) {
      note.set_is_awaited(true);
    }
    if (!standing.continues_series || standing.is_unmarked) note.set_is_of_other_series(true);
    if (harvest.unsaved.contains(id)) note.set_was_unsaved(true);
    return note;
  }

  bool WasGivenUp(const std::string& id, const backup::Note& note) const {
    const bool is_whole = harvest.unsaved.empty() && !harvest.saved.empty() && !harvest.ended_empty;
    return is_whole && !harvest.listed.contains(id) && WhyHeld(note).empty();
  }

  void Keep(const v1::SavedCluster& cluster, const backup::Note& note, Shelf shelf) {
    *(shelf == Shelf::kCurrent ? next.add_clusters() : next.add_retired()) = cluster;
    if (note.ByteSizeLong() != 0) (*next.mutable_notes())[cluster.cluster().id()] = note;
  }

  const backup::Index& last;
  const Harvest& harvest;
  const Standing& standing;
  const Deletions& asked;
  backup::Index& next;
  size_t deleted = 0;
};

}  // namespace

bool HasGoneBack(const v1::SavedCluster& earlier, const v1::SavedCluster& later) {
  return !Descends(SavedRecords(later), SavedRecords(earlier), /*is_same_series=*/true);
}

bool IsProvedToDescend(const v1::SavedCluster& later, const v1::SavedCluster& earlier) {
  return Descends(SavedRecords(later), SavedRecords(earlier), /*is_same_series=*/false);
}

size_t FillNextIndex(const backup::Index& last, const Harvest& harvest, const Standing& standing,
                     const Deletions& asked, backup::Index& next) {
  for (const auto& [id, cluster] : harvest.saved) *next.add_clusters() = cluster;
  for (const std::string& id : harvest.doubted) {
    backup::Note& note = (*next.mutable_notes())[id];
    note.set_is_awaited(true);
    note.set_is_of_other_series(true);
  }
  next.mutable_missing()->insert(harvest.unsaved.begin(), harvest.unsaved.end());
  Carrier carrier{last, harvest, standing, asked, next};
  for (const v1::SavedCluster& each : last.clusters()) carrier.Carry(each, Shelf::kCurrent);
  for (const v1::SavedCluster& each : last.retired()) carrier.Carry(each, Shelf::kRetired);
  for (const v1::SavedCluster& each : harvest.displaced) carrier.HoldUnderNewId(each);
  return carrier.deleted;
}

std::string WhyHeld(const backup::Note& note) {
  if (!note.former_id().empty()) {
    return fmt::format(
        "it was {}, and the fleet's cluster of that id is not known to descend from it",
        note.former_id());
  }
  if (note.is_awaited()) return "the fleet lacks it, and no restore has brought it back";
  return note.was_unsaved() ? "the fleet could not save it" : "";
}

}  // namespace coppice::cli
