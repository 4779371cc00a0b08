#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "host/rpc/fiber_locks.h"
#include "tree/journal.h"
#include "tree/journal_notes.h"

namespace coppice {

// The file in which a host keeps its notes of the journal (tree/journal_notes.h), and its leads.
//
// The calls that return a status suspend the fiber. They fail while the file cannot be read, since
// it may have leads. A file that is missing or damaged has none.
class NotesFile {
 public:
  NotesFile(tree::Journal& journal, std::filesystem::path path)
      : journal_(journal), path_(std::move(path)) {}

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

 private:
  absl::Status Load();

  tree::Journal& journal_;
  const std::filesystem::path path_;
  std::optional<tree::Leads> leads_;        // Unset until the file has been read.
  std::optional<uint32_t> saved_checksum_;  // Of what was last saved, but for its time.
  KeyedMutex turns_;
};

}  // namespace coppice
