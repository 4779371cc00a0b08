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
// By then, room that a host had promised is in the tree or has been given back.
constexpr auto kPromiseLasts = 100ms;

}  // namespace

std::vector<std::string> PeerLoads::Neighbours() const {
  const std::string& self = journal_.host().name();
  std::vector<std::string> hosts =
      journal_.Read([&](const tree::Tree& tree) { return holders::From(tree, self); });
  std::erase(hosts, self);
  hosts.resize(std::min(hosts.size(), kCount));
  return hosts;
}

std::vector<std::string> PeerLoads::Witnesses() const {
  const std::string& self = journal_.host().name();
  std::vector<std::string> hosts =
      journal_.Read([&](const tree::Tree& tree) { return holders::From(tree, self); });
  std::erase_if(hosts,
                [&](const std::string& host) { return host == self || peers_.IsSuspected(host); });
  if (hosts.size() < 2) return {};
  return {hosts.front(), hosts.back()};
}

bool PeerLoads::AskAgain(WallClock::duration limit) {
  std::vector<std::string> hosts = Neighbours();
  std::erase_if(hosts, [&](const std::string& host) {
    return peers_.IsSuspected(host) || peers_.health().WouldBeSilent(host, limit);
  });
  const auto machines_on = [&](const std::string& host) {
    const peer::LoadReport* report = ReportOf(host, kReportLasts);
    return report != nullptr ? report->machines() : 0;
  };
  std::map<std::string, int64_t> before;
  for (const std::string& host : hosts) before[host] = machines_on(host);
  Ask(hosts, limit);
  return std::ranges::any_of(hosts,
                             [&](const auto& host) { return machines_on(host) > before[host]; });
}

void PeerLoads::AskSome() {
  const auto is_idle = [&](const tree::Tree& tree) {
    return tree.RunningOn(journal_.host().name()).machines == 0;
  };
  if (journal_.Read(is_idle)) return;
  const std::vector<std::string> hosts = Neighbours();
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
  if (!report.has_load()) return;
  reports_[host] = {WallClock::now(), report};
  sick_hosts_.Note(host, report.is_sick(), WallClock::now());
}

const peer::LoadReport* PeerLoads::ReportOf(const std::string& host,
                                            WallClock::duration age) const {
  const auto found = reports_.find(host);
  const bool is_recent = found != reports_.end() && WallClock::now() <= found->second.at + age;
  return is_recent ? &found->second.report : nullptr;
}

peer::Load PeerLoads::LoadOf(const tree::Tree& tree, const tree::Host& host,
                             const peer::Demand& per_machine, int64_t coming_machines) const {
  int64_t machines = tree.RunningOn(host.name()).machines;
  if (const peer::LoadReport* fresh = ReportOf(host.name(), kPromiseLasts)) {
    machines += MachinesStillToCome(*fresh, machines);
  }
  machines += coming_machines;
  const peer::LoadReport* report = ReportOf(host.name(), kReportLasts);
  return report != nullptr ? Extrapolate(*report, machines, per_machine)
                           : Extrapolate(EmptyReport(host), machines, per_machine);
}

std::set<std::string> PeerLoads::Busy() const {
  std::set<std::string> busy = Shunned();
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
