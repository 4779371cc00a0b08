// Requests about running clusters. A fork is TakeCut.

#include <absl/container/flat_hash_set.h>

#include "base/fault_point.h"
#include "base/size.h"
#include "cluster/planted_bugs.h"
#include "engine/engine.h"
#include "pages/footprint.h"

namespace coppice {
namespace {

// One reply that several clusters each give a part of, on their own threads.
class ClockReadings {
 public:
  ClockReadings(size_t count, Responder responder)
      : positions_(count), responder_(std::move(responder)) {}

  ~ClockReadings() {
    engine::Reply reply;
    engine::Clocks& clocks = *reply.mutable_clocks();
    for (const std::optional<engine::Position>& position : positions_) {
      if (!position) return;  // That cluster was dropped, as the responder will say.
      *clocks.add_positions() = *position;
    }
    responder_.Send(std::move(reply));
  }

  void Set(size_t index, engine::Position position) { positions_[index] = std::move(position); }

 private:
  std::vector<std::optional<engine::Position>> positions_;
  Responder responder_;
};

}  // namespace

// Room is reserved first, so a fork that is refused never disturbs its parent.
absl::Status Engine::TakeCut(engine::TakeCut request, Responder& responder) {
  ASSIGN_OR_RETURN(const std::shared_ptr<ClusterTask> parent, tasks_.Find(request.cluster()));
  if (request.cut() != 0) RETURN_IF_ERROR(cuts_.CheckUnused(request.cut()));
  ASSIGN_OR_RETURN(Budget::Reservations reservations, Reserve(request.start(), parent->need()));
  parent->PostInPassing([this, &parent = *parent, request = std::move(request),
                         reservations = std::move(reservations), responder = std::move(responder),
                         asked = WallClock::now()](ClusterDriver& driver) mutable {
    if (!request.in_passing()) driver.ApplyWaitingInputs();
    responder.Send(CutAndStart(request, parent, driver, std::move(reservations), asked));
  });
  return absl::OkStatus();
}

Engine::Reply Engine::CutAndStart(const engine::TakeCut& request, ClusterTask& parent,
                                  ClusterDriver& driver, Budget::Reservations reservations,
                                  WallTime asked) {
  ASSIGN_OR_RETURN(Cut cut, driver.TakeCut());
  if (request.has_start()) CommitPlantedBugs(cut);
  const std::shared_ptr<const HeldCut> held = cuts_.Adopt(std::make_unique<HeldCut>(
      HeldCut{std::move(cut),
              driver.position(),
              parent.replay_cost().ForCut(),
              parent.account().lineage(),
              request.has_start() ? driver.ListInheritance() : Cluster::Inheritance(),
              {},
              parent.user()}));
  if (request.has_start()) FaultPoint("fork.cut");
  if (request.cut() != 0) cuts_.Add(request.cut(), held);
  StartSiblings(request.start(), held, std::move(reservations));

  engine::Reply reply;
  engine::CutTaken& taken = *reply.mutable_cut_taken();
  *taken.mutable_position() = held->position;
  taken.set_due_instant_ns(ToNs(driver.DueInstant(WallClock::now())));
  taken.set_epoch_seconds(held->cut.epoch_seconds);
  taken.set_replay_cost_ns(held->replay_cost.cost().count());
  for (const Cut::Member& member : held->cut.members) {
    taken.set_frames_in_flight(taken.frames_in_flight() + member.port.in_flight.size() +
                               member.port.sending.size());
  }
  if (engine::AgentStalls stalls = driver.SaveStalls(); !stalls.stalls().empty()) {
    *taken.mutable_agent_stalls() = std::move(stalls);
  }
  taken.set_pause_wall_ns((WallClock::now() - asked).count());
  return reply;
}

Engine::Reply Engine::SetAside(const engine::Reserve& request) {
  const auto need = Budget::Need::Of(request.machines(), request.memory_bytes());
  const uint64_t each_bytes = request.stay_paused() ? need.paused_bytes : need.running_bytes;
  rooms_.erase(request.room());
  engine::Reply reply;
  engine::Reserved& reserved = *reply.mutable_reserved();
  reserved.set_count_if_empty(budget_.reservable_bytes_if_empty() /
                              std::max<uint64_t>(each_bytes, 1));
  uint64_t count = request.count();
  reclaimer_.PrepareToReserve(count * each_bytes + request.owed_bytes());
  if (const uint64_t free_bytes = budget_.reservable_bytes(); request.owed_bytes() > 0) {
    const uint64_t left_bytes = free_bytes - std::min(free_bytes, request.owed_bytes());
    count = std::min(count, left_bytes / std::max<uint64_t>(each_bytes, 1));
    if (count < request.count()) {
      reserved.set_refusal(fmt::format(
          "{} of memory is needed, {} is free, and clusters that are being recovered need {} of "
          "that. Prune clusters, or add a host",
          FormatSize(request.count() * each_bytes), FormatSize(free_bytes),
          FormatSize(request.owed_bytes())));
    }
  }
  while (count > 0) {
    auto reservations = budget_.Reserve(count, need, !request.stay_paused());
    if (reservations.ok()) {
      rooms_[request.room()] = *std::move(reservations);
      reserved.set_count(count);
      break;
    }
    if (absl::IsUnavailable(reservations.status())) return reservations.status();
    if (reserved.refusal().empty())
      reserved.set_refusal(std::string(reservations.status().message()));
    count = std::min(count - 1, budget_.reservable_bytes() / each_bytes);
  }
  return reply;
}

Engine::Reply Engine::Start(const engine::Start& request) {
  ASSIGN_OR_RETURN(const std::shared_ptr<const HeldCut> held, cuts_.Find(request.cut()));
  ASSIGN_OR_RETURN(Budget::Reservations reservations,
                   Reserve(request, Budget::Need::Of(held->cut)));
  StartSiblings(request, held, std::move(reservations));
  return engine::Reply();
}

absl::StatusOr<Budget::Reservations> Engine::Reserve(const engine::Start& request,
                                                     Budget::Need need) {
  absl::flat_hash_set<uint64_t> seen;
  for (const uint64_t id : request.clusters()) {
    RETURN_IF_ERROR(tasks_.CheckUnused(id));
    if (!seen.insert(id).second) return absl::InvalidArgumentError("two siblings have one id");
  }
  if (!request.stay_paused() && !request.recovering()) {
    reclaimer_.PrepareToReserve(request.clusters_size() * need.running_bytes);
  }
  return budget_.Reserve(request.clusters_size(), need, !request.stay_paused(),
                         request.recovering());
}

void Engine::StartSiblings(const engine::Start& request, const std::shared_ptr<const HeldCut>& cut,
                           Budget::Reservations reservations) {
  const ClusterDriver::Timing timing{request.clock(),
                                     std::chrono::nanoseconds(request.idle_limit_ns())};
  const std::string& user = request.user().empty() ? cut->user : request.user();
  for (int i = 0; i < request.clusters_size(); ++i) {
    const uint64_t id = request.clusters(i);
    const auto begin_digest = [this, id, user](PendingDigest digest, DigestTask::Done done) {
      BeginDigest(std::move(digest), id, user, std::move(done));
    };
    tasks_.Add(id,
               tasks_.Adopt(std::make_unique<ClusterTask>(
                   id, user, cut, timing, std::move(reservations[i]),
                   ClusterTask::Surroundings{scheduler_, channel_, code_cache_,
                                             std::bind_front(&PagePrefetcher::Recall, &prefetcher_),
                                             begin_digest, [this, id] { tasks_.Flag(id); }})));
  }
}

absl::Status Engine::Control(const engine::Control& request, Responder& responder) {
  ASSIGN_OR_RETURN(const Tasks tasks, FindAll(request.clusters()));
  std::vector<Budget::Reservation*> reservations;
  for (const auto& task : tasks) reservations.push_back(&task->reservation());
  if (request.run() == engine::Control::RESUME || request.run() == engine::Control::RESERVE) {
    if (!budget_.ReserveToRun(reservations, request.admitted()).ok()) {
      reclaimer_.PrepareToReserve(UINT64_MAX);
      RETURN_IF_ERROR(budget_.ReserveToRun(reservations, request.admitted()));
    }
  }
  if (request.run() == engine::Control::PAUSE) {
    for (Budget::Reservation* reservation : reservations) reservation->ShrinkToPaused();
  }

  const auto readings = std::make_shared<ClockReadings>(tasks.size(), std::move(responder));
  for (size_t i = 0; i < tasks.size(); ++i) {
    tasks[i]->Post([readings, i, run = request.run(), idle = request.idle(),
                    held_up = std::chrono::nanoseconds(request.streams_held_up_ns()),
                    due = GuestTimeFromNs(request.due_instant_ns()),
                    stall = GuestDuration(request.stall_ns())](ClusterDriver& driver) {
      if (stall.count() != 0) driver.cluster().Stall(stall);
      driver.Control(run);
      if (idle) driver.IdleOut(WallClock::now());
      if (held_up.count() != 0) driver.NoteStreamsHeldUpUntil(WallClock::now() + held_up);
      driver.CatchUpWith(due, WallClock::now());
      engine::Position position = driver.position();
      position.set_window_ns(driver.window().count());
      readings->Set(i, std::move(position));
    });
  }
  return absl::OkStatus();
}

void Engine::Submit(engine::Submit request) {
  for (engine::Submit::Batch& batch : *request.mutable_batches()) {
    const auto task = tasks_.Find(batch.cluster());
    if (task.ok()) {
      (*task)->Post([batch = std::move(batch)](ClusterDriver& driver) mutable {
        driver.Submit(std::move(batch));
      });
      continue;
    }
    engine::Report report;
    report.mutable_event()->set_cluster(batch.cluster());
    for (const engine::Submit::Tagged& tagged : batch.inputs()) {
      Refuse(tagged, task.status(), *report.mutable_event());
    }
    channel_.Send(report);
  }
}

void Engine::Drop(const engine::Drop& request) {
  for (const uint64_t id : request.clusters()) {
    rooms_.erase(id);
    if (const std::shared_ptr<ClusterTask> task = tasks_.Remove(id)) {
      task->Close();
      task->reservation().Release();
    }
  }
  for (const uint64_t id : request.cuts()) cuts_.Remove(id);
}

Engine::Reply Engine::TakeFrames(const engine::TakeFrames& request) {
  engine::Reply reply;
  for (const uint64_t id : request.clusters()) {
    const auto task = tasks_.Find(id);
    if (!task.ok()) continue;
    if (auto frames = (*task)->TakeFrames()) *reply.add_recorded_frames() = *std::move(frames);
  }
  return reply;
}

Engine::Reply Engine::Weigh(uint64_t cluster) {
  ASSIGN_OR_RETURN(const std::shared_ptr<ClusterTask> task, tasks_.Find(cluster));
  engine::Reply reply;
  std::vector<PageTree> clones;
  {
    const ClusterTask::Hold hold(*task);
    reply.mutable_weight()->set_private_bytes(hold.driver().PrivateBytes());
    clones = hold.driver().ClonePages();
  }
  std::vector<const PageTree*> trees;
  trees.reserve(clones.size());
  for (const PageTree& clone : clones) trees.push_back(&clone);
  reply.mutable_weight()->set_touched_bytes(ReachableBytes(trees));
  return reply;
}

absl::Status Engine::Visit(uint64_t cluster, Responder& responder,
                           absl::AnyInvocable<void(ClusterDriver&, Responder)> visit) {
  ASSIGN_OR_RETURN(const std::shared_ptr<ClusterTask> task, tasks_.Find(cluster));
  task->Post([visit = std::move(visit), responder = std::move(responder)](
                 ClusterDriver& driver) mutable { visit(driver, std::move(responder)); });
  return absl::OkStatus();
}

absl::StatusOr<Engine::Tasks> Engine::FindAll(const Ids& clusters) const {
  Tasks tasks;
  for (const uint64_t id : clusters) {
    ASSIGN_OR_RETURN(std::shared_ptr<ClusterTask> task, tasks_.Find(id));
    tasks.push_back(std::move(task));
  }
  return tasks;
}

}  // namespace coppice
