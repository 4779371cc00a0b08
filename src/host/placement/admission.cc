#include "host/placement/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/fault_point.h"
#include "base/size.h"
#include "base/units.h"
#include "host/placement/cpu_account.h"

namespace coppice {
namespace {

// So that a disk with no room admits nobody, even if nothing is known of the new clusters.
constexpr double kLeastDiskBytes = 1_MiB;
// A prune takes about this long to be collected.
constexpr double kDiskRetrySeconds = 5;

CpuBalance BalanceOf(const peer::Headroom& host) {
  return {.capacity_cores = host.capacity_cores(),
          .claimed_cores = host.claimed_cores(),
          .overhead = host.overhead(),
          .mean_age_seconds = host.mean_age_seconds()};
}

double DiskBytesOf(const peer::Demand& each) {
  return std::max(each.disk_bytes(), kLeastDiskBytes);
}

uint32_t CountByCpu(const peer::Headroom& host, const AdmissionRequest& admission) {
  if (!admission.claimed_cores) return admission.count;
  const uint32_t unclaimed = BalanceOf(host).Admits(admission.count, *admission.claimed_cores);
  const auto own = host.users().find(admission.user);
  const bool has_claims = own != host.users().end();
  if (unclaimed == admission.count || host.users().size() == (has_claims ? 1 : 0)) return unclaimed;
  const CpuBalance fair{.capacity_cores = FairCores(host, admission.user, admission.share),
                        .claimed_cores = has_claims ? own->second.cores() : 0};
  return std::max(unclaimed, fair.Admits(admission.count, *admission.claimed_cores));
}

// The most for which ClaimedDiskBytes would stay within what is free.
uint32_t CountByDisk(const peer::Headroom& host, const AdmissionRequest& admission) {
  if (!admission.need_disk) return admission.count;
  const peer::Demand& each = admission.each;
  const double by_writes = (host.free_disk_bytes() - host.claimed_disk_bytes()) / DiskBytesOf(each);
  const double room_for_pages = host.free_memory_bytes() - host.claimed_memory_bytes() +
                                host.free_disk_bytes() / std::max(host.stored_ratio(), 0.01);
  const double by_spills = room_for_pages / std::max(each.bytes(), 1.0);
  return static_cast<uint32_t>(
      std::clamp<double>(std::min(by_writes, by_spills), 0, admission.count));
}

peer::Headroom WithoutClaims(peer::Headroom host) {
  host.clear_claimed_cores();
  host.clear_users();
  host.clear_overhead();
  host.clear_claimed_memory_bytes();
  host.clear_claimed_disk_bytes();
  return host;
}

peer::Headroom Emptied(const peer::Headroom& host) {
  peer::Headroom empty = WithoutClaims(host);
  empty.set_free_memory_bytes(host.free_memory_bytes() + host.held_memory_bytes());
  empty.set_free_disk_bytes(host.free_disk_bytes() + host.held_disk_bytes());
  return empty;
}

std::string LackOfCores(const peer::Headroom& host, const AdmissionRequest& admission) {
  if (admission.stepped) {
    return fmt::format(
        "{} stepped clusters would need {:.2f} cores each, and the clusters in use claim {:.1f} of "
        "the {:.1f} that it can promise. Wait for longer, or fork without `wait` and slow them all",
        admission.count, admission.claimed_cores.value_or(0), host.claimed_cores(),
        BalanceOf(host).usable_cores());
  }
  return fmt::format(
      "{} would need {:.2f} cores each to keep wall pace, and the clusters in use claim {:.1f} of "
      "the {:.1f} that it can promise. Fork fewer, use a stepped clock, or wait for room with "
      "`wait`",
      admission.count, admission.claimed_cores.value_or(0), host.claimed_cores(),
      BalanceOf(host).usable_cores());
}

std::string LackOfDisk(const peer::Headroom& host, const AdmissionRequest& admission) {
  const auto size = [](double bytes) { return FormatSize(static_cast<uint64_t>(bytes)); };
  peer::Headroom with_them = host;
  Claim(with_them, admission, admission.count);
  const double claimed_bytes = ClaimedDiskBytes(host);
  return fmt::format(
      "{} are expected to write {} to its disk, which has {} free, and the clusters in use have {} "
      "still to write. Its store holds {}. Prune clusters, free some of the disk, fork fewer, or "
      "wait for room with `wait`",
      admission.count,
      size(std::max(ClaimedDiskBytes(with_them) - claimed_bytes,
                    admission.count * DiskBytesOf(admission.each))),
      size(host.free_disk_bytes()), size(claimed_bytes), size(host.held_disk_bytes()));
}

}  // namespace

AdmissionRequest AdmissionRequestOf(const peer::ReserveRequest& request, uint32_t count,
                                    double claimed_cores) {
  AdmissionRequest admission{.count = count,
                             .each = request.each(),
                             .need_disk = request.need_disk() || request.has_live_cores(),
                             .user = request.user(),
                             .share = request.share() != 0 ? request.share() : 1};
  if (request.has_live_cores() && !BugPlanted("admission.ignore_cpu")) {
    admission.claimed_cores = claimed_cores;
  }
  if (request.has_least_cores() && !BugPlanted("admission.ignore_rollouts")) {
    admission.claimed_cores = std::max(admission.claimed_cores.value_or(0), request.least_cores());
    admission.stepped = !request.has_live_cores();
  }
  return admission;
}

double FairCores(const peer::Headroom& host, const std::string& user, double share) {
  struct Rival {
    double cores;
    double share;
  };
  std::vector<Rival> rivals;
  double unlisted_cores = host.claimed_cores();
  for (const auto& [name, claim] : host.users()) {
    unlisted_cores -= claim.cores();
    if (name != user) rivals.push_back({claim.cores(), claim.share()});
  }
  rivals.push_back({std::max(unlisted_cores, 0.0), 1});
  std::ranges::sort(rivals, {}, [](const Rival& rival) { return rival.cores / rival.share; });

  double cores = BalanceOf(host).usable_cores();
  double shares = share;
  for (const Rival& rival : rivals) shares += rival.share;
  for (const Rival& rival : rivals) {
    if (rival.cores > cores * rival.share / shares) break;
    cores -= rival.cores;
    shares -= rival.share;
  }
  return cores * share / shares;
}

uint32_t CountAdmitted(const peer::Headroom& host, const AdmissionRequest& admission) {
  return std::min(CountByCpu(host, admission), CountByDisk(host, admission));
}

Verdict Admit(const peer::Headroom& host, const AdmissionRequest& admission) {
  AdmissionRequest unlimited = admission;
  unlimited.count = UINT32_MAX;
  Verdict verdict{.count = CountAdmitted(host, admission),
                  .count_if_empty = CountAdmitted(Emptied(host), unlimited)};
  if (verdict.count == admission.count) return verdict;

  verdict.overloaded = CountByDisk(WithoutClaims(host), admission) > verdict.count;
  if (CountByDisk(host, admission) == verdict.count) {
    verdict.refusal = LackOfDisk(host, admission);
    verdict.retry_after_seconds = kDiskRetrySeconds;
  } else {
    verdict.refusal = LackOfCores(host, admission);
    verdict.retry_after_seconds =
        BalanceOf(host).SecondsUntilRoom(admission.count * admission.claimed_cores.value_or(0));
  }
  return verdict;
}

void Claim(peer::Headroom& host, const AdmissionRequest& admission, double count) {
  host.set_claimed_cores(host.claimed_cores() + count * admission.claimed_cores.value_or(0));
  host.set_claimed_memory_bytes(host.claimed_memory_bytes() + count * admission.each.bytes());
  host.set_claimed_disk_bytes(host.claimed_disk_bytes() + count * admission.each.disk_bytes());
}

// What earlier forks wrote includes their spills, so the two are not added.
double ClaimedDiskBytes(const peer::Headroom& host) {
  const double spilled_bytes = host.claimed_memory_bytes() - host.free_memory_bytes();
  return std::max(host.claimed_disk_bytes(), spilled_bytes * host.stored_ratio());
}

}  // namespace coppice
