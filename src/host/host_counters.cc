// Host.counters of the API. operations/metrics.cc gives some of them stable names.

#include <fstream>

#include "host/host.h"

namespace coppice {
namespace {

// What the kernel could give to any program without swapping. Zero if it does not say.
uint64_t MachineAvailableBytes() {
  std::ifstream words("/proc/meminfo");
  uint64_t kib = 0;
  for (std::string word; words >> word;) {
    if (word == "MemAvailable:" && words >> kib) break;
  }
  return kib * 1024;
}

}  // namespace

void Host::AddCounters(api::Counters& counters) {
  const Store::Usage store = storage.store().usage();
  counters["open_clusters"] = cluster_table.AllOpen().size();
  const CpuBalance balance = load_monitor.balance();
  counters["claimed_millicores"] =
      std::llround(1000 * balance.claimed_cores * (1 + balance.overhead));
  counters["overhead_millicores"] = std::llround(1000 * balance.claimed_cores * balance.overhead);
  counters["claimable_millicores"] = std::llround(1000 * balance.capacity_cores);
  const peer::Headroom headroom = load_monitor.headroom();
  counters["claimed_disk_bytes"] = std::llround(std::max(ClaimedDiskBytes(headroom), 0.0));
  counters["claimable_disk_bytes"] = static_cast<uint64_t>(headroom.free_disk_bytes());
  counters["machine_available_bytes"] = MachineAvailableBytes();
  counters["waiting_forks"] = fork_queue.size();
  counters["other_fork_queues"] = fork_queue.CountOtherQueues();
  counters["checkpoints_taken"] = checkpointer.taken();
  counters["digests_recorded"] = digester.recorded();
  counters["standbys_sent"] = standbys.sent();
  counters["standby_sent_bytes"] = standbys.sent_bytes();
  counters["clusters_moving"] = migration_source.moving().size();
  counters["moves_out"] = migration_source.counts().moved;
  counters["moves_to_rebalance"] = rebalancer.moved();
  counters["moves_in"] = migration_target.arrived();
  counters["moves_failed"] = migration_source.counts().failed;
  counters["moves_stopped_and_copied"] = migration_source.counts().stopped_and_copied;
  counters["move_stopped_us"] = migration_source.counts().stopped_us;
  counters["speculative_replays"] = speculation.replayed();
  counters["store_collections"] = maintenance.collections();
  counters["store_blobs"] = store.blobs;
  counters["store_packs"] = store.packs;
  counters["store_damaged_blobs"] = store.damaged_blobs;
  counters["store_failed_reads"] = store.failed_reads;
  counters["store_fails_writes"] = store.fails_writes ? 1 : 0;
  counters["store_packs_in_doubt"] = store.packs_in_doubt;
  counters["store_damaged_packs"] = store.damaged_packs;
  counters["store_set_aside_bytes"] = store.set_aside_bytes;
  counters["store_pinned_bytes"] = store.pinned_bytes;
  counters["peer_call_bytes"] = peers.bytes();
  counters["checkpoint_sent_bytes"] = checkpointer.sent_bytes();
  const Traffic& traffic = storage.fleet().traffic();
  counters["peer_sent_bytes"] = traffic.sent_bytes;
  counters["peer_fetched_bytes"] = traffic.fetched_bytes;
  counters["peer_fetched_blobs"] = traffic.fetched_blobs;
  counters["peer_delta_blobs"] = traffic.delta_blobs;
  counters["peer_rejected_blobs"] = traffic.rejected_blobs;
  counters["peer_waits"] = traffic.waits;
  counters["peer_patched_nodes"] = traffic.patched_nodes;
  counters["cuts_on_offer"] = offers.size();
  const CutReplicas::Totals& totals = replicas.totals();
  counters["cuts_borrowed"] = totals.acquired;
  counters["cuts_borrowed_warm"] = totals.acquired_stored;
  counters["cuts_borrowed_stale"] = totals.acquired_earlier;
  counters["relayed_bytes"] = totals.relayed_bytes;
  counters["relays_lost"] = totals.relays_lost;
  counters["borrow_opening_us"] = totals.opening.microseconds;
  counters["borrow_holding_us"] = totals.first.microseconds;
  counters["borrow_first_us"] = totals.first.microseconds;
  counters["borrow_first_bytes"] = totals.first.bytes;
  counters["borrow_recent_us"] = totals.streaming.microseconds;
  counters["borrow_recent_bytes"] = totals.streaming.bytes;
  counters["borrow_rest_us"] = totals.storing.microseconds;
  counters["borrow_rest_bytes"] = totals.storing.bytes;
  counters["peer_demand_bytes"] = traffic.demand_bytes;
  counters["preloads_held"] = replicas.CountPreloaded();
  counters["preloads_sent"] = preload_sender.sent();
  counters["preload_sent_bytes"] = preload_sender.sent_bytes();
  counters["open_loans"] = replicas.CountNeedingOwner();
  counters["environments_held"] = spreader.held();
  const Replicator::Tally tally = replicator.tally();
  counters["objects_in_care"] = tally.objects;
  counters["objects_short_of_copies"] = tally.short_of_copies;
  counters["objects_uncounted"] = tally.uncounted;
  counters["store_repairs_owed"] = maintenance.repairs_owed();
  counters["journal_reachable"] = journal.Health().ok() ? 1 : 0;
  counters["etcd_lost_writes"] = journal.HasEtcdLostWrites() ? 1 : 0;
  counters["etcd_used_bytes"] = journal.space().used_bytes;
  counters["etcd_quota_bytes"] = journal.space().quota_bytes;
  counters["frame_sent_bytes"] = frames.sent_bytes();
  counters["frame_held_bytes"] = frames.held_bytes();
  counters["hosts_accused"] = failure_detector.accusations();
  counters["hosts_expelled"] = failure_detector.expulsions();
  counters["engine_exits"] = engine_exits;
}

}  // namespace coppice
