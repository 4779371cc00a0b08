#pragma once

#include <span>

#include "base/status.h"
#include "pages/page_tree.h"

namespace coppice {

struct Recounted {
  uint64_t pages;  // In RAM.
  uint64_t nodes;
};

// Counts every reference in a pool again, and hashes again each page in RAM that has a hash.
// DATA_LOSS if a count or a hash is wrong, or if anything has leaked.
//
// `trees` must be all of the pool's, each once, and no other thread may be using the pool.
absl::StatusOr<Recounted> Recount(Pool& pool, std::span<const PageTree* const> trees);

}  // namespace coppice
