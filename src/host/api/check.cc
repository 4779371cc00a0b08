// The Check call: every host verifies and repairs its own store and recounts its engine's pages.

#include "host/api/api.h"
#include "host/cold/object_store.h"
#include "host/recovery/store_maintenance.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"

namespace coppice::api {
namespace {

// On an overloaded host, the replays may take many minutes.
constexpr std::chrono::seconds kLongestWaitForReplays{20};

absl::StatusOr<v1::CheckReply> CheckHere(const CheckParts& host, const Call& call) {
  v1::CheckReply reply;
  auto& counters = *reply.mutable_counters();

  ASSIGN_OR_RETURN(StoreMaintenance::Findings findings, host.maintenance.Repair());
  const absl::Status objects = host.objects.CheckAccess();
  if (!objects.ok()) findings.problems.emplace_back(objects.message());
  // That is something to report, and no reason to ask again.
  const auto is_disk_failing = [&] {
    const Store::Usage store = host.storage.store().usage();
    return !findings.problems.empty() && store.packs_in_doubt + store.damaged_packs > 0;
  };
  // If the repair has found all that a replay needs, and none has failed, it is only slow.
  const auto is_worth_waiting = [&, began = WallClock::now()](const tree::ClusterId& id) {
    if (call.abandoned() || !host.cluster_table.CheckNotStalled().ok()) return false;
    return WallClock::now() < began + kLongestWaitForReplays || !findings.problems.empty() ||
           !host.cluster_table.AwaitsReplay(id);
  };
  for (const tree::ClusterId& id : host.cluster_table.Hosted()) {
    ++counters["clusters"];
    if (host.cluster_table.IsUnloaded(id)) continue;  // The repair has verified its checkpoint.
    if (host.cluster_table.Find(id) != nullptr) continue;
    const auto wanted = std::bind_front(is_worth_waiting, id);
    absl::Status status =
        wanted() ? host.cluster_table.Get(id, wanted).status() : absl::CancelledError();
    if (call.abandoned()) return absl::CancelledError("the client has gone");
    if (absl::IsCancelled(status) && !wanted()) {
      ++counters["clusters_replaying"];
      if (const absl::Status stall = host.cluster_table.CheckNotStalled(); !stall.ok()) {
        findings.problems.push_back(
            fmt::format("cluster {} is not recovered, and {}. Make room, or drain that host", id,
                        std::string(stall.message())));
      }
      continue;
    }
    // Its next owner loads it in any case, and in a busy fleet some cluster is always moving.
    if (IsMoving(status) || !host.router.OwnsAll({&id, 1})) continue;
    const std::optional<tree::Checkpoint> latest = LatestCheckpoint(host.journal, id);
    const bool needs_objects = !objects.ok() || (latest && latest->is_archived());
    if (absl::IsUnavailable(status) && !is_disk_failing() && !needs_objects) return status;
    if (!status.ok() && !absl::IsNotFound(status)) findings.problems.emplace_back(status.message());
  }

  RETURN_IF_ERROR(WithEtcd([&] { return host.journal.Collect(); }));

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
      absl::IsResourceExhausted(collected)) {
    findings.problems.push_back("its garbage cannot be collected: " +
                                std::string(collected.message()));
  } else if (!collected.ok() && !is_disk_failing()) {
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

// Every host that is up must be among the `checked`.
void ReportOrphans(const tree::Tree& tree, const std::set<std::string>& checked,
                   v1::CheckReply& reply) {
  for (const std::string& owner : tree.Owners()) {
    if (checked.contains(owner)) continue;
    for (const tree::Node* node : tree.OwnedBy(owner)) {
      reply.add_problems(fmt::format("Cluster {} is on {}, which is down.", node->id(), owner));
    }
  }
}

}  // namespace

absl::StatusOr<v1::CheckReply> Check(const CheckParts& host, const v1::CheckRequest& request,
                                     Call& call) {
  RETURN_IF_ERROR(host.router.CatchUp());
  const auto check_here = [&] {
    return WhileJournalAnswers(
        host.journal, [&host, own = Call(call.attempt())] { return CheckHere(host, own); });
  };
  if (call.forwarded()) return check_here();

  v1::CheckReply reply;
  std::set<std::string> asked;
  // A host may join, and take clusters, while the others are being checked.
  while (true) {
    std::vector<std::string> names;
    host.journal.Read([&](const tree::Tree& tree) {
      for (const auto& [name, record] : tree.hosts()) {
        const bool is_up = name == host.journal.host().name() || tree.IsAlive(name);
        if (is_up && asked.insert(name).second) names.push_back(name);
      }
      if (names.empty()) ReportOrphans(tree, asked, reply);
    });
    if (names.empty()) break;
    absl::Status status;
    InParallel(names.size(), [&](size_t i) {
      const absl::StatusOr<v1::CheckReply> part =
          names[i] == host.journal.host().name()
              ? check_here()
              : host.peers.Call(names[i], &ApiStub::AsyncCheck, request,
                                {.still_wanted = call.still_wanted()});
      // Another host may be able to reach it.
      const bool is_out_of_reach =
          absl::IsUnavailable(part.status()) && names[i] != host.journal.host().name();
      status.Update(is_out_of_reach ? AsOutOfReach(part.status()) : part.status());
      if (part.ok()) AddToCheck(asked.size() > 1 ? names[i] + ": " : "", *part, reply);
    });
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(host.router.CatchUp());
  }

  ASSIGN_OR_RETURN(const auto problems, WithEtcd([&] { return host.journal.Check(); }));
  for (const std::string& problem : problems) reply.add_problems(problem);
  ASSIGN_OR_RETURN(const auto missing, host.objects.ListProblems(call.still_wanted()));
  for (const std::string& problem : missing) reply.add_problems(problem);
  return reply;
}

}  // namespace coppice::api
