#pragma once

#include "cli/client.h"

namespace coppice::cli {

// Asks each host that the replying one could not reach about itself, for two seconds at most. One
// that answers is shown as serving, and keeps its `out_of_reach_of`.
void AskHostsOutOfReach(const Client& client, v1::HostsRequest request, v1::HostsReply& reply);

}  // namespace coppice::cli
