#include "host/operations/metrics.h"

#include <prometheus/gauge.h>
#include <prometheus/text_serializer.h>

#include "host/api/api.h"
#include "host/api/users.h"
#include "host/placement/load_monitor.h"
#include "host/rpc/calls.h"

namespace coppice {
namespace {

// Host.counters may be renamed at any time, and these may not. One that ends in _total only grows.
constexpr struct {
  std::string_view name;
  const char* counter;
  const char* help;
  double scale = 1;
} kFromCounters[] = {
    {"etcd_reachable", "journal_reachable", "Whether this host can reach a quorum of etcd."},
    {"etcd_used_bytes", "etcd_used_bytes", "What etcd holds. At 3/4 of its quota, forks stop."},
    {"etcd_quota_bytes", "etcd_quota_bytes", "The most that etcd may hold."},
    {"engine_exits_total", "engine_exits", "Crashes of the engine. Each is healed by replay."},
    {"machine_memory_available_bytes", "machine_available_bytes",
     "For all programs, by the kernel."},
    {"guest_threads", "threads", "Threads that may run guests."},
    {"guest_threads_wanted", "wanted_threads", "Those running, and clusters that wait for one."},
    {"cpu_claimed_millicores", "claimed_millicores",
     "What the clusters in use need for wall pace, with the host's overhead."},
    {"cpu_overhead_millicores", "overhead_millicores",
     "That overhead, such as digests and copies."},
    {"cpu_claimable_millicores", "claimable_millicores", "Beyond this, live forks are refused."},
    {"disk_claimed_bytes", "claimed_disk_bytes", "What the clusters in use have still to write."},
    {"disk_claimable_bytes", "claimable_disk_bytes", "Beyond this, forks are refused."},
    {"forks_waiting", "waiting_forks", "Forks that are waiting their turn for room."},
    {"cpu_awaited_millicores", "waiting_millicores",
     "What those forks' copies are expected to need."},
    {"pages_evicted_total", "evicted_pages", "Pages dropped from RAM to keep within the budget."},
    {"pages_fetched_total", "fetched_pages", "Pages brought back to RAM."},
    {"pages_compressed_total", "compressed_pages", "Pages of resting clusters compressed in RAM."},
    {"pages_decompressed_total", "decompressed_pages", "Compressed pages that were used again."},
    {"memory_compressed_bytes", "compressed_bytes", "The RAM that compressed pages take."},
    {"checkpoints_total", "checkpoints_taken", "Checkpoints taken."},
    {"clusters_moving", "clusters_moving", "Clusters that are on their way to another host."},
    {"moves_out_total", "moves_out", "Clusters that this host has handed to another."},
    {"moves_to_rebalance_total", "moves_to_rebalance", "Those that it could not keep at pace."},
    {"moves_in_total", "moves_in", "Clusters that this host has taken over while they ran."},
    {"moves_failed_total", "moves_failed", "Moves that were given up. Those clusters stayed."},
    {"digests_total", "digests_recorded", "Digests of memory and disks recorded for replays."},
    {"objects_short_of_copies", "objects_short_of_copies",
     "Checkpoints and inputs in this host's care that are not known to be on enough hosts."},
    {"store_repairs_owed", "store_repairs_owed",
     "Damaged or missing checkpoints and inputs that this host has yet to repair."},
    {"store_damaged_blobs", "store_damaged_blobs",
     "Stored blobs that have been found damaged since the host started."},
    {"store_failed_reads_total", "store_failed_reads", "Reads of the store that gave an error."},
    {"store_packs_in_doubt", "store_packs_in_doubt",
     "Packs whose reads fail, perhaps not for long."},
    {"store_damaged_packs", "store_damaged_packs", "Damaged packs that are not yet repaired."},
    {"store_set_aside_bytes", "store_set_aside_bytes", "Damaged packs that a person may delete."},
    {"store_pinned_bytes", "store_pinned_bytes", "Garbage that is kept until damage is repaired."},
    {"peer_sent_bytes_total", "peer_sent_bytes", "Pages sent to other hosts."},
    {"page_faults_total", "page_faults", "Waits for a page that was not in RAM."},
    {"cuts_borrowed_total", "cuts_borrowed", "Other hosts' cuts that were opened here."},
    {"cuts_borrowed_warm_total", "cuts_borrowed_warm", "Those that had been preloaded."},
    {"borrow_opening_seconds_total", "borrow_opening_us", "Until those cuts were open.", 1e-6},
    {"borrow_holding_seconds_total", "borrow_holding_us",
     "From then until their siblings could start.", 1e-6},
    {"preload_sent_bytes_total", "preload_sent_bytes", "Sent to keep likely parents warm."},
    {"peer_fetched_bytes_total", "peer_fetched_bytes", "Pages fetched from other hosts."},
};

// The figures of one moment.
class Reading {
 public:
  void Add(std::string_view name, const char* help, double value,
           const prometheus::Labels& labels = {}) {
    const auto add = [&](auto builder) {
      builder.Name(fmt::format("coppice_{}", name))
          .Help(help)
          .Register(registry_)
          .Add(labels)
          .Increment(value);
    };
    name.ends_with("_total") ? add(prometheus::BuildCounter()) : add(prometheus::BuildGauge());
  }

