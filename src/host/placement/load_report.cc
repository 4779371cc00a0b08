#include "host/placement/load_report.h"

#include <algorithm>

#include "base/fault_point.h"
#include "host/placement/cpu_account.h"
#include "host/placement/placement.h"

namespace coppice {
namespace {

constexpr double kNominalCoresPerMachine = 0.1;
constexpr double kNominalPartOfGuestMemory = 0.05;

double CoresOf(const tree::Host& host) { return std::max(host.cores(), 1U); }

}  // namespace

peer::Demand CapacityOf(const tree::Host& host) {
  peer::Demand capacity;
  capacity.set_cores(BugPlanted("placement.always_new") ? CoresOf(host)
                                                        : CoresToPromise(CoresOf(host)));
  capacity.set_bytes(std::max(static_cast<double>(host.budget_bytes()), 1.0));
  return capacity;
}

peer::Demand NominalDemand(tree::Tree::Tally running) {
  peer::Demand demand;
  demand.set_cores(static_cast<double>(running.machines) * kNominalCoresPerMachine);
  demand.set_bytes(static_cast<double>(running.memory_bytes) * kNominalPartOfGuestMemory);
  return demand;
}

peer::LoadReport EmptyReport(const tree::Host& host) {
  peer::LoadReport report;
  *report.mutable_load()->mutable_capacity() = CapacityOf(host);
  return report;
}

int64_t MachinesStillToCome(const peer::LoadReport& report, int64_t machines) {
  return std::max<int64_t>(report.machines() - std::max(machines, report.headroom().machines()), 0);
}

peer::Load Extrapolate(const peer::LoadReport& report, int64_t machines,
                       const peer::Demand& per_machine) {
  peer::Load load = report.load();
  const auto more = static_cast<double>(machines - report.machines());
  if (more >= 0) {
    Add(*load.mutable_demand(), per_machine, more);
  } else {
    Add(*load.mutable_demand(), report.load().demand(),
        more / static_cast<double>(report.machines()));
  }
  return load;
}

peer::Headroom Extrapolate(peer::Headroom reported, int64_t machines,
                           const AdmissionRequest& admission, uint32_t machines_each) {
  const auto more = static_cast<double>(machines - reported.machines());
  if (more >= 0) {
    Claim(reported, admission, more / std::max(machines_each, 1U));
  } else {
    const double left = 1 + more / static_cast<double>(reported.machines());
    reported.set_claimed_cores(left * reported.claimed_cores());
    for (auto& [user, claim] : *reported.mutable_users()) claim.set_cores(left * claim.cores());
    reported.set_claimed_memory_bytes(left * reported.claimed_memory_bytes());
    reported.set_claimed_disk_bytes(left * reported.claimed_disk_bytes());
  }
  reported.set_machines(machines);
  return reported;
}

}  // namespace coppice
