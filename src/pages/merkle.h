#pragma once

#include <absl/functional/function_ref.h>

#include "pages/blob.h"
#include "pages/pool.h"

namespace coppice {

// Whether HashOf has nothing to work out.
bool IsHashed(const Node* node);
// The Merkle hash of a subtree, which nobody may be writing. Nodes remember theirs.
const Hash& HashOf(Pool& pool, Node* node);
// Does a bounded part of that work, and says whether it is finished. It never waits for the pager.
bool HashSlice(Pool& pool, Node* node);
// As in PageTree.
bool HashSliceOfPart(Pool& pool, Node* node, unsigned part);
std::string BlobOf(Pool& pool, Node& node);

// Visits the pages whose bytes differ under two nodes of `level`, the first of which is `first`.
void DiffNodes(Pool& pool, Node* left, Node* right, int level, uint64_t first,
               absl::FunctionRef<void(PageIndex)> visit);
// How many of the pages from `first` to `end` of a node of `level` are not all zeros.
uint64_t CountDataUnder(Pool& pool, Node* node, int level, uint64_t first, uint64_t end);

}  // namespace coppice
