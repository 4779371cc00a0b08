#pragma once

// Tells where two histories of the journal part. After etcd has gone back its revisions are used
// again, so they cannot tell. But each process of a host has a random token, and it is listed in
// etcd before it writes anything (receipts.h). Those processes are the history's *authors*.
//
//     both histories    Process p starts at revision 2, and writes at 9.
//     the lost one      p writes at 20. Its host notes the authors, and goes down.
//     the present one   Process q starts at revision 11, and writes at 15.
//
// The notes know p and not q. So the present journal's records are in both histories if they were
// written by revision 9, and otherwise they are not.

#include "coppice/tree.pb.h"
#include "tree/etcd.h"
#include "tree/tree.h"

namespace coppice::tree {

absl::StatusOr<Authors> ReadAuthors(Etcd& etcd);
// The revision of each host's last signed write.
absl::StatusOr<std::map<std::string, int64_t>> ReadSignedRevisions(Etcd& etcd);

// Whether no host has started or been deposed since they were read.
bool AreCurrent(const Authors& authors, const Tree& tree);

// The revision up to which the present history's writes are also in the noted one, or would be if
// that had gone on.
int64_t LastSharedRevision(const Authors& present, const Authors& noted);
// The same for the history of some notes. They also say what each host had last signed. So a
// process that lives on in the present history, having noticed nothing, shares no later write.
int64_t LastSharedRevision(const Authors& present, const JournalNotes& notes);

}  // namespace coppice::tree
