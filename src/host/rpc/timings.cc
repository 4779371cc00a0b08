#include "host/rpc/timings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <string>

#include "base/fault_point.h"
#include "base/watchdog.h"

namespace coppice {
namespace {

constexpr Timings kDefaults;

// From a host's last renewal of its lease until the last planner gives its clusters to others.
constexpr std::chrono::seconds kSlowestFailover =
    kDefaults.lease + kDefaults.wait_for_most_hosts +
    (kFailoverPlanners - 1) * kDefaults.between_planners;

static_assert(kDefaults.stay_away > kSlowestFailover,
              "a failing host would come back before its clusters were adopted");
static_assert(kDefaults.forget_ephemeral > kDefaults.stay_away,
              "a failing host would be forgotten while it stays away");
static_assert(kDefaults.early_replay_kept > kSlowestFailover,
              "an heir would drop its replay before it adopted the cluster");
static_assert(kDefaults.copies_out_of_reach > kDefaults.lease,
              "a host that is down must be seen by its lease, and not by its copies");

static_assert(std::min(kDefaults.handover_awaits_hosts, kDefaults.copies_await_hosts) >
                  kDefaults.failover_settles,
              "after an outage of etcd, a leaving host must wait until the others have leases");

static_assert(kDefaults.disk_hung > kHungAfter,
              "a sync on a busy disk may take longer than any step of a watched thread");
static_assert(
    std::max({kDefaults.move_skips_disk, kDefaults.handover_skips_disk, kDefaults.disk_stalled}) <
        kDefaults.disk_hung,
    "a host must go round its disk before it gives up its clusters, which then need a replay");

static_assert(3 * kDefaults.cut_off_turns_away <= kDefaults.abandoned_after,
              "a client that is turned away must reach the heir before that kills its task");
static_assert(kDefaults.retention > kSlowestFailover + kDefaults.abandoned_after,
              "a client that comes back in time after a failover must find its result");

static_assert(kDefaults.reservation_lapses >= 3 * kDefaults.prolong_every,
              "one lost renewal must not end a reservation");
static_assert(kDefaults.shared_queue_lasts >= 3 * kDefaults.share_queue_every,
              "one lost exchange must not cost a fork its turn");

struct Entry {
  std::string_view name;
  std::chrono::seconds Timings::*value;
};

constexpr Entry kEntries[] = {
    {"lease", &Timings::lease},
    {"etcd_patience", &Timings::etcd_patience},
    {"failover_settles", &Timings::failover_settles},
    {"between_planners", &Timings::between_planners},
    {"wait_for_most_hosts", &Timings::wait_for_most_hosts},
    {"stay_away", &Timings::stay_away},
    {"forget_ephemeral", &Timings::forget_ephemeral},
    {"early_replay_kept", &Timings::early_replay_kept},
    {"copies_out_of_reach", &Timings::copies_out_of_reach},
    {"stop_awaits_etcd", &Timings::stop_awaits_etcd},
    {"handover_awaits_hosts", &Timings::handover_awaits_hosts},
    {"copies_await_hosts", &Timings::copies_await_hosts},
    {"move_skips_disk", &Timings::move_skips_disk},
    {"handover_skips_disk", &Timings::handover_skips_disk},
    {"disk_stalled", &Timings::disk_stalled},
    {"disk_hung", &Timings::disk_hung},
    {"retention", &Timings::retention},
    {"abandoned_after", &Timings::abandoned_after},
    {"cut_off_turns_away", &Timings::cut_off_turns_away},
    {"copy_lease", &Timings::copy_lease},
    {"unload_after", &Timings::unload_after},
    {"outside_patience", &Timings::outside_patience},
    {"outside_silence", &Timings::outside_silence},
    {"prolong_every", &Timings::prolong_every},
    {"reservation_lapses", &Timings::reservation_lapses},
    {"share_queue_every", &Timings::share_queue_every},
    {"shared_queue_lasts", &Timings::shared_queue_lasts},
};
static_assert(std::size(kEntries) * sizeof(std::chrono::seconds) == sizeof(Timings),
              "each timing needs its name here");

Timings OfThisProcess() {
  if constexpr (kHasTestHooks) {
    if (const char* changes = std::getenv("COPPICE_TIMINGS")) return ParseTimings(changes).value();
  }
  return kDefaults;
}

}  // namespace

const Timings& timings() {
  static const Timings chosen = OfThisProcess();
  return chosen;
}

absl::StatusOr<Timings> ParseTimings(std::string_view changes) {
  Timings changed;
  const std::string text(changes);
  for (const absl::string_view change : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> sides =
        absl::StrSplit(change, absl::MaxSplits('=', 1));
    const auto* entry = std::ranges::find(kEntries, sides.first, &Entry::name);
    uint32_t seconds = 0;
    if (entry == std::end(kEntries) || !absl::SimpleAtoi(sides.second, &seconds) || seconds == 0) {
      return absl::InvalidArgumentError(
          fmt::format("'{}' is not NAME=SECONDS, with a name from timings.h and 1 s or more",
                      std::string(change)));
    }
    changed.*entry->value = std::chrono::seconds(seconds);
  }
  return changed;
}

}  // namespace coppice
