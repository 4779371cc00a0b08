#include "host/placement/peer_loads.h"

#include <algorithm>

#include "host/blobs/holders.h"
#include "host/placement/admission.h"
#include "host/placement/load_report.h"
#include "host/placement/placement.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr size_t kAskedAtOnce = 8;
constexpr auto kAskLimit = 500ms;

}  // namespace

void PeerLoads::AskSome() {
  const std::string& self = journal_.host().name();
  std::vector<std::string> hosts = journal_.Read([&](const tree::Tree& tree) {
    return tree.RunningOn(self).machines > 0 ? holders::From(tree, self)
                                             : std::vector<std::string>();
  });
  std::erase(hosts, self);
  hosts.resize(std::min(hosts.size(), kCount));
  std::vector<std::string> next(std::min(hosts.size(), kAskedAtOnce));
  for (std::string& host : next) host = hosts[turn_++ % hosts.size()];
  Ask(next, kAskLimit);
}

void PeerLoads::Ask(std::span<const std::string> hosts, WallClock::duration limit) {
  InParallel(hosts.size(), [&](size_t i) {
    const auto report = peers_.Call(hosts[i], &PeerStub::AsyncReadLoad, {}, {.limit = limit});
    if (report.ok()) {
      Note(hosts[i], *report);
    } else {
      reports_.erase(hosts[i]);
    }
  });
}

void PeerLoads::Note(const std::string& host, const peer::LoadReport& report) {
  if (report.has_load()) reports_[host] = {WallClock::now(), report};
}

const peer::LoadReport* PeerLoads::ReportOf(const std::string& host,
                                            WallClock::duration age) const {
  const auto found = reports_.find(host);
  const bool is_recent = found != reports_.end() && WallClock::now() <= found->second.at + age;
  return is_recent ? &found->second.report : nullptr;
}

peer::Load PeerLoads::LoadOf(const tree::Tree& tree, const tree::Host& host,
                             const peer::Demand& per_machine, int64_t coming_machines) const {
  const int64_t machines = tree.RunningOn(host.name()).machines + coming_machines;
  const peer::LoadReport* report = ReportOf(host.name(), kReportLasts);
  return report != nullptr ? Extrapolate(*report, machines, per_machine)
                           : Extrapolate(EmptyReport(host), machines, per_machine);
}

std::set<std::string> PeerLoads::Busy() const {
  std::set<std::string> busy;
  for (const auto& [host, heard] : reports_) {
    const peer::LoadReport* report = ReportOf(host, kReportLasts);
    if (report == nullptr) continue;
    const bool disk_is_full =
        report->has_headroom() &&
        CountAdmitted(report->headroom(), {.count = 1, .need_disk = true}) == 0;
    if (disk_is_full || Pressure(report->load()) > 1) busy.insert(host);
  }
  return busy;
}

}  // namespace coppice
