#pragma once

// Calls about several clusters. Each goes whole to one host, unless the clusters' owners cannot
// reach each other. Then each owner is sent its own share.

#include "cli/client.h"

namespace coppice::cli {

absl::StatusOr<v1::DigestReply> DigestGroup(const Client& client, const v1::DigestRequest& request);
absl::StatusOr<v1::UpdateReply> UpdateGroup(const Client& client, v1::UpdateRequest request);

}  // namespace coppice::cli
