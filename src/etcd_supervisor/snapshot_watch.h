#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "etcd_supervisor/etcd_audit.h"

namespace coppice::tree {

// etcd sends the leader's database, with no audit, to a running member that has fallen far behind.
// Any damage in it would then have two votes, and an ordinary audit is content with one member that
// agrees. So this notices such a copy, and compares it with every other member's database.
class SnapshotWatch {
 public:
  SnapshotWatch(std::string address, std::vector<std::string> others,
                const std::filesystem::path& data, Credentials tls)
      : address_(std::move(address)),
        others_(std::move(others)),
        database_(data / "snap/db"),
        tls_(std::move(tls)) {}

  // Call it several times a second while the process `etcd` serves. Most calls cost one `stat`.
  // The result is kDisputed if the database is such a copy, and another member's differs.
  Damage Look(pid_t etcd, const std::function<bool()>& stop);

 private:
  struct Sighting {
    pid_t etcd = 0;
    ino_t inode = 0;  // A defragmentation changes this too.
    int snapshots = 0;
  };

  const std::string address_;
  const std::vector<std::string> others_;
  const std::filesystem::path database_;
  const Credentials tls_;
  Sighting last_;
  std::vector<std::string> to_compare_;  // The members that have yet to bear the copy out.
};

}  // namespace coppice::tree
