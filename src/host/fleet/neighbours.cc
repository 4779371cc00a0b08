#include "host/fleet/neighbours.h"

#include <algorithm>

#include "host/fleet/placement.h"
#include "host/storage/holders.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr size_t kNeighbours = 32;
constexpr size_t kAskedAtOnce = 8;
constexpr auto kAskLimit = 500ms;
constexpr auto kReportLasts = 5s;

}  // namespace

void Neighbours::AskSome() {
  const std::string& self = journal_.host().name();
  if (MachinesOn(self) == 0) return;
  std::vector<std::string> hosts =
      journal_.Read([&](const tree::Tree& tree) { return holders::From(tree, self); });
  std::erase(hosts, self);
  hosts.resize(std::min(hosts.size(), kNeighbours));
  InParallel(std::min(hosts.size(), kAskedAtOnce), [&](size_t) {
    const std::string& host = hosts[turn_++ % hosts.size()];
    const auto excess = peers_.Call(host, &PeerStub::AsyncReadExcess, {}, {.limit = kAskLimit});
    if (excess.ok()) Note(host, *excess);
  });
}

void Neighbours::Note(const std::string& host, const peer::Demand& excess) {
  reports_[host] = {WallClock::now(), MachinesOn(host), excess};
}

peer::Demand Neighbours::ExcessOf(const std::string& host) const {
  const auto found = reports_.find(host);
  peer::Demand excess;
  if (found == reports_.end() || WallClock::now() > found->second.heard + kReportLasts)
    return excess;
  // Clusters that have gone since took their part of it along.
  const Report& report = found->second;
  Add(excess, report.excess, std::min(MachinesOn(host) / std::max(report.machines, 1.0), 1.0));
  return excess;
}

double Neighbours::MachinesOn(const std::string& host) const {
  return static_cast<double>(
      journal_.Read([&](const tree::Tree& tree) { return tree.RunningOn(host).machines; }));
}

}  // namespace coppice
