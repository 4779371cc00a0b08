#pragma once

#include "cli/client.h"

namespace coppice::cli {

// Asks each host that the replying one could not reach about itself, for two seconds at most. One
// that answers is shown as serving, and keeps its `out_of_reach_of`.
void AskHostsOutOfReach(const Client& client, v1::HostsRequest request, v1::HostsReply& reply);

// Zero if the host did not report it.
uint64_t CounterOf(const v1::Host& host, const std::string& name);

}  // namespace coppice::cli
