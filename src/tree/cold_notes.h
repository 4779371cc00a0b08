#pragma once

// A host's notes (journal_notes.h) have only the mirror, however many clusters are cold. The object
// store has the rest. A host writes a note there before it makes clusters cold, and before it lets
// the objects of pruned ones go. Those notes are read only if etcd has gone back.
//
//     revision 10   A is in the mirror, and B is cold. A member of etcd goes down.
//     revision 20   A has changed. The store is given a note of it, and it goes cold.
//     revision 30   B has been pruned. The store is given a note of that, and B's objects go.
//     revision 10   The fleet goes on from that member.
//
// The host's notes have neither A nor B, but they show that a change to the cold clusters has been
// lost. So it adds the store's notes after revision 10 to its own, thaws B, and compares as usual.

#include <set>

#include "tree/tree.h"

namespace coppice::tree {

// The store's note of these clusters. One that the tree lacks is noted as pruned.
JournalNotes TakeColdNote(const Tree& tree, const std::set<ClusterId>& ids);
// Adds to such a note the authors, which must have been read after it was taken.
void SignColdNote(const Authors& authors, JournalNotes& note);

// Adds the store's notes of a lost history to a host's notes of the same.
class ColdNotesMerger {
 public:
  // Both must outlive it.
  ColdNotesMerger(JournalNotes& notes, const Authors& present);

  // False if the present journal has each change to the cold clusters that the host had seen, or
  // shares no write with the notes, as another fleet's does.
  bool is_needed() const {
    return shared_revision_ > 0 && notes_.cold_revision() > shared_revision_;
  }
  // No note of this revision or an earlier one is needed.
  int64_t shared_revision() const { return shared_revision_; }
  // The earliest must come first. It passes over a note of any other history.
  void Add(const JournalNotes& note);
  // The clusters that went cold, or lost their objects, in the lost history.
  const std::set<ClusterId>& changed() const { return changed_; }

 private:
  JournalNotes& notes_;
  const Authors& present_;
  const int64_t shared_revision_;
  std::set<ClusterId> changed_;
  std::set<ClusterId> from_store_;  // Those whose entry in `notes_` is the store's.
};

}  // namespace coppice::tree
