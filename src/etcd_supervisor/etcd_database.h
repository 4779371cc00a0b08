#pragma once

// Audits etcd's database as a file, since a member serves no client until it has had a quorum.

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/status.h"
#include "tree/etcd.h"

namespace coppice::tree {

// As much of a database as it takes to compare it with another member's.
class EtcdDatabase {
 public:
  // DataLoss if its pages do not make a whole tree, or a record fails its checksum. Nothing may be
  // writing to the file.
  static absl::StatusOr<EtcdDatabase> Read(const std::filesystem::path& file);

  uint64_t applied_index() const { return applied_index_; }  // In the log.
  int64_t revision() const { return revision_; }
  uint64_t fleet_token() const { return fleet_token_; }  // See FleetMark. Zero if it has none.
  uint64_t origin() const { return origin_; }            // See copy_audit.h. Zero if it names none.
  // Whether the two had the same records at the latest revision that both have reached. Nothing if
  // one of them has been compacted since.
  std::optional<bool> AgreesWith(const EtcdDatabase& other) const;
  // False if they differ in that way, or if `later` still has a record from this one's time that
  // this one does not have.
  bool MayHaveLedTo(const EtcdDatabase& later) const;

  // Compares it with each record, but the ballast, that a member has at the same or a later time.
  class Comparison {
   public:
    explicit Comparison(const EtcdDatabase& earlier);
    bool MayHaveLedTo(const KeyValue& record);
    bool has_seen_all() const { return unseen_.empty(); }

   private:
    int64_t revision_;
    absl::flat_hash_map<size_t, size_t> unseen_;  // The hashes of its records, by their keys'.
  };

 private:
  class Reader;
  struct Version {
    int64_t revision = 0;
    size_t key_hash = 0;
    size_t record_hash = 0;  // Zero for a deletion.
    bool is_ballast = false;
  };

  size_t DigestAt(int64_t revision) const;

  std::vector<Version> versions_;  // In the order of their revisions.
  uint64_t applied_index_ = 0;
  int64_t revision_ = 0;
  int64_t compacted_revision_ = 0;
  uint64_t fleet_token_ = 0;
  uint64_t origin_ = 0;
};

}  // namespace coppice::tree
