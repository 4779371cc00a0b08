#include "cli/host_reports.h"

#include <thread>

namespace coppice::cli {

void AskHostsOutOfReach(const Client& client, v1::HostsRequest request, v1::HostsReply& reply) {
  constexpr std::chrono::seconds kHostAnswersWithin{2};
  request.set_this_host_only(true);
  const auto deadline = std::chrono::system_clock::now() + kHostAnswersWithin;
  std::vector<std::jthread> asking;
  for (v1::Host& host : *reply.mutable_hosts()) {
    if (host.out_of_reach_of().empty()) continue;
    asking.emplace_back([&] {
      grpc::ClientContext context;
      context.set_deadline(deadline);
      v1::HostsReply own;
      if (!client.StubAt(host.address())->Hosts(&context, request, &own).ok()) return;
      if (own.hosts_size() != 1 || own.hosts(0).name() != host.name()) return;
      own.mutable_hosts(0)->set_out_of_reach_of(host.out_of_reach_of());
      host = own.hosts(0);
    });
  }
}

uint64_t CounterOf(const v1::Host& host, const std::string& name) {
  const auto found = host.counters().find(name);
  return found == host.counters().end() ? 0 : found->second;
}

}  // namespace coppice::cli
