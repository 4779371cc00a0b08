// The Hosts call: each host's record in the tree, and its own figures if it answers.

#include "host/api/activity.h"
#include "host/api/api.h"
#include "host/api/users.h"
#include "host/fleet/failure_detector.h"
#include "host/placement/placement.h"
#include "host/rpc/calls.h"
#include "machine/version.h"
#include "tree/mirror.h"

namespace coppice::api {
namespace {

// A host that takes longer is shown as not serving. Weighing takes as long as it takes.
constexpr std::chrono::seconds kAnswersWithin{3};

v1::Host DescribeHost(const tree::Tree& tree, const tree::Host& record) {
  v1::Host host;
  host.set_name(record.name());
  host.set_address(record.address());
  host.set_serving(tree.IsAlive(record.name()));
  host.set_drained(tree.IsDrained(record.name()));
  host.set_drain_unfinished(host.drained() && !tree.IsEvacuated(record.name()) &&
                            !record.ephemeral());
  host.set_web_address(record.web_address());
  host.set_rack(record.rack());
  host.set_ephemeral(record.ephemeral());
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

v1::Activity ActivityOfAbsent(const ReportParts& host, const tree::ClusterId& id) {
  v1::Activity activity;
  activity.set_cluster(id);
  if (host.cluster_table.IsUnloaded(id)) return activity;
  const absl::Status quarantined = CheckNotQuarantined(host.journal.Get(id).value_or(tree::Node()));
  absl::Status failure = quarantined.ok() ? host.cluster_table.LastFailure(id) : quarantined;
  failure.Update(host.cluster_table.CheckNotStalled());
  activity.set_quarantined(!quarantined.ok());
  activity.set_recovering(quarantined.ok() && !absl::IsDataLoss(failure));
  activity.set_stalled(std::string(failure.message()));
  return activity;
}

void AddTroubles(const ReportParts& host, v1::Host& self) {
  for (const Absentees::Turn& absent : host.cluster_table.absentees().turns()) {
    if (!host.cluster_table.IsUnloaded(absent.id)) {
      *self.add_activity() = ActivityOfAbsent(host, absent.id);
    }
  }
  for (const auto& [id, status] : host.load_monitor.troubled()) {
    if (const LoadedClusterPtr cluster = host.cluster_table.Find(id)) {
      *self.add_activity() = ActivityOf(host.load_monitor, *cluster, status);
    }
  }
}

void AddActivity(const ReportParts& host, const engine::Status& status, bool with_weights,
                 v1::Host& self) {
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

absl::Status AddOwnFigures(const ReportParts& host, const v1::HostsRequest& request,
                           v1::Host& self) {
  const std::shared_ptr<EngineLink> engine = host.engine;
  engine::Request read;
  read.mutable_read_status()->set_all_clusters(request.with_activity());
  ASSIGN_OR_RETURN(const engine::Reply reply, engine->Call(std::move(read)));

  self.set_serving(true);
  self.set_pressure(Pressure(host.load_monitor.load()));
  if (const std::optional<Sickness> sickness = host.load_monitor.sickness()) {
    self.set_sickness(std::string(NameOf(*sickness)));
  }
  self.set_engine_pid(engine->pid());
  self.set_used_bytes(reply.status().used_bytes());
  self.set_reserved_bytes(reply.status().reserved_bytes());
  self.set_store_bytes(host.storage.store().usage().disk_bytes);
  self.set_disk_free_bytes(host.disk_free_bytes);
  self.set_version(COPPICE_VERSION);
  *self.mutable_fork_times() = host.calls.ForkTimes();
  self.set_cluster_count(host.journal.Read(
      [&](const tree::Tree& tree) { return tree.OwnedBy(host.journal.host().name()).size(); }));

  AddCounters(reply.status(), *self.mutable_counters());
  host.add_counters(*self.mutable_counters());
  if (request.with_activity()) {
    AddActivity(host, reply.status(), request.with_weights(), self);
  } else if (request.with_troubles()) {
    AddTroubles(host, self);
  }
  return absl::OkStatus();
}

void AskForFigures(const ReportParts& host, v1::HostsRequest request, v1::Host& other) {
  request.set_this_host_only(true);
  request.clear_with_users();
  const Peers::Terms terms{.limit =
                               request.with_weights() ? WallClock::duration() : kAnswersWithin};
  const auto reply = host.peers.Call(other.name(), &ApiStub::AsyncHosts, request, terms);
  other.set_serving(false);
  if (IsSilence(reply.status())) other.set_out_of_reach_of(host.journal.host().name());
  if (!reply.ok() || reply->hosts(0).name() != other.name()) return;
  const bool drain_unfinished = other.drain_unfinished();
  other = reply->hosts(0);
  other.set_drain_unfinished(drain_unfinished);
  if (!host.peers.CarrierTo(other.name()).empty()) {
    other.set_out_of_reach_of(host.journal.host().name());
  }
}

// A host whose address another has taken is left out, since clients go by addresses.
absl::StatusOr<v1::HostsReply> SilentHosts(const ReportParts& host) {
  RETURN_IF_ERROR(host.journal.Health());
  v1::HostsReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    const auto is_silent = [&](const std::string& name) {
      return name != host.journal.host().name() &&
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

}  // namespace

// This call answers without etcd too, since that is when people most want to know.
absl::StatusOr<v1::HostsReply> Hosts(const ReportParts& host, const v1::HostsRequest& request,
                                     Call& call) {
  if (request.silent_only()) return SilentHosts(host);
  const bool alone = request.this_host_only() || call.forwarded();
  if (!alone) {
    if (absl::Status caught_up = host.router.CatchUp(); tree::IsBehind(caught_up)) return caught_up;
  }
  v1::HostsReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const auto& [name, record] : tree.hosts()) {
      if (!alone || name == host.journal.host().name())
        *reply.add_hosts() = DescribeHost(tree, record);
    }
    if (request.has_with_users())
      *reply.mutable_users() = DescribeUsers(tree, request.with_users());
  });
  absl::Status status;
  InParallel(reply.hosts_size(), [&](size_t i) {
    v1::Host& listed = *reply.mutable_hosts(static_cast<int>(i));
    if (listed.name() == host.journal.host().name()) {
      status = AddOwnFigures(host, request, listed);
    } else if (listed.serving()) {
      AskForFigures(host, request, listed);
    }
  });
  RETURN_IF_ERROR(status);
  return reply;
}

}  // namespace coppice::api
