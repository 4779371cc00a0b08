#pragma once

// Gives checksums (checksum.h) to the records that an earlier build wrote, by writing each again.
//
// A host that starts asks for a pass if any host's record has no checksum. The pass keeps its
// place in etcd, so any host can go on with it.

#include <memory>
#include <vector>

#include "tree/etcd.h"

namespace coppice::tree {

class ChecksumUpgrade {
 public:
  ChecksumUpgrade(const std::vector<std::string>& addresses, const Credentials& credentials);

  // Before this host registers, which replaces its own record.
  static absl::Status AskIfNeeded(Etcd& etcd);
  // Deals with the next few records. False if there is nothing to do now. It fails unless every
  // member answers and agrees, since a record that one has damaged must not get a checksum.
  absl::StatusOr<bool> Step();

 private:
  std::vector<std::unique_ptr<Etcd>> members_;
};

}  // namespace coppice::tree
