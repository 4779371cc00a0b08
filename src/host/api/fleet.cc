#include <fstream>

#include "host/api/activity.h"
#include "host/api/api.h"
#include "host/host.h"
#include "host/rpc/patience.h"
#include "machine/version.h"
#include "tree/mirror.h"

namespace coppice::api {
namespace {

// A host that takes longer is shown as not serving. Weighing takes as long as it takes.
constexpr std::chrono::seconds kAnswersWithin{3};

// What the kernel could give to any program without swapping. Zero if it does not say.
uint64_t MachineAvailableBytes() {
  std::ifstream words("/proc/meminfo");
  uint64_t kib = 0;
  for (std::string word; words >> word;) {
    if (word == "MemAvailable:" && words >> kib) break;
  }
  return kib * 1024;
}

v1::Host DescribeHost(const tree::Tree& tree, const tree::Host& record) {
  v1::Host host;
  host.set_name(record.name());
  host.set_address(record.address());
  host.set_serving(tree.IsAlive(record.name()));
  host.set_drained(tree.IsDrained(record.name()));
  host.set_drain_unfinished(host.drained() && !tree.IsEvacuated(record.name()));
  host.set_web_address(record.web_address());
  host.set_rack(record.rack());
  host.set_amd64_signature(record.amd64_signature());
  host.set_amd64_refusal(record.amd64_refusal());
  host.set_pid(record.pid());
  host.set_dir(record.dir());
  host.set_budget_bytes(record.budget_bytes());
  const MachineVersion newest = std::max(record.newest_machine_version(), kOldestMachineVersion);
  for (MachineVersion version = kOldestMachineVersion; version <= newest; ++version) {
    host.add_machine_versions(version);
  }
  return host;
}

// Every number in `message`, under its field's name.
void AddCounters(const google::protobuf::Message& message,
                 google::protobuf::Map<std::string, uint64_t>& counters) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    if (field->type() == FieldDescriptor::TYPE_UINT64) {
      counters[field->name()] = reflection.GetUInt64(message, field);
    } else if (field->type() == FieldDescriptor::TYPE_UINT32) {
      counters[field->name()] = reflection.GetUInt32(message, field);
    }
  }
}

v1::Activity ActivityOfAbsent(const Host& host, const tree::ClusterId& id) {
  v1::Activity activity;
  activity.set_cluster(id);
  if (host.cluster_table.IsUnloaded(id)) return activity;
  const absl::Status quarantined = CheckNotQuarantined(host.journal.Get(id).value_or(tree::Node()));
  const absl::Status failure = quarantined.ok() ? host.cluster_table.LastFailure(id) : quarantined;
  activity.set_quarantined(!quarantined.ok());
  activity.set_recovering(quarantined.ok() && !absl::IsDataLoss(failure));
  activity.set_stalled(std::string(failure.message()));
  return activity;
}

void AddTroubles(const Host& host, std::span<const tree::ClusterId> hosted, v1::Host& self) {
  for (const tree::ClusterId& id : hosted) {
    const LoadedClusterPtr cluster = host.cluster_table.Find(id);
    const auto seen = host.load_monitor.troubled().find(id);
    if (host.cluster_table.IsUnloaded(id)) continue;
    if (cluster == nullptr) {
      *self.add_activity() = ActivityOfAbsent(host, id);
    } else if (seen != host.load_monitor.troubled().end()) {
      *self.add_activity() = ActivityOf(host.load_monitor, *cluster, seen->second);
    }
  }
}

void AddActivity(Host& host, const engine::Status& status, bool with_weights, v1::Host& self) {
  std::unordered_map<uint64_t, const engine::ClusterStatus*> by_id;
  for (const engine::ClusterStatus& cluster : status.clusters())
    by_id[cluster.cluster()] = &cluster;

  for (const tree::ClusterId& id : host.cluster_table.Hosted()) {
    v1::Activity& activity = *self.add_activity();
    const LoadedClusterPtr cluster = host.cluster_table.Find(id);
    if (cluster != nullptr && by_id.contains(cluster->engine_id())) {
      activity = ActivityOf(host.load_monitor, *cluster, *by_id[cluster->engine_id()]);
      if (with_weights) AddWeight(*cluster, activity);
      continue;
    }
    activity = ActivityOfAbsent(host, id);
  }
}

