#pragma once

// Reads the notes of the journal that fc7e6b33 wrote (see notes_file.h for today's).
//
// Its file has eight hexadecimal digits of a CRC-32C, and then one JournalNotes. In place of nodes
// and authors, that has these fields, whose numbers are now reserved:
//
//     3  A *mark*, which is a CRC-32C, for each live cluster, checkpoint and large input.
//     4  Each checkpoint, as a NotedCheckpoint.
//     5  Each live fork that has a checkpoint of its own, as a NotedFork.
//     6  The Leads from earlier notes.

#include <optional>
#include <string_view>

#include "tree/tree.h"

namespace coppice {

// Nothing unless the file has that form. Those four stay in the result as unknown fields.
std::optional<tree::JournalNotes> ParseMarkedNotes(std::string_view file);

// Compares those fields with the present tree, and puts the leads that follow in their place.
// It does nothing to notes that lack them.
void TurnMarksIntoLeads(const tree::Tree& tree, const tree::Authors& present,
                        tree::JournalNotes& notes);

}  // namespace coppice
