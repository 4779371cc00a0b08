#pragma once

#include <absl/functional/function_ref.h>

#include "pages/hash.h"
#include "pages/pool.h"

namespace coppice {

// A branch as it is hashed, stored and sent. A page is its bytes, which are of another length.
struct BranchBlob {
  uint8_t level;
  std::array<Hash, kFanout> children;
};
static_assert(sizeof(BranchBlob) == 1 + kFanout * sizeof(Hash));

// The Merkle hash of a subtree, which nobody may be writing. Nodes remember theirs.
const Hash& HashOf(Pool& pool, Node* node);
BranchBlob BlobOfBranch(Pool& pool, Node& branch);

// Visits the pages whose bytes differ under two nodes of `level`, the first of which is `first`.
void DiffNodes(Pool& pool, Node* left, Node* right, int level, uint64_t first,
               absl::FunctionRef<void(PageIndex)> visit);

}  // namespace coppice