absl::Status AddOwnFigures(Host& host, const v1::HostsRequest& request, v1::Host& self) {
  const std::shared_ptr<EngineLink> engine = host.engine;
  engine::Request read;
  read.mutable_read_status()->set_all_clusters(request.with_activity());
  ASSIGN_OR_RETURN(const engine::Reply reply, engine->Call(std::move(read)));
  const Store::Usage store = host.storage.store().usage();

  self.set_serving(true);
  self.set_pressure(Pressure(host.load_monitor.load()));
  self.set_engine_pid(engine->pid());
  self.set_used_bytes(reply.status().used_bytes());
  self.set_reserved_bytes(reply.status().reserved_bytes());
  self.set_store_bytes(store.disk_bytes);
  self.set_disk_free_bytes(host.disk_free_bytes);
  self.set_version(COPPICE_VERSION);
  *self.mutable_fork_times() = host.calls.ForkTimes();
  const std::vector<tree::ClusterId> hosted = host.cluster_table.Hosted();
  self.set_cluster_count(hosted.size());

  auto& counters = *self.mutable_counters();
  AddCounters(reply.status(), counters);
  counters["open_clusters"] = host.cluster_table.AllOpen().size();
  const CpuBalance balance = host.load_monitor.balance();
  counters["claimed_millicores"] =
      std::llround(1000 * balance.claimed_cores * (1 + balance.overhead));
  counters["overhead_millicores"] = std::llround(1000 * balance.claimed_cores * balance.overhead);
  counters["claimable_millicores"] = std::llround(1000 * balance.capacity_cores);
  const peer::Headroom headroom = host.load_monitor.headroom();
  counters["claimed_disk_bytes"] = std::llround(std::max(ClaimedDiskBytes(headroom), 0.0));
  counters["claimable_disk_bytes"] = static_cast<uint64_t>(headroom.free_disk_bytes());
  counters["machine_available_bytes"] = MachineAvailableBytes();
  counters["waiting_forks"] = host.fork_queue.size();
  counters["other_fork_queues"] = host.fork_queue.CountOtherQueues();
  counters["checkpoints_taken"] = host.checkpointer.taken();
  counters["digests_recorded"] = host.digester.recorded();
  counters["standbys_sent"] = host.standbys.sent();
  counters["standby_sent_bytes"] = host.standbys.sent_bytes();
  counters["clusters_moving"] = host.migration_source.moving().size();
  counters["moves_out"] = host.migration_source.counts().moved;
  counters["moves_to_rebalance"] = host.rebalancer.moved();
  counters["moves_in"] = host.migration_target.arrived();
  counters["moves_failed"] = host.migration_source.counts().failed;
  counters["moves_stopped_and_copied"] = host.migration_source.counts().stopped_and_copied;
  counters["move_stopped_us"] = host.migration_source.counts().stopped_us;
  counters["speculative_replays"] = host.speculation.replayed();
  counters["store_collections"] = host.maintenance.collections();
  counters["store_blobs"] = store.blobs;
  counters["store_packs"] = store.packs;
  counters["store_damaged_blobs"] = store.damaged_blobs;
  counters["store_failed_reads"] = store.failed_reads;
  counters["store_packs_in_doubt"] = store.packs_in_doubt;
  counters["store_damaged_packs"] = store.damaged_packs;
  counters["store_set_aside_bytes"] = store.set_aside_bytes;
  counters["store_pinned_bytes"] = store.pinned_bytes;
  counters["peer_call_bytes"] = host.peers.bytes();
  counters["checkpoint_sent_bytes"] = host.checkpointer.sent_bytes();
  const Traffic& traffic = host.storage.fleet().traffic();
  counters["peer_sent_bytes"] = traffic.sent_bytes;
  counters["peer_fetched_bytes"] = traffic.fetched_bytes;
  counters["peer_fetched_blobs"] = traffic.fetched_blobs;
  counters["peer_delta_blobs"] = traffic.delta_blobs;
  counters["peer_rejected_blobs"] = traffic.rejected_blobs;
  counters["peer_waits"] = traffic.waits;
  counters["peer_patched_nodes"] = traffic.patched_nodes;
  counters["cuts_on_offer"] = host.offers.size();
  const CutReplicas::Totals& replicas = host.replicas.totals();
  counters["cuts_borrowed"] = replicas.acquired;
  counters["cuts_borrowed_warm"] = replicas.acquired_stored;
  counters["cuts_borrowed_stale"] = replicas.acquired_earlier;
  counters["relayed_bytes"] = replicas.relayed_bytes;
  counters["relays_lost"] = replicas.relays_lost;
  counters["borrow_opening_us"] = replicas.opening.microseconds;
  counters["borrow_holding_us"] = replicas.first.microseconds;
  counters["borrow_first_us"] = replicas.first.microseconds;
  counters["borrow_first_bytes"] = replicas.first.bytes;
  counters["borrow_recent_us"] = replicas.streaming.microseconds;
  counters["borrow_recent_bytes"] = replicas.streaming.bytes;
  counters["borrow_rest_us"] = replicas.storing.microseconds;
  counters["borrow_rest_bytes"] = replicas.storing.bytes;
  counters["peer_demand_bytes"] = traffic.demand_bytes;
  counters["preloads_held"] = host.replicas.CountPreloaded();
  counters["preloads_sent"] = host.preload_sender.sent();
  counters["preload_sent_bytes"] = host.preload_sender.sent_bytes();
  counters["open_loans"] = host.replicas.CountNeedingOwner();
  counters["environments_held"] = host.spreader.held();
  const Replicator::Tally copies = host.replicator.tally();
  counters["objects_in_care"] = copies.objects;
  counters["objects_short_of_copies"] = copies.short_of_copies;
  counters["objects_uncounted"] = copies.uncounted;
  counters["store_repairs_owed"] = host.maintenance.repairs_owed();
  counters["journal_reachable"] = host.journal.Health().ok() ? 1 : 0;
  counters["etcd_used_bytes"] = host.journal.space().used_bytes;
  counters["etcd_quota_bytes"] = host.journal.space().quota_bytes;
  counters["frame_sent_bytes"] = host.frames.sent_bytes();
  counters["frame_held_bytes"] = host.frames.held_bytes();
  counters["hosts_accused"] = host.failure_detector.accusations();
  counters["hosts_expelled"] = host.failure_detector.expulsions();
  counters["engine_exits"] = host.engine_exits;
  if (request.with_activity()) {
    AddActivity(host, reply.status(), request.with_weights(), self);
  } else if (request.with_troubles()) {
    AddTroubles(host, hosted, self);
  }
  return absl::OkStatus();
}

