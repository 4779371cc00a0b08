#pragma once

#include "coppice/v1/coppice.pb.h"
#include "tree/cold_store.h"

namespace coppice::api {

// The clusters that a request names, or else all that have its labels, oldest first. They are those
// of one revision of the tree. It suspends the fiber only if they are many.
absl::StatusOr<v1::ListReply> ListClusters(tree::ColdStore& journal,
                                           const v1::ListRequest& request);

}  // namespace coppice::api
