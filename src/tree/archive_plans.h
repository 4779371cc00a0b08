#pragma once

// The keys of archive_index.h, and the writes that cold clusters share with it. None does any I/O.

#include <set>
#include <string>

#include "tree/archive_index.h"
#include "tree/etcd.h"

namespace coppice::tree {

// Forks wait behind a transaction, so a batch of background work ends once it has this much.
bool IsFullBatch(const Writes& writes);

// One of the keys under "coppice/archive/", and the hash that such a key has.
std::string ArchiveKey(std::string_view prefix, const std::string& root);
std::string RootOfArchiveKey(std::string_view prefix, std::string_view key);
std::string UseKey(const std::string& root, const std::string& user);

// Ends one use, and has the object looked at by the next Condemn.
void ReleaseUse(const std::string& root, const std::string& user, Writes& writes);

std::set<std::string> HeldBy(const Tree& tree, const std::string& holder);
bool IsWholeIn(const ArchivedObjects& objects, const std::string& root);

}  // namespace coppice::tree