void AskForFigures(Host& host, v1::HostsRequest request, v1::Host& other) {
  request.set_this_host_only(true);
  const Peers::Terms terms{.limit =
                               request.with_weights() ? WallClock::duration() : kAnswersWithin};
  const auto reply = host.peers.Call(other.name(), &ApiStub::AsyncHosts, request, terms);
  other.set_serving(false);
  if (!reply.ok() || reply->hosts(0).name() != other.name()) return;
  const bool drain_unfinished = other.drain_unfinished();
  other = reply->hosts(0);
  other.set_drain_unfinished(drain_unfinished);
}

absl::StatusOr<v1::CheckReply> CheckHere(Host& host) {
  v1::CheckReply reply;
  auto& counters = *reply.mutable_counters();

  ASSIGN_OR_RETURN(StoreMaintenance::Findings findings, host.maintenance.Repair());
  // That is something to report, and no reason to ask again.
  const auto is_disk_failing = [&] {
    const Store::Usage store = host.storage.store().usage();
    return !findings.problems.empty() && store.packs_in_doubt + store.damaged_packs > 0;
  };
  for (const tree::ClusterId& id : host.cluster_table.Hosted()) {
    ++counters["clusters"];
    if (host.cluster_table.IsUnloaded(id)) continue;  // The repair has verified its checkpoint.
    const absl::Status status = host.cluster_table.Get(id).status();
    // Its next owner loads it in any case, and in a busy fleet some cluster is always moving.
    if (IsMoving(status) || !host.router.OwnsAll({&id, 1})) continue;
    if (absl::IsUnavailable(status) && !is_disk_failing()) return status;
    if (!status.ok() && !absl::IsNotFound(status)) findings.problems.emplace_back(status.message());
  }

  RETURN_IF_ERROR(Blocking([&] { return host.journal.Collect(); }));

  const std::shared_ptr<EngineLink> engine = host.engine;
  engine::Request recount;
  recount.mutable_recount();
  const absl::StatusOr<engine::Reply> recounted = engine->Call(std::move(recount));
  if (absl::IsDataLoss(recounted.status())) {
    findings.problems.emplace_back(recounted.status().message());
  } else {
    RETURN_IF_ERROR(recounted.status());
    AddCounters(recounted->recounted(), counters);
  }

  if (absl::Status collected = host.maintenance.Collect(engine);
      !collected.ok() && !is_disk_failing()) {
    return collected;
  }
  counters["blobs"] = host.storage.store().usage().blobs;
  reply.mutable_problems()->Assign(findings.problems.begin(), findings.problems.end());
  reply.mutable_repaired()->Assign(findings.repaired.begin(), findings.repaired.end());
  return reply;
}

