#pragma once

// What a cluster costs in CPU time, and whether a host can afford more. None of it waits or reads
// a clock.

#include <algorithm>
#include <cstdint>
#include <optional>

namespace coppice {

// The quotient of two sums, in which a sample's weight falls as the sums grow.
class DecayingRatio {
 public:
  // It starts as if it had seen `initial` over `weight` of the denominator.
  DecayingRatio(double memory, double initial, double weight)
      : memory_(memory), numerator_(initial * weight), denominator_(weight) {}

  void Add(double numerator, double denominator);
  double value() const { return numerator_ / denominator_; }

 private:
  double memory_;
  double numerator_;
  double denominator_;
};

// A rate in which a second's weight falls by a factor of e for every `memory_seconds` after it.
class RecentRate {
 public:
  explicit RecentRate(double memory_seconds) : memory_seconds_(memory_seconds) {}

  void Add(double amount, double seconds);
  double per_second() const { return per_second_; }

 private:
  double memory_seconds_;
  double per_second_ = 0;
};

// A cluster that needs more, such as one with a fork bomb, will not keep pace whatever it is given.
// Counting it in full would only let it turn others away.
constexpr double kLargestClaimCores = 2;

// One cluster's recent use of the CPU, in cores.
//
// A live cluster's cost is CPU time over guest time, which is the cores that it needs to keep wall
// pace. A stepped cluster's is CPU time over the wall time in which it was not waiting for a
// thread. Unlike CPU time over all wall time, neither falls when the host is overloaded.
class CpuAccount {
 public:
  struct Interval {
    double cpu_seconds = 0;
    double guest_seconds = 0;
    double wall_seconds = 0;
    bool ran_a_command = false;
    double spun_seconds = 0;    // Beside `cpu_seconds`, on threads that no other cluster wanted.
    bool lagging = false;       // At its end, the cluster had work that was overdue.
    double queued_seconds = 0;  // Of `wall_seconds`, in which it waited for a thread.

    // A wait is reported when it ends, so it can be longer than the interval.
    double unqueued_seconds() const { return std::max(wall_seconds - queued_seconds, 0.0); }
  };

  // `background_cores` is its parent's at the fork, and `command_cores` what commands will likely
  // add to that. Both are zero for a root, whose cost is unknown.
  CpuAccount(double background_cores, double command_cores);

  // For a stepped cluster that was admitted by CPU, and is expected to want this many cores.
  void ExpectStepped(double cores);
  void Add(const Interval& interval);

  // What it needs for wall pace, its commands included.
  double cores_at_wall_pace() const { return total_.value(); }
  // The same between commands. A child inherits this, since a command that has ended costs it
  // nothing, and a crash loop costs it as much as its parent. A cost counts only if the last few
  // seconds show it too, or else a cold start or the aftermath of a command would be passed on.
  double background_cores() const {
    return std::min(background_.value(), brief_background_.value());
  }
  // The same as cores_at_wall_pace, over only the last few seconds.
  double recent_cores() const { return recent_.value(); }
  // What it has had, whatever its pace.
  double used_cores() const { return used_.value(); }
  // After ExpectStepped, what it would have had on an empty host. Otherwise used_cores().
  double stepped_cores() const { return wanted_.value_or(used_).value(); }
  bool lagging() const { return lagging_; }
  // Whether it lags for want of a thread. A burst of its own work makes it lag on an idle host too.
  bool starved() const;

 private:
  static constexpr double kRecentSeconds = 2;
  static constexpr double kBriefSeconds = 5;

  DecayingRatio total_;
  DecayingRatio background_;
  DecayingRatio brief_background_;
  DecayingRatio used_;
  DecayingRatio recent_{kRecentSeconds, total_.value(), kRecentSeconds};
  std::optional<DecayingRatio> wanted_;
  RecentRate queued_part_{kRecentSeconds};
  bool lagging_ = false;
};

// What a host's daemon and engine spend beside its clusters' own time: on digests, standbys,
// checkpoints, pages for other hosts, and the building and freeing of clusters. Nearly all of that
// grows with the clusters' work, so it is counted as a surcharge on their claims.
class CpuOverhead {
 public:
  // `spare_cores` are the CPUs that it may use beyond its threads for guests. What fits on those
  // takes nothing from the clusters.
  CpuOverhead(double capacity_cores, double spare_cores)
      : capacity_cores_(capacity_cores), spare_cores_(spare_cores) {}

  // `cluster_seconds` are a part of `host_seconds`, and both are CPU time.
  void Add(double host_seconds, double cluster_seconds, double wall_seconds);
  // The cores of overhead for each core that clusters use.
  double ratio() const;

 private:
  static constexpr double kMemorySeconds = 10;

  double capacity_cores_;
  double spare_cores_;
  RecentRate overhead_cores_{kMemorySeconds};
  RecentRate cluster_cores_{kMemorySeconds};
};

// The part of a virtual machine's CPU time that its hypervisor lately has not granted.
class CpuSteal {
 public:
  explicit CpuSteal(double cpus) : cpus_(cpus) {}

  // Both are sums over the CPUs, for all programs.
  void Add(double busy_seconds, double stolen_seconds, double wall_seconds);
  double part() const;

 private:
  static constexpr double kMemorySeconds = 20;

  double cpus_;
  RecentRate busy_cores_{kMemorySeconds};
  RecentRate stolen_cores_{kMemorySeconds};
};

// Adds up what admission must set aside for the clusters in use.
//
// On a busy host, a cluster that is starved claims a whole core until it has caught up, so a host
// that has misjudged its costs admits no more. Any other lag has another cause, such as a heavy
// command or pages that are being fetched, and a refusal would not help.
class CpuClaims {
 public:
  // `cores` is as in Account::claimed_cores. Returns the cluster's usual claim.
  double Add(double cores, const CpuAccount& account);
  double Total(double capacity_cores) const { return PartOf(*this, capacity_cores); }
  // What these come to as some of `all` the host's claims.
  double PartOf(const CpuClaims& all, double capacity_cores) const;

 private:
  double usual_cores_ = 0;
  double catching_up_cores_ = 0;  // Beyond the usual.
  double used_cores_ = 0;
};

// How many of a host's cores admission may promise. The rest are for bursts, which average out
// among more clusters, so the rest grows only as a square root.
double CoresToPromise(double cores);

// How much of `expected_cores` each of a waiting group must find room for, among `hosts` that can
// each promise at least `least_capacity_cores`. An expectation alone never keeps a group from hosts
// that are half empty. Once admitted the group claims all of it, so the next one waits.
double CoresToFind(double expected_cores, uint32_t count, uint32_t hosts,
                   double least_capacity_cores);

// A host's cores, and the claims on them of the clusters in use and of those on their way.
struct CpuBalance {
  double capacity_cores = 0;
  double claimed_cores = 0;
  double overhead = 0;          // As CpuOverhead::ratio. Every claim costs this much more.
  double mean_age_seconds = 0;  // Of the clusters in use, weighted by their claims.

  // The most that the claims may come to.
  double usable_cores() const { return capacity_cores / (1 + overhead); }
  // How many of `wanted` clusters it can add, and keep all at wall pace.
  uint32_t Admits(uint32_t wanted, double cores_each) const;
  // About how long it will be until clusters that end have made room for these.
  double SecondsUntilRoom(double cores) const;
};

}  // namespace coppice
