#include "host/placement/cpu_account.h"

#include <algorithm>
#include <cmath>

namespace coppice {
namespace {

// Long enough that one command's burst is not taken for a cluster's usual cost.
constexpr double kMemorySeconds = 20;
constexpr double kUsedMemorySeconds = 10;
// A root starts at a cost of zero, which its first measurements must soon outweigh.
constexpr double kRootWeightSeconds = 1;
// See journal/catching-up.md.
constexpr double kSpareCoresPerRoot = 0.25;
// A host is busy if its clusters in use have lately had this part of what it may promise.
constexpr double kBusyPart = 0.7;
// A cluster is starved if it lags, and has lately waited for a thread for this part of the time.
constexpr double kStarvedPart = 0.25;
// More than this is a passing job, such as the first boot of an environment.
constexpr double kMostOverhead = 0.5;
constexpr double kMostStolen = 0.75;
// Every virtual machine loses a little, and that noise must not decide between equal hosts.
constexpr double kLeastStolen = 0.1;
constexpr double kSoonestRetrySeconds = 1;
constexpr double kLatestRetrySeconds = 60;

double WeightOf(double inherited_cores) {
  return inherited_cores > 0 ? kMemorySeconds : kRootWeightSeconds;
}

}  // namespace

void DecayingRatio::Add(double numerator, double denominator) {
  const double kept = std::exp(-std::max(numerator, denominator) / memory_);
  numerator_ = kept * numerator_ + numerator;
  denominator_ = kept * denominator_ + denominator;
}

void RecentRate::Add(double amount, double seconds) {
  if (seconds <= 0) return;
  per_second_ = std::lerp(amount / seconds, per_second_, std::exp(-seconds / memory_seconds_));
}

CpuAccount::CpuAccount(double background_cores, double command_cores)
    : total_(kMemorySeconds, background_cores + command_cores, WeightOf(background_cores)),
      background_(kMemorySeconds, background_cores, WeightOf(background_cores)),
      brief_background_(kBriefSeconds, background_cores,
                        std::min(WeightOf(background_cores), kBriefSeconds)),
      used_(kUsedMemorySeconds, 0, kUsedMemorySeconds) {}

void CpuAccount::ExpectStepped(double cores) {
  wanted_.emplace(kUsedMemorySeconds, cores, kUsedMemorySeconds);
}

void CpuAccount::Add(const Interval& interval) {
  lagging_ = interval.lagging;
  queued_part_.Add(interval.queued_seconds, interval.wall_seconds);
  used_.Add(interval.cpu_seconds + interval.spun_seconds, interval.wall_seconds);
  if (wanted_) wanted_->Add(interval.cpu_seconds, interval.unqueued_seconds());
  // A cluster whose clock stands still may be cut or read, which says nothing of its cost to run.
  if (interval.guest_seconds <= 0) return;
  total_.Add(interval.cpu_seconds, interval.guest_seconds);
  recent_.Add(interval.cpu_seconds, interval.guest_seconds);
  if (interval.ran_a_command) return;
  background_.Add(interval.cpu_seconds, interval.guest_seconds);
  brief_background_.Add(interval.cpu_seconds, interval.guest_seconds);
}

bool CpuAccount::starved() const { return lagging_ && queued_part_.per_second() >= kStarvedPart; }

void CpuOverhead::Add(double host_seconds, double cluster_seconds, double wall_seconds) {
  overhead_cores_.Add(host_seconds - cluster_seconds, wall_seconds);
  cluster_cores_.Add(cluster_seconds, wall_seconds);
}

// On a host that is nearly idle, a little overhead says nothing of what a full one would have.
double CpuOverhead::ratio() const {
  const double cluster_cores = std::max(cluster_cores_.per_second(), capacity_cores_ / 2);
  const double overhead_cores = overhead_cores_.per_second() - spare_cores_;
  return std::clamp(overhead_cores / cluster_cores, 0.0, kMostOverhead);
}

void CpuSteal::Add(double busy_seconds, double stolen_seconds, double wall_seconds) {
  busy_cores_.Add(std::max(busy_seconds, 0.0), wall_seconds);
  stolen_cores_.Add(std::max(stolen_seconds, 0.0), wall_seconds);
}

// An idle CPU loses a little at each wakeup, which says nothing of what a busy one would lose.
double CpuSteal::part() const {
  const double stolen = stolen_cores_.per_second();
  const double part = stolen / std::max(busy_cores_.per_second() + stolen, cpus_ / 2);
  return part < kLeastStolen ? 0 : std::min(part, kMostStolen);
}

double CpuClaims::Add(double cores, const CpuAccount& account) {
  const double claim = std::min(cores, kLargestClaimCores);
  usual_cores_ += claim;
  if (account.starved()) catching_up_cores_ += std::max(1 - claim, 0.0);
  used_cores_ += account.used_cores();
  return claim;
}

double CpuClaims::PartOf(const CpuClaims& all, double capacity_cores) const {
  return usual_cores_ + (all.used_cores_ >= kBusyPart * capacity_cores ? catching_up_cores_ : 0);
}

double CoresToPromise(double cores) { return cores - kSpareCoresPerRoot * std::sqrt(cores); }

double CoresToFind(double expected_cores, uint32_t count, uint32_t hosts,
                   double least_capacity_cores) {
  const double most_on_a_host = std::ceil(static_cast<double>(count) / std::max(hosts, 1U));
  return std::min(expected_cores, least_capacity_cores / 2 / most_on_a_host);
}

uint32_t CpuBalance::Admits(uint32_t wanted, double cores_each) const {
  const double spare_cores = usable_cores() - claimed_cores;
  if (spare_cores <= 0) return 0;
  if (wanted * cores_each <= spare_cores) return wanted;
  return static_cast<uint32_t>(spare_cores / cores_each);
}

// A cluster is on average halfway through its use, so all claims end within twice their mean age.
double CpuBalance::SecondsUntilRoom(double cores) const {
  const double lacking_cores = claimed_cores + cores - usable_cores();
  if (lacking_cores >= claimed_cores) return kLatestRetrySeconds;
  return std::clamp(2 * mean_age_seconds * lacking_cores / claimed_cores, kSoonestRetrySeconds,
                    kLatestRetrySeconds);
}

}  // namespace coppice
