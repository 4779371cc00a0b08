#include "host/api/task_upkeep.h"

#include "host/api/api.h"
#include "host/api/cancel.h"
#include "host/api/tasks.h"
#include "host/api/unattended_tasks.h"
#include "host/cluster/waiting_clients.h"

namespace coppice::api {

namespace {

using namespace std::chrono_literals;

constexpr auto kLongestRenewal = 30s;
// Longer than a pause of their timeouts lasts, so that a clock moves however slow a stream's calls
// are.
constexpr auto kJournalIsHeldUpAfter = 500ms;
constexpr auto kRefusedClientsReturnWithin = 2s;

// Tells the other owners of a request's clusters that its client is still waiting.
// An Exec with no targets does nothing, but counts as a call for its id.
void Renew(const InputParts& host, const WaitingClients::Renewal& renewal) {
  std::set<std::string> owners;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : renewal.clusters) {
      const tree::Node* node = tree.Find(id);
      if (node != nullptr && !node->pruned()) owners.insert(node->owner());
    }
  });
  owners.erase(host.journal.host().name());
  v1::ExecRequest reminder;
  reminder.set_request_id(renewal.request_id);
  for (const std::string& owner : owners) {
    Spawn([&host, owner, reminder] {
      host.peers.Call(owner, &ApiStub::AsyncExec, reminder, {.limit = kLongestRenewal})
          .IgnoreError();
    });
  }
}

}  // namespace

void StampRequestRevisions(const InputParts& host) {
  std::vector<std::pair<LoadedClusterPtr, uint64_t>> undated;
  for (const LoadedClusterPtr& cluster : host.cluster_table.AllAwake()) {
    const TaskLog& log = cluster->tasks();
    if (log.HasUndatedRequests()) undated.emplace_back(cluster, log.changes());
  }
  if (undated.empty() || !host.journal.Health().ok() || !host.recorder.Sync().ok()) return;
  const int64_t revision = host.journal.latest_revision();
  for (const auto& [cluster, changes] : undated)
    cluster->tasks().StampRequestRevisions(changes, revision);
}

void PauseStreamTimeouts(const InputParts& host, EngineLink& engine) {
  const bool is_refusing = !host.journal.Health().ok();
  const auto waiting = host.recorder.ListHeldUpStreams(kJournalIsHeldUpAfter);
  if (!is_refusing && waiting.empty()) return;
  const WallClock::duration held_up =
      is_refusing ? kRefusedClientsReturnWithin : 3 * kPauseStreamsEvery;
  engine::Request request;
  request.mutable_control()->set_streams_held_up_ns(held_up / 1ns);
  for (const LoadedClusterPtr& cluster : host.cluster_table.AllAwake()) {
    if (is_refusing ? cluster->tasks().has_running() : waiting.contains(cluster.get()))
      cluster->Tell(engine::Control::RUN_UNCHANGED, *request.mutable_control());
  }
  if (!request.control().clusters().empty()) engine.Tell(std::move(request));
}

absl::Status SweepTasks(const InputParts& host, Rounds::Place& place) {
  // No client can wait for its task while the journal is out of reach, so that time does not count.
  if (!host.journal.Health().ok()) return absl::OkStatus();
  for (const WaitingClients::Renewal& renewal : host.waiting_clients.Sweep()) Renew(host, renewal);
  const auto is_asked_for = std::bind_front(&WaitingClients::IsAskedFor, &host.waiting_clients);
  std::vector<Recorder::Delivery> cancels;
  for (const LoadedClusterPtr& cluster : host.cluster_table.NextRound(place)) {
    for (const auto& task : cluster->tasks().Sweep(is_asked_for)) {
      const std::string key = cluster->tasks().RequestOf(task->record);
      if (host.waiting_clients.Has(RequestIdOfTask(key))) {
        NoteClientOf(*cluster, *task);
        continue;
      }
      Input& cancel = cancels.emplace_back(cluster).input;
      cancel.set_machine(task->record.machine());
      cancel.mutable_cancel()->set_command(task->record.command());
      cancel.mutable_cancel()->mutable_cancellation()->set_abandoned(true);
    }
    RenewExecDeadlines(host, cluster);
    TendStreamDeadlines(host, cluster).IgnoreError();  // It may have left.
    cluster->ReportCharge();
  }
  if (cancels.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(host.recorder.Give(std::move(cancels)).status());
  return host.recorder.Sync();
}

}  // namespace coppice::api
