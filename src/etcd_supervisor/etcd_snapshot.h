#pragma once

// Brings a member of etcd up to another's latest snapshot, without a leader to send it one.

#include <filesystem>
#include <functional>
#include <string>

#include "etcd_supervisor/etcd_log.h"

namespace coppice::tree {

struct EtcdSnapshotPart {
  EtcdLogEnd last;   // The last entry that the snapshot stands for.
  std::string file;  // The snapshot's own file, which has the members but no keys.
  // The database's first pages, which every commit changes. A commit leaves the pages of the one
  // before it alone, so parts that were all read under one head make a whole database.
  std::string head;
  std::string bytes;  // Of the database. Empty at its end.
};

// From etcd's `member` folder, whose member may be running. It is read afresh for each part.
absl::StatusOr<EtcdSnapshotPart> ReadEtcdSnapshotPart(const std::filesystem::path& folder,
                                                      uint64_t offset_bytes);

// Fetches every part, and saves in a new folder the files that etcd would have after that snapshot.
// They mean nothing until AppendEtcdSnapshot. Aborted if the database changed meanwhile.
using FetchSnapshotPart = std::function<absl::StatusOr<EtcdSnapshotPart>(uint64_t offset_bytes)>;
absl::StatusOr<EtcdLogEnd> FetchEtcdSnapshot(const std::filesystem::path& folder,
                                             const FetchSnapshotPart& fetch);

}  // namespace coppice::tree
