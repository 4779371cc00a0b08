#pragma once

#include <chrono>
#include <string_view>

#include "base/status.h"

namespace coppice {

// In case the first living host is stuck, this many plan each failover.
inline constexpr int kFailoverPlanners = 3;

// The daemon's timings that depend on each other, or that tests need to change. timings.cc says how
// they depend on each other, and does not compile if a change here breaks that. A duration that
// concerns only one part is a constant beside that part.
struct Timings {
  // A host's lease, and failover.

  // A host that has not renewed its lease for this long is lost.
  std::chrono::seconds lease{5};
  // While etcd is out of reach, calls wait for this long before they are Unavailable.
  std::chrono::seconds etcd_patience{5};
  // After an outage or a start, other hosts have this long to find etcd too.
  std::chrono::seconds failover_settles{8};
  // In case the host that plans a failover is stuck, each of the next begins this much later.
  std::chrono::seconds between_planners{3};
  // Failover waits this much longer if most hosts are missing, since they may be restarting.
  std::chrono::seconds wait_for_most_hosts{15};
  // A host that keeps failing waits this long to register, so that others adopt its clusters.
  std::chrono::seconds stay_away{30};
  // An ephemeral host that is down, and has no cluster left, is forgotten after this long.
  std::chrono::seconds forget_ephemeral{60};
  // An heir keeps its replay for a silent host this long, since that host may never be lost.
  std::chrono::seconds early_replay_kept{30};
  // A host that has answered no copy for this long counts as out of reach. A way round a cut link
  // is found sooner.
  std::chrono::seconds copies_out_of_reach{10};

  // A host that has been told to stop.

  // It does without etcd once that has been out of reach for this long. `coppice down` may only
  // just have started etcd again.
  std::chrono::seconds stop_awaits_etcd{20};
  // It keeps its clusters once hosts that stay have been out of reach for this long.
  std::chrono::seconds handover_awaits_hosts{10};
  // Its disk stays needed once hosts that stay have taken no copy for this long.
  std::chrono::seconds copies_await_hosts{20};

  // When a call to the store's disk has not returned for this long:

  // A move does without this host's store.
  std::chrono::seconds move_skips_disk{5};
  // A host that is stopping hands its clusters over without it.
  std::chrono::seconds handover_skips_disk{10};
  // The host plans no failover, since other hosts' disks may have stalled with its own.
  std::chrono::seconds disk_stalled{10};
  // The host lets its lease lapse.
  std::chrono::seconds disk_hung{20};

  // Clients.

  // A request and its result are kept for this long after they were last asked for. That a result
  // was sent does not show that it arrived.
  std::chrono::seconds retention{600};
  // A client that waits for a task and then goes has this long to come back, or the task is killed.
  std::chrono::seconds abandoned_after{30};
  // A host that has lost etcd for this long sends waiting clients to other hosts.
  std::chrono::seconds cut_off_turns_away{10};
  // What a backup or a restore is copying is kept for this long after its last call.
  std::chrono::seconds copy_lease{60};
  // A protected cluster that nobody has asked for in this long leaves the engine.
  std::chrono::seconds unload_after{900};

  // The outside.

  // A try at a download fails if its server is silent for this long.
  std::chrono::seconds outside_silence{30};
  // A download that fails is tried again for this long, and at least once.
  std::chrono::seconds outside_patience{30};

  // Placement.

  // A host that has reserved room on another renews that this often.
  std::chrono::seconds prolong_every{1};
  // Room that is not renewed for this long is given up.
  std::chrono::seconds reservation_lapses{5};
  // A host tells the others of its waiting forks at least this often.
  std::chrono::seconds share_queue_every{1};
  // The forks of a host that has not told of them for this long hold nobody back.
  std::chrono::seconds shared_queue_lasts{5};
};

// Those of this process. In the testing build, COPPICE_TIMINGS changes them as ParseTimings does.
// Any thread.
const Timings& timings();

// The defaults, with changes in seconds such as "lease=3600,retention=20". They need not suit each
// other, so that a test can take one mechanism out of play.
absl::StatusOr<Timings> ParseTimings(std::string_view changes);

}  // namespace coppice