void AddToCheck(const std::string& prefix, const v1::CheckReply& part, v1::CheckReply& whole) {
  for (const std::string& problem : part.problems()) whole.add_problems(prefix + problem);
  for (const std::string& repair : part.repaired()) whole.add_repaired(prefix + repair);
  for (const auto& [name, count] : part.counters()) (*whole.mutable_counters())[name] += count;
}

// One whose address another host has taken is left out, since clients go by addresses.
absl::StatusOr<v1::HostsReply> SilentHosts(Host& host) {
  RETURN_IF_ERROR(host.journal.Health());
  v1::HostsReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    const auto is_silent = [&](const std::string& name) {
      return name != host.options.name &&
             (!tree.IsAlive(name) || host.failure_detector.IsInDoubt(name));
    };
    for (const auto& [name, record] : tree.hosts()) {
      const auto has_its_address = [&address = record.address(), &is_silent](const auto& other) {
        return other.second.address() == address && !is_silent(other.first);
      };
      if (!is_silent(name) || std::ranges::any_of(tree.hosts(), has_its_address)) continue;
      (*reply.add_hosts() = DescribeHost(tree, record)).set_serving(false);
    }
  });
  return reply;
}

// Every host that is up must be among the `checked`.
void ReportOrphans(const tree::Tree& tree, const std::set<std::string>& checked,
                   v1::CheckReply& reply) {
  for (const auto& [id, node] : tree.nodes()) {
    if (node.pruned() || checked.contains(node.owner())) continue;
    reply.add_problems(fmt::format("Cluster {} is on {}, which is down.", id, node.owner()));
  }
}

}  // namespace

// It answers without etcd too, since that is when people most want to know.
absl::StatusOr<v1::HostsReply> Hosts(Host& host, const v1::HostsRequest& request, Call& call) {
  if (request.silent_only()) return SilentHosts(host);
  const bool alone = request.this_host_only() || call.forwarded();
  if (!alone) {
    if (absl::Status caught_up = host.router.CatchUp(); tree::IsBehind(caught_up)) return caught_up;
  }
  v1::HostsReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const auto& [name, record] : tree.hosts()) {
      if (!alone || name == host.options.name) *reply.add_hosts() = DescribeHost(tree, record);
    }
  });
  absl::Status status;
  InParallel(reply.hosts_size(), [&](size_t i) {
    v1::Host& listed = *reply.mutable_hosts(static_cast<int>(i));
    if (listed.name() == host.options.name) {
      status = AddOwnFigures(host, request, listed);
    } else if (listed.serving()) {
      AskForFigures(host, request, listed);
    }
  });
  RETURN_IF_ERROR(status);
  return reply;
}

absl::StatusOr<v1::CheckReply> Check(Host& host, const v1::CheckRequest& request, Call& call) {
  RETURN_IF_ERROR(host.router.CatchUp());
  const auto check_here = [&] {
    return WhileJournalAnswers(host.journal, [&host] { return CheckHere(host); });
  };
  if (call.forwarded()) return check_here();

  v1::CheckReply reply;
  std::set<std::string> asked;
  // A host may join, and take clusters, while the others are being checked.
  while (true) {
    std::vector<std::string> names;
    host.journal.Read([&](const tree::Tree& tree) {
      for (const auto& [name, record] : tree.hosts()) {
        const bool is_up = name == host.options.name || tree.IsAlive(name);
        if (is_up && asked.insert(name).second) names.push_back(name);
      }
      if (names.empty()) ReportOrphans(tree, asked, reply);
    });
    if (names.empty()) break;
    absl::Status status;
    InParallel(names.size(), [&](size_t i) {
      const absl::StatusOr<v1::CheckReply> part =
          names[i] == host.options.name
              ? check_here()
              : host.peers.Call(names[i], &ApiStub::AsyncCheck, request, {});
      status.Update(part.status());
      if (part.ok()) AddToCheck(asked.size() > 1 ? names[i] + ": " : "", *part, reply);
    });
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(host.router.CatchUp());
  }

  ASSIGN_OR_RETURN(const auto problems, Blocking([&] { return host.journal.Check(); }));
  for (const std::string& problem : problems) reply.add_problems(problem);
  return reply;
}

}  // namespace coppice::api
