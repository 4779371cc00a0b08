#include "tree/cold_notes.h"

#include "tree/authors.h"
#include "tree/journal_notes.h"
#include "tree/keys.h"

namespace coppice::tree {

JournalNotes TakeColdNote(const Tree& tree, const std::set<ClusterId>& ids) {
  JournalNotes note;
  note.set_revision(tree.RevisionOf(keys::kSigner));  // Authors know only of signed writes.
  for (const ClusterId& id : ids) (*note.mutable_clusters())[id] = NoteOf(tree, id);
  return note;
}

void SignColdNote(const Authors& authors, JournalNotes& note) {
  note.set_authors(authors.SerializeAsString());
  for (const auto& [name, host] : authors.hosts()) {
    (*note.mutable_signed_revisions())[name] = host.signed_revision();
  }
}

ColdNotesMerger::ColdNotesMerger(JournalNotes& notes, const Authors& present)
    : notes_(notes), present_(present), shared_revision_(LastSharedRevision(present, notes)) {}

void ColdNotesMerger::Add(const JournalNotes& note) {
  const int64_t parted_at = LastSharedRevision(present_, note);
  const bool is_of_present = note.revision() <= parted_at;
  const bool was_lost_earlier = parted_at < shared_revision_;
  if (is_of_present || was_lost_earlier) return;
  for (const auto& [id, noted] : note.clusters()) {
    // The first note of a cluster replaces what the host had only if it is the later of the two.
    std::string& merged = (*notes_.mutable_clusters())[id];
    if (merged.empty() || from_store_.contains(id) || note.revision() > notes_.revision()) {
      merged = noted;
      from_store_.insert(id);
    }
    changed_.insert(id);
  }
}

}  // namespace coppice::tree