  std::vector<prometheus::MetricFamily> Collect() const { return registry_.Collect(); }

 private:
  prometheus::Registry registry_;
};

void AddHost(const v1::Host& self, Reading& reading) {
  reading.Add("build_info", "Always 1.", 1, {{"version", self.version()}});
  reading.Add("memory_budget_bytes", "This host's budget.", self.budget_bytes());
  reading.Add("memory_used_bytes", "Of the budget.", self.used_bytes());
  reading.Add("memory_reserved_bytes", "Promised to running clusters.", self.reserved_bytes());
  reading.Add("store_bytes", "Checkpoints and spilled pages on disk.", self.store_bytes());
  reading.Add("disk_free_bytes", "On the store's file system.", self.disk_free_bytes());
  reading.Add("pressure_ratio", "The fullest of CPUs, memory and disk. Above 1 it is overloaded.",
              self.pressure());
  for (const Sickness sickness : kSicknesses) {
    reading.Add("sick", "1 for the cause, while this host finds itself sick.",
                self.sickness() == NameOf(sickness) ? 1 : 0,
                {{"cause", std::string(NameOf(sickness))}});
  }
  for (const auto& [name, counter, help, scale] : kFromCounters) {
    const auto found = self.counters().find(counter);
    if (found != self.counters().end()) reading.Add(name, help, scale * found->second);
  }
}

void AddClusters(const v1::Host& self, Reading& reading) {
  reading.Add("clusters", "Clusters that this host owns.", self.cluster_count());
  std::map<std::string, int> troubles = {
      {"behind", 0}, {"quarantined", 0}, {"recovering", 0}, {"stalled", 0}};
  for (const v1::Activity& each : self.activity()) {
    ++troubles[each.quarantined()       ? "quarantined"
               : each.recovering()      ? "recovering"
               : each.stalled().empty() ? "behind"
                                        : "stalled"];
  }
  for (const auto& [trouble, count] : troubles) {
    reading.Add("clusters_troubled",
                "Those that are behind wall pace, recovering, stalled, or quarantined.", count,
                {{"trouble", trouble}});
  }
}

// These are all gauges, since the sum of the others falls when a cluster leaves it.
void AddAccount(const std::string& cluster, const v1::Account& account, Reading& reading) {
  const auto add = [&](std::string_view name, const char* help, double value) {
    reading.Add(fmt::format("cluster_{}", name), help, value, {{"cluster", cluster}});
  };
  add("cpu_cores", "What it needs for wall pace, or has lately used if stepped.", account.cores());
  add("cpu_seconds", "Its CPU time so far.", account.cpu_seconds());
  add("resident_bytes", "The RAM that it has allocated.", account.resident_bytes());
  add("spilled_bytes", "Its pages that are now only on disk.", account.spilled_bytes());
  add("disk_bytes", "About what the store holds for it.", account.disk_bytes());
  add("disk_written_bytes", "Written to the store for it so far.", account.disk_written_bytes());
  add("disk_bytes_per_second", "Written for it lately.", account.disk_bytes_per_second());
  add("peer_sent_bytes", "Copied to other hosts for it so far.", account.peer_sent_bytes());
  add("peer_fetched_bytes", "Fetched from other hosts for it so far.",
      account.peer_fetched_bytes());
  add("client_received_bytes", "Its inputs so far.", account.received_bytes());
  add("client_sent_bytes", "Its outputs so far.", account.sent_bytes());
}

void AddFleet(const tree::TreeView& journal, Reading& reading) {
  std::map<std::string, int> states = {{"down", 0}, {"drained", 0}, {"serving", 0}};
  const size_t nodes = journal.Read([&](const tree::Tree& tree) {
    for (const auto& [name, host] : tree.hosts()) {
      ++states[tree.IsDrained(name) ? "drained" : tree.IsAlive(name) ? "serving" : "down"];
    }
    return tree.nodes().size();
  });
  reading.Add("fleet_nodes", "The whole tree's clusters, and their pruned ancestors.", nodes);
  for (const auto& [state, count] : states) {
    reading.Add("fleet_hosts", "The whole fleet's hosts.", count, {{"state", state}});
  }
}

// The administrator's name is in brackets, which no user's can have.
void AddUsers(const tree::TreeView& journal, Reading& reading) {
  v1::UsersReply all =
      journal.Read([](const tree::Tree& tree) { return api::DescribeUsers(tree, {}); });
  if (all.users().empty()) return;
  (*all.add_users() = all.administrator()).set_name("(administrator)");
  for (const v1::User& user : all.users()) {
    const auto add = [&](std::string_view name, const char* help, double value) {
      reading.Add(fmt::format("user_{}", name), help, value, {{"user", user.name()}});
    };
    add("clusters", "The user's clusters in the whole fleet.", user.cluster_count());
    add("cpu_cores", "The cores that those are charged.", user.cores());
    add("memory_bytes", "The memory that those are charged.", user.memory_bytes());
    add("share", "The user's weight against the others.", user.share());
    constexpr char kQuota[] = "The user's quota. Absent if there is none.";
    if (user.has_max_clusters()) add("quota_clusters", kQuota, user.max_clusters());
    if (user.has_max_cores()) add("quota_cpu_cores", kQuota, user.max_cores());
    if (user.has_max_memory_bytes()) add("quota_memory_bytes", kQuota, user.max_memory_bytes());
  }
}

}  // namespace

absl::StatusOr<std::string> Metrics(const SiteParts& host) {
  v1::HostsRequest request;
  request.set_this_host_only(true);
  request.set_with_troubles(true);
  Call call;
  ASSIGN_OR_RETURN(const v1::HostsReply reply, api::Hosts(host, request, call));
  std::vector<ClusterSeries::Named> all = host.load_monitor.DescribeAll();
  return Blocking([&] {
    const std::vector<ClusterSeries::Named> accounts =
        host.cluster_series.Choose(std::move(all), SecondsSince({}));
    Reading reading;
    for (const auto& [cluster, account] : accounts) AddAccount(cluster, account, reading);
    for (const v1::Host& self : reply.hosts()) {
      AddHost(self, reading);
      AddClusters(self, reading);
    }
    AddFleet(host.journal, reading);
    AddUsers(host.journal, reading);
    const prometheus::TextSerializer text;
    return text.Serialize(reading.Collect()) + text.Serialize(host.calls.Collect());
  });
}

}  // namespace coppice
