#pragma once

#include <string>
#include <vector>

#include "tree/etcd.h"

namespace coppice::tree {

// Reads the whole journal at one revision, and describes each way in which it is unsound.
absl::StatusOr<std::vector<std::string>> CheckJournal(Etcd& etcd);

}  // namespace coppice::tree
