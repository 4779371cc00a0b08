#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "host/rpc/fiber_locks.h"
#include "tree/journal.h"
#include "tree/journal_notes.h"

namespace coppice {

// The file in which a host keeps its notes of the journal (tree/journal_notes.h), and its leads.
//
// The file is a run of frames. The first has the whole tree, and each later one has the changes
// since the one before, so a save costs only as much as has changed. Each process begins the file
// again, and does so too once the changes outweigh the first frame.
//
// The calls that return a status suspend the fiber. They fail while the file cannot be read, since
// it may have leads. If it stays so on a disk that reads other files, it is set aside and begun
// again. A damaged frame is left out, with all that follow it.
class NotesFile {
 public:
  NotesFile(tree::Journal& journal, std::filesystem::path path)
      : journal_(journal), path_(std::move(path)) {}

  // Adds the object store's notes to this host's, if etcd has lost a change to the cold clusters.
  // Returns the clusters that they name, which it has thawed (see tree/cold_notes.h).
  using AddColdNotes = std::function<absl::StatusOr<std::set<tree::ClusterId>>(
      tree::JournalNotes& notes, const tree::Authors& present)>;
  // The layer that has the object store calls this, before any other call.
  void UseColdNotes(AddColdNotes add) { add_cold_notes_ = std::move(add); }

  // Notes the journal as it is now. Call it before the store frees anything.
  absl::Status Save();

  absl::StatusOr<tree::Leads> ReadLeads();
  // Those of the leads that are about these clusters, or about heirs in their families.
  absl::StatusOr<tree::Leads> ReadLeadsAbout(std::set<tree::ClusterId> ids);
  // Saves a lead to a checkpoint that this host has stored, and may not record.
  absl::Status AddLead(const tree::Life& life, const tree::Checkpoint& checkpoint);
  // Drops the leads of suspects that need them no more.
  absl::Status Clear(const std::set<tree::Life>& suspects);

  // The objects of the leads' checkpoints, which the store must keep. The list is complete once
  // Save has been called.
  std::set<std::string> Roots() const;
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  absl::Status Load();
  absl::StatusOr<tree::JournalNotes> ReadOrSetAside();
  // It needs nothing of etcd, so a host that has been deposed can call it.
  absl::Status SaveLeads();
  // Adds the leads to `notes`, and makes a frame of them. Whole notes begin the file again.
  absl::Status Write(tree::JournalNotes notes, bool are_whole);
  // Whether the file is as this process left it, and is worth adding to.
  bool MayAppend() const;

  tree::Journal& journal_;
  const std::filesystem::path path_;
  AddColdNotes add_cold_notes_;
  std::optional<tree::Leads> leads_;                       // Unset until the file has been read.
  std::optional<WallClock::time_point> unreadable_since_;  // While other files can be read.
  tree::NoteTaker taker_;
  tree::Authors authors_;
  std::string saved_leads_;
  // Both are zero unless this process has written the file, and its last write succeeded.
  uint64_t file_bytes_ = 0;
  uint64_t first_frame_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  KeyedMutex turns_;
};

}  // namespace coppice
