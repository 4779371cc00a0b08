#include "host/recovery/replayer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/cause.h"
#include "base/cpus.h"
#include "base/fault_point.h"
#include "host/cluster/input_record.h"
#include "host/recovery/page_digests.h"
#include "host/recovery/replay_turns.h"
#include "machine/version.h"
#include "tree/needs.h"
#include "tree/processors.h"
#include "tree/replay_plan.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using tree::KeyOf;

// A long history goes to the engine in parts of about this size.
constexpr size_t kMaxPartBytes = 8_MiB;
// A search that forks the past again and again starts each replay from the cuts of so many others.
constexpr uint64_t kRecentReplays = 32;
// A replay begins again so many times for want of a page, before it fails.
constexpr int kMaxLostStarts = 3;
constexpr auto kTurn = ReplayTurns::kLockstepTurn;

std::span<const tree::Input> InputsBetween(const tree::ReplayPlan::Segment& segment,
                                           const tree::Position& from, const tree::Position& to) {
  const auto before = [&](const tree::Position& position) {
    return std::ranges::lower_bound(segment.inputs, position.inputs(), {}, &tree::Input::sequence);
  };
  return {before(from), before(to)};
}

void AddFrames(std::span<const peer::FrameChunk* const> chunks, engine::Replay& replay) {
  for (const peer::FrameChunk* chunk : chunks) {
    engine::RecordedFrames& frames = *replay.add_frames();
    frames.set_from_ns(chunk->from_ns());
    frames.set_to_ns(chunk->to_ns());
    frames.set_log(chunk->log());
  }
}

// Paused, or the room that it reserved would be denied to clients just after a crash.
absl::Status StartScratch(const tree::TreeView& journal, const Replayer::Goal& goal,
                          LoadedCluster& scratch, const LoadedCut& from) {
  tree::Settings paused;
  paused.set_paused(true);
  journal.Read([&](const tree::Tree& tree) {
    if (const tree::Node* node = tree.Find(goal.life.id)) paused.set_user(node->settings().user());
  });
  RETURN_IF_ERROR(StartAgain(scratch, from, paused));
  scratch.tasks().KeepEveryResult();
  return absl::OkStatus();
}

absl::Status CheckWanted(const tree::TreeView& journal, const Replayer::Goal& goal) {
  if (!goal.for_descendants) RETURN_IF_ERROR(journal.Get(goal.life).status());
  if ((!goal.recovery || goal.recovery()) && (!goal.still_wanted || goal.still_wanted())) return {};
  return absl::CancelledError("the replay is no longer wanted");
}

// While the result lasts, this ends the scratch as soon as its replay is not wanted. Its own fiber
// cannot, since that waits for an engine which may have stalled the replay for want of memory.
[[nodiscard]] auto EndIfUnwanted(LoadedCluster& scratch, const tree::TreeView& journal,
                                 const Replayer::Goal& goal) {
  const auto over = std::make_shared<bool>(false);
  Spawn([&, over] {
    for (Sleep(kTurn); !*over; Sleep(kTurn)) {
      if (absl::Status wanted = CheckWanted(journal, goal); !wanted.ok())
        return scratch.End(wanted);
      scratch.ReportCharge();  // Its output may have gone to the store.
    }
  });
  return absl::Cleanup([over] { *over = true; });
}

// A replay of any length touches tens of thousands of pages. On a busy host, waiting for them one
// by one takes longer than the replay does.
void WarmFor(const tree::ReplayPlan& plan, const LoadedCut& start) {
  constexpr uint64_t kShortReplayNs = 1'000'000'000;
  if (plan.segments.back().end.instant_ns() < start.position.instant_ns() + kShortReplayNs) return;
  Warm(start, engine::Warm::ITS_OWN);
}

absl::Status CheckPagesIfRecorded(const tree::ReplayPlan::Segment& segment,
                                  const LoadedCut& reached) {
  if (!segment.digest || KeyOfDigest(*segment.digest) != KeyOf(reached.position))
    return absl::OkStatus();
  return CheckPages(reached, *segment.digest);
}

// The position of the latest checkpoint on the way to the goal, whether or not it is sound.
tree::PositionKey LatestStart(const tree::TreeView& journal, const Replayer::Goal& goal) {
  return journal.Read([&](const tree::Tree& tree) {
    tree::PositionKey limit = goal.until ? KeyOf(*goal.until) : tree::kForever;
    for (const tree::Node* node = tree.Find(goal.life.id); node != nullptr;
         node = tree.Find(node->parent_id())) {
      if (const auto* found = tree.LatestCheckpoint(node->id(), limit)) {
        return KeyOf(found->position());
      }
      limit = std::min(limit, KeyOf(node->origin()));
    }
    return tree::PositionKey();
  });
}

bool IsGarbage(const tree::TreeView& journal, const tree::ClusterId& id,
               const tree::Position& moment) {
  return journal.Read([&](const tree::Tree& tree) {
    const tree::Node* node = tree.Find(id);
    return node != nullptr && KeyOf(moment) >= KeyOf(node->origin()) &&
           !tree::IsNeeded(tree, *node, KeyOf(moment));
  });
}

absl::Status NoLongerRetained() {
  return absl::InvalidArgumentError(
      "that part of its history is no longer retained. `coppice history` says what is");
}

absl::Status CheckCanReplay(const tree::TreeView& journal, const tree::ClusterId& id) {
  return journal.Read([&](const tree::Tree& tree) -> absl::Status {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr) return absl::OkStatus();
    absl::Status status = tree::CheckCanRun(journal.host(), *node);
    if (status.ok() || node->pruned() || node->owner() != journal.host().name()) return status;
    RETURN_IF_ERROR(tree::CheckSomeHostCanRun(tree, *node));
    // Its owner hands it over as soon as that host can take it.
    return absl::UnavailableError(status.message());
  });
}

}  // namespace

std::optional<tree::Checkpoint> LatestCheckpoint(const tree::TreeView& journal,
                                                 const tree::ClusterId& id) {
  return journal.Read([&](const tree::Tree& tree) {
    const tree::Checkpoint* latest = tree.LatestCheckpoint(id);
    return latest == nullptr ? std::nullopt : std::optional(*latest);
  });
}

Replayer::Replayer(tree::InputLog& journal, AsyncStore& storage, CutReplicas& replicas,
                   Recorder& recorder, RecordedFrames& frames)
    : journal_(journal),
      storage_(storage),
      replicas_(replicas),
      recorder_(recorder),
      frames_(frames),
      queue_(std::min<int>(journal.host().cores(), UsableCpus())) {}

absl::StatusOr<LoadedCut> Replayer::Reach(const std::shared_ptr<EngineLink>& engine,
                                          const Goal& goal) {
  absl::StatusOr<LoadedCut> reached = ReachById(engine, goal);
  RETURN_IF_ERROR(journal_.CheckNotReplaced(goal.life));
  return reached;
}

absl::StatusOr<LoadedCut> Replayer::ReachById(const std::shared_ptr<EngineLink>& engine,
                                              const Goal& goal) {
  if (std::optional<LoadedCut> followed = FromBookmark(engine, goal)) return *std::move(followed);
  if (std::optional<LoadedCut> borrowed = Shortcut(engine, goal)) return *std::move(borrowed);
  const auto retained = Retain();
  int lost_starts = 0;
  for (Shortcuts shortcuts;; shortcuts.taken = false) {
    const size_t unloadable = shortcuts.unloadable.size();
    const tree::PositionKey start = LatestStart(journal_, goal);
    absl::StatusOr<LoadedCut> reached = Replay(engine, goal, shortcuts);
    if (shortcuts.unloadable.size() > unloadable) continue;
    // Other hosts lend a start's pages only as they are touched, and collect them once a later
    // standby or checkpoint has replaced it. The cuts that were reached from it lack them too.
    if (CauseOf(reached.status()) == Cause::kPageLost) {
      reached_.clear();
      if (++lost_starts <= kMaxLostStarts) continue;
    }
    // A checkpoint that has overtaken the replay lets the inputs before it be collected.
    if (absl::IsDataLoss(reached.status())) {
      RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
      if (LatestStart(journal_, goal) > start) continue;
    }
    if (reached.ok() || !shortcuts.taken) return reached;

    // A standby has one copy, which may have gone since, and a reached cut may rest on one.
    if (absl::IsDataLoss(reached.status()) || absl::IsUnavailable(reached.status()))
      reached_.clear();
    if (!absl::IsDataLoss(reached.status()) || BugPlanted("standby.trust_the_record"))
      return reached;
    shortcuts.allowed = false;
  }
}

absl::StatusOr<LoadedCut> Replayer::Replay(const std::shared_ptr<EngineLink>& engine,
                                           const Goal& goal, Shortcuts& shortcuts) {
  const WallClock::time_point began = WallClock::now();
  absl::StatusOr<tree::ReplayPlan> sound = SoundPlan(goal, shortcuts.unloadable);
  if (!sound.ok() && shortcuts.allowed) sound = PlanDespiteLoss(goal, sound.status());
  RETURN_IF_ERROR(journal_.CheckNotReplaced(goal.life));
  ASSIGN_OR_RETURN(tree::ReplayPlan plan, std::move(sound));
  RETURN_IF_ERROR(CheckMachineVersion(tree::MachineVersionOf(plan.checkpoint)));
  RETURN_IF_ERROR(CheckCanReplay(journal_, goal.life.id));
  const tree::PositionKey recorded = KeyOf(plan.checkpoint.position());
  const uint64_t skipped_cost_ns = shortcuts.allowed ? SkipToStandby(plan) : 0;
  shortcuts.taken = KeyOf(plan.checkpoint.position()) != recorded;

  if (Segment& last = plan.segments.back(); goal.digest && last.life == goal.life) {
    const tree::PositionKey in_journal = last.digest ? KeyOfDigest(*last.digest) : tree::kForever;
    if (in_journal > KeyOf(last.end) || in_journal < KeyOfDigest(*goal.digest)) {
      last.digest = goal.digest;
    }
  }

  const uint64_t end_ns = plan.segments.back().end.instant_ns();
  LoadedCut at;
  for (const Segment& segment : plan.segments) {
    const auto turn = [&] {
      const auto waiting = queue_.NoteWaiting(goal.life.id, segment.life.id);
      return turns_.Take(segment.life.id);
    }();
    const bool is_first = &segment == &plan.segments.front();
    const LoadedCut* nearest =
        shortcuts.allowed ? Nearest(engine, segment.life, segment.end) : nullptr;
    if (nearest != nullptr && KeyOf(nearest->position) >= KeyOf(plan.checkpoint.position())) {
      at = *nearest;
      shortcuts.taken = true;
    } else if (is_first) {
      absl::StatusOr<LoadedCut> loaded =
          Load(engine, plan.checkpoint, skipped_cost_ns, goal.life.id);
      if (absl::IsInvalidArgument(loaded.status())) {
        spdlog::error("a checkpoint of {} does not load: {}", segment.life.id,
                      std::string(loaded.status().message()));
        if (!shortcuts.taken) shortcuts.unloadable.insert(tree::ContentsOf(plan.checkpoint));
        return absl::DataLossError(loaded.status().message());
      }
      ASSIGN_OR_RETURN(at, std::move(loaded));
      Remember(segment.life, at);
      FaultPoint("recovery.loaded");
      WarmFor(plan, at);
      if (goal.recovery) spdlog::info("loaded {} in {:.3f} s", goal.life.id, SecondsSince(began));
    } else {
      at.tasks = at.tasks.Inherited();
    }
    const bool may_be_draft =
        goal.recovery && tree::MachineVersionOf(plan.checkpoint) == kVersionWithDraft;
    ASSIGN_OR_RETURN(at, may_be_draft ? PlayEitherWay(segment, at, goal, end_ns)
                                      : Play(segment, std::move(at), goal, end_ns));
  }
  FaultPoint("recovery.replayed");
  return at;
}

absl::Status Replayer::MendOutput(const LoadedClusterPtr& cluster,
                                  const StillWanted& still_wanted) {
  const auto turn = mending_.Take(cluster->id());
  if (!cluster->tasks().HasDamagedOutput()) return absl::OkStatus();
  // Or else the store would claim to have what the replay writes.
  RETURN_IF_ERROR(Blocking([&] { return storage_.store().ScrubIfSuspect(); }));
  cluster->tasks().SealRunning();
  const Goal goal = {
      .life = cluster->life(), .until = cluster->position(), .still_wanted = still_wanted};
  RETURN_IF_ERROR(recorder_.Confirm(cluster));
  absl::StatusOr<LoadedCut> replayed = Reach(cluster->engine(), goal);
  if (replayed.ok()) cluster->tasks().TakeOutputFrom(replayed->tasks);
  if (!replayed.ok() || !cluster->tasks().HasDamagedOutput()) return replayed.status();

  // The cut of an earlier replay may share the damaged blocks.
  const auto retained = Retain();
  Shortcuts none{.allowed = false};
  replayed = Replay(cluster->engine(), goal, none);
  if (replayed.ok()) cluster->tasks().TakeOutputFrom(replayed->tasks);
  return replayed.status();
}

absl::StatusOr<LoadedCut> Replayer::Revisit(LoadedCluster& cluster, const tree::Position& moment,
                                            const StillWanted& still_wanted) {
  RETURN_IF_ERROR(cluster.Reveal());
  const bool is_a_cut = journal_.Read(
      [&](const tree::Tree& tree) { return tree.BroodOf(cluster.id()).HasChildAt(KeyOf(moment)); });
  // A child that has a checkpoint of its own no longer keeps what led to its cut.
  if (!is_a_cut || IsGarbage(journal_, cluster.id(), moment)) {
    RETURN_IF_ERROR(WithContext(CheckWasThere(cluster, moment),
                                fmt::format("cannot go back to cluster {} at {} ns and {} inputs",
                                            cluster.id(), moment.instant_ns(), moment.inputs())));
  }
  return ReachRetained(cluster, moment, still_wanted);
}

absl::StatusOr<LoadedCut> Replayer::ReachRetained(LoadedCluster& cluster,
                                                  const tree::Position& moment,
                                                  const StillWanted& still_wanted) {
  const Goal goal = {.life = cluster.life(),
                     .until = moment,
                     .roughly = true,
                     .still_wanted = still_wanted,
                     .digest = cluster.digests().LastUpTo(KeyOf(moment))};
  absl::StatusOr<LoadedCut> reached = Reach(cluster.engine(), goal);
  RETURN_IF_ERROR(UnlessCollected(cluster.id(), moment, reached.status()));
  *reached->taken.mutable_agent_stalls() = cluster.StallsAt(reached->position);
  return reached;
}

absl::Status Replayer::UnlessCollected(const tree::ClusterId& id, const tree::Position& moment,
                                       const absl::Status& outcome) {
  if (!absl::IsDataLoss(outcome)) return outcome;
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
  RETURN_IF_ERROR(journal_.Get(id).status());
  return IsGarbage(journal_, id, moment) ? NoLongerRetained() : outcome;
}

// A child that left by a path that its parent never took would derail the parent's own replay.
absl::Status Replayer::CheckWasThere(const LoadedCluster& cluster, const tree::Position& moment) {
  const tree::Position& latest = cluster.position();
  if (moment.instant_ns() > latest.instant_ns() || moment.inputs() > latest.inputs()) {
    return absl::InvalidArgumentError(
        fmt::format("it has only got to {} ns and {}", latest.instant_ns(), latest.inputs()));
  }
  const uint64_t next_end = std::min(moment.inputs() + 1, latest.inputs());
  auto plan = SoundPlan({.life = cluster.life(), .until = moment});
  ASSIGN_OR_RETURN(const std::vector<tree::GivenInput> next, WithEtcd([&] {
                     return journal_.ReadInputs(cluster.id(), moment.inputs(), next_end);
                   }));
  const bool is_garbage = IsGarbage(journal_, cluster.id(), moment);
  if (is_garbage || absl::IsDataLoss(plan.status()) || moment.inputs() + next.size() < next_end ||
      (plan.ok() && plan->checkpoint.position().inputs() > moment.inputs())) {
    // If it has just been pruned, that is the reason to give.
    RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
    RETURN_IF_ERROR(journal_.Get(cluster.id()).status());
    return NoLongerRetained();
  }
  RETURN_IF_ERROR(plan.status());
  if (plan->segments.back().life != cluster.life()) {
    return absl::InvalidArgumentError("that is before it began");
  }
  if (!next.empty()) plan->segments.back().inputs.push_back(next[0].input);
  for (const Segment& segment : plan->segments) {
    for (const tree::Input& input : segment.inputs) {
      const bool in_order = input.sequence() < moment.inputs()
                                ? input.instant_ns() <= moment.instant_ns()
                                : input.instant_ns() >= moment.instant_ns();
      if (in_order) continue;
      return absl::InvalidArgumentError(
          fmt::format("input {} entered at {} ns", input.sequence(), input.instant_ns()));
    }
  }
  return absl::OkStatus();
}

// A damaged checkpoint keeps its record, since a disk that comes back, or a copy, may yet mend it.
absl::StatusOr<tree::ReplayPlan> Replayer::SoundPlan(const Goal& goal,
                                                     std::set<std::string> damaged) {
  RETURN_IF_ERROR(recorder_.Sync());
  absl::Status out_of_reach;
  while (true) {
    absl::StatusOr<tree::ReplayPlan> plan =
        WithEtcd([&] { return journal_.PlanReplay(goal.life.id, goal.until, damaged); });
    if (!plan.ok()) {
      // It is not lost while a host that may have it is only down.
      RETURN_IF_ERROR(out_of_reach);
      return damaged.empty() ? plan.status()
                             : WithContext(plan.status(), "its checkpoint is damaged or missing");
    }
    std::vector<tree::Checkpoint> alike = {plan->checkpoint};
    if (plan->checkpoint.has_replaced()) alike.push_back(plan->checkpoint.replaced());
    for (const tree::Checkpoint& checkpoint : alike) {
      if (!damaged.insert(tree::ContentsOf(checkpoint)).second) continue;
      absl::Status whole;
      for (const auto& root : tree::RootsOf(checkpoint)) whole.Update(storage_.Find(root).status());
      if (whole.ok()) {
        plan->checkpoint = checkpoint;
        return plan;
      }
      if (!absl::IsDataLoss(whole)) out_of_reach = whole;
    }
  }
}

absl::StatusOr<tree::ReplayPlan> Replayer::PlanDespiteLoss(const Goal& goal,
                                                           const absl::Status& loss) {
  if (!absl::IsDataLoss(loss) && !(absl::IsUnavailable(loss) && journal_.Health().ok()))
    return loss;
  absl::StatusOr<tree::ReplayPlan> plan =
      WithEtcd([&] { return journal_.PlanReplay(goal.life.id, goal.until); });
  if (!plan.ok()) return loss;
  tree::ReplayPlan shorter = *plan;
  SkipToStandby(shorter);
  if (KeyOf(shorter.checkpoint.position()) == KeyOf(plan->checkpoint.position())) return loss;
  return plan;
}

uint64_t Replayer::SkipToStandby(tree::ReplayPlan& plan) {
  for (size_t i = plan.segments.size(); i-- > 0;) {
    const Segment& segment = plan.segments[i];
    const auto standby = journal_.Read([&](const tree::Tree& tree) {
      const tree::Standby* found = tree.FindStandby(segment.life.id);
      return found == nullptr ? std::nullopt : std::optional(*found);
    });
    if (!standby) continue;
    const tree::PositionKey position = KeyOf(standby->cut().position());
    if (position <= KeyOf(plan.checkpoint.position()) || position > KeyOf(segment.end)) continue;
    if (!CanRead(*standby)) continue;
    plan.checkpoint = standby->cut();
    plan.segments.erase(plan.segments.begin(), plan.segments.begin() + i);
    return standby->replay_cost_ns();
  }
  return 0;
}

bool Replayer::CanRead(const tree::Standby& standby) {
  if (BugPlanted("standby.seen_too_early")) return true;
  const std::vector<std::string> roots = tree::RootsOf(standby.cut());
  if (standby.host() == journal_.host().name()) {
    return std::ranges::all_of(roots, [&](const std::string& root) { return storage_.Has(root); });
  }
  if (!journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(standby.host()); })) {
    return false;
  }
  const absl::StatusOr<std::vector<bool>> whole =
      storage_.HasOn(standby.host(), roots, /*patient=*/true);
  if (!whole.ok() || std::ranges::count(*whole, false) > 0) return false;
  storage_.fleet().sources().Suggest(standby.host());
  return true;
}

absl::StatusOr<TaskLog::Snapshot> Replayer::LoadTasks(const tree::Checkpoint& checkpoint,
                                                      uint64_t limit_bytes) {
  const std::string& hash = checkpoint.tasks();
  if (hash.empty()) return TaskLog::Snapshot();
  constexpr uint64_t kPieceBytes = 2_MiB;
  ASSIGN_OR_RETURN(const Hash parsed, ParseHash(hash));
  BytesReader reader(storage_.fleet());
  uint64_t offset_bytes = 0;
  const auto read = [&] {
    return Blocking([&] { return reader.Read(parsed, offset_bytes, kPieceBytes); });
  };
  const auto next_piece = [&]() -> absl::StatusOr<std::string> {
    if (offset_bytes % kPieceBytes != 0) return "";
    if (offset_bytes > 0) HeldOutput::OfThisProcess().AwaitRoom();
    absl::StatusOr<std::string> piece = read();
    if (absl::IsDataLoss(piece.status())) {
      RETURN_IF_ERROR(storage_.Find(hash).status());
      piece = read();
    }
    if (absl::IsDataLoss(piece.status())) return storage_.ExplainLoss(hash, piece.status());
    if (piece.ok()) offset_bytes += piece->size();
    return piece;
  };
  return TaskLog::Snapshot::Parse(next_piece, limit_bytes);
}

absl::StatusOr<LoadedCut> Replayer::Load(const std::shared_ptr<EngineLink>& engine,
                                         const tree::Checkpoint& checkpoint,
                                         uint64_t replay_cost_ns,
                                         const tree::ClusterId& on_behalf_of) {
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks, LoadTasks(checkpoint));
  return LoadWith(tasks, engine, checkpoint, replay_cost_ns, on_behalf_of);
}

absl::StatusOr<LoadedCut> Replayer::LoadFromClient(const std::shared_ptr<EngineLink>& engine,
                                                   const tree::Checkpoint& checkpoint) {
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks,
                   LoadTasks(checkpoint, journal_.host().budget_bytes() / 2));
  return LoadWith(tasks, engine, checkpoint, /*replay_cost_ns=*/0, /*on_behalf_of=*/"");
}

absl::StatusOr<LoadedCut> Replayer::LoadWith(const TaskLog::Snapshot& tasks,
                                             const std::shared_ptr<EngineLink>& engine,
                                             const tree::Checkpoint& checkpoint,
                                             uint64_t replay_cost_ns,
                                             const tree::ClusterId& on_behalf_of) {
  absl::StatusOr<LoadedCut> loaded =
      LoadCut(engine, checkpoint.manifest(), checkpoint.position().inputs(), tasks, replay_cost_ns,
              on_behalf_of, checkpoint.is_diff());
  if (!absl::IsDataLoss(loaded.status())) return loaded;
  return storage_.ExplainLoss(checkpoint.manifest(), loaded.status());
}

std::optional<LoadedCut> Replayer::Shortcut(const std::shared_ptr<EngineLink>& engine,
                                            const Goal& goal) {
  if (!goal.until) {
    const absl::StatusOr<tree::Node> node = journal_.Get(goal.life);
    return node.ok() ? ReachOrigin(engine, *node, {&goal.life.id, 1}) : std::nullopt;
  }
  // A replica has only what a fork inherits of the cluster's requests and results.
  if (!goal.machines_only) return std::nullopt;
  std::optional<LoadedCut> cut = replicas_.Acquire(goal.life.id, *goal.until);
  return cut && cut->cut->engine() == engine ? cut : std::nullopt;
}

// Only a cluster that nothing has been asked of yet is still at its parent's cut.
std::optional<LoadedCut> Replayer::ReachOrigin(const std::shared_ptr<EngineLink>& engine,
                                               const tree::Node& like,
                                               std::span<const tree::ClusterId> siblings) {
  const bool has_remote_parent = journal_.Read([&](const tree::Tree& tree) {
    const tree::Node* parent = tree.Find(like.parent_id());
    return parent != nullptr && parent->owner() != journal_.host().name();
  });
  const auto is_at_origin = [&](const tree::ClusterId& id) {
    const absl::StatusOr<tree::Position> horizon = journal_.Horizon(id);
    if (absl::IsNotFound(horizon.status())) return siblings.size() > 1;  // It has been pruned.
    return horizon.ok() && KeyOf(*horizon) == KeyOf(like.origin());
  };
  if (!has_remote_parent ||
      !WithEtcd([&] { return std::ranges::all_of(siblings, is_at_origin); })) {
    return std::nullopt;
  }
  std::optional<LoadedCut> cut = replicas_.Acquire(like.parent_id(), like.origin(), siblings);
  if (!cut || cut->cut->engine() != engine) return std::nullopt;
  cut->tasks = cut->tasks.Inherited();
  return cut;
}

const LoadedCut* Replayer::Nearest(const std::shared_ptr<EngineLink>& engine,
                                   const tree::Life& life, const tree::Position& limit) {
  const auto cuts = reached_.find(life);
  if (cuts == reached_.end()) return nullptr;
  const auto after = cuts->second.upper_bound(KeyOf(limit));
  if (after == cuts->second.begin()) return nullptr;
  Reached& nearest = std::prev(after)->second;
  if (nearest.loaded.cut->engine() != engine) return nullptr;
  nearest.used = begun_;
  return &nearest.loaded;
}

void Replayer::Remember(const tree::Life& life, const LoadedCut& loaded) {
  reached_[life][KeyOf(loaded.position)] = {loaded, begun_};
}

absl::StatusOr<LoadedCut> Replayer::Play(const Segment& segment, LoadedCut from, const Goal& goal,
                                         uint64_t end_ns) {
  RETURN_IF_ERROR(CheckPagesIfRecorded(segment, from));
  if (KeyOf(from.position) == KeyOf(segment.end)) return from;
  FrameChunks frames;
  if (goal.recovery &&
      segment.end.instant_ns() > from.position.instant_ns() + ReplayTurns::kShortReplayNs) {
    frames = frames_.Fetch(segment.life, from.position.instant_ns(), segment.end.instant_ns());
  }
  if (!frames.empty()) {
    absl::StatusOr<LoadedCut> reached = PlayWith(frames, segment, from, goal, end_ns);
    if (!absl::IsDataLoss(reached.status())) return reached;
    spdlog::warn("replaying {} in lockstep, since with its frames {}", segment.life.id,
                 std::string(reached.status().message()));
  }
  return PlayWith({}, segment, std::move(from), goal, end_ns);
}

// A checkpoint of the draft may have been run on by the draft or by a later build. Only the later
// ones record digests. That guess must come first, since a crash may leave nothing to check it by.
absl::StatusOr<LoadedCut> Replayer::PlayEitherWay(const Segment& segment, const LoadedCut& from,
                                                  const Goal& goal, uint64_t end_ns) {
  Goal guess = goal;
  guess.saves_progress = !from.ends_draft;
  guess.as_draft = from.ends_draft && !segment.digest;
  absl::StatusOr<LoadedCut> first = Play(segment, from, guess, end_ns);
  if (!absl::IsDataLoss(first.status())) return first;
  guess.saves_progress = false;
  guess.as_draft = !guess.as_draft;
  absl::StatusOr<LoadedCut> second = Play(segment, from, guess, end_ns);
  return absl::IsDataLoss(second.status()) ? first : second;
}

absl::StatusOr<LoadedCut> Replayer::PlayWith(const FrameChunks& frames, const Segment& segment,
                                             LoadedCut from, const Goal& goal, uint64_t end_ns) {
  uint64_t parallel_ns = 0;
  const WallClock::time_point began = WallClock::now();
  const uint64_t began_ns = from.position.instant_ns();
  const uint64_t cost_ns = from.taken.replay_cost_ns();
  LoadedCluster scratch(from.cut->engine(), goal.life.id);
  const auto watch = EndIfUnwanted(scratch, journal_, goal);
  using enum StalledReplays::Purpose;
  const auto watch_for_stall = stalled_.Watch(scratch, goal.recovery ? kRecovery : kOther);
  RETURN_IF_ERROR(StartScratch(journal_, goal, scratch, from));
  scratch.tasks().set_life(segment.life);
  for (const tree::Position& stop : Stops(segment, from.position)) {
    if (goal.recovery) {
      ASSIGN_OR_RETURN(const uint64_t ns,
                       RunInTurns(scratch, segment, frames, from.position, stop, goal, end_ns));
      parallel_ns += ns;
    } else {
      engine::Replay manner;
      manner.set_overdue(goal.overdue);
      manner.set_roughly(goal.roughly && stop.fingerprint().empty());
      RETURN_IF_ERROR(
          RunTo(scratch, InputsBetween(segment, from.position, stop), stop, manner).status());
    }
    ASSIGN_OR_RETURN(from, TakeCut(scratch));
    from.ends_draft = goal.as_draft;
    RETURN_IF_ERROR(CheckPagesIfRecorded(segment, from));
    // A cut that was only for the goal's digest would keep each page that the replay rewrites.
    if (goal.digest && stop.fingerprint().empty() && KeyOf(stop) != KeyOf(segment.end)) {
      from.cut = nullptr;
    } else {
      Remember(segment.life, from);
    }
  }
  if (goal.recovery) {
    spdlog::info(
        "replayed {:.1f} s of {} in {:.3f} s, with {:.3f} s of CPU time, {:.1f} s in parallel",
        (segment.end.instant_ns() - began_ns) / 1e9, segment.life.id, SecondsSince(began),
        (std::max(from.taken.replay_cost_ns(), cost_ns) - cost_ns) / 1e9, parallel_ns / 1e9);
  }
  return from;
}

absl::StatusOr<uint64_t> Replayer::RunInTurns(LoadedCluster& scratch, const Segment& segment,
                                              const FrameChunks& frames, tree::Position at,
                                              const tree::Position& stop, const Goal& goal,
                                              uint64_t end_ns) {
  ReplayQueue::Place place(queue_, goal.life.id, end_ns - at.instant_ns(), segment.life.id);
  while (BugPlanted("replay.starve_unasked") && !place.is_asked_for()) {
    RETURN_IF_ERROR(CheckWanted(journal_, goal));
    Sleep(kTurn);
  }
  const bool began_unasked = !place.is_asked_for();
  ReplayTurns turns(frames, at.instant_ns(), place.is_asked_for());
  uint64_t parallel_ns = 0;
  for (int parts = 1;; ++parts) {
    place.Await(end_ns - at.instant_ns());
    RETURN_IF_ERROR(CheckWanted(journal_, goal));
    engine::Replay manner;
    manner.set_background(goal.background && !place.is_asked_for());
    manner.set_overdue(!manner.background() && place.is_in_front());
    manner.set_shares_only_core(place.shares_only_core());
    manner.set_as_draft(goal.as_draft);
    const uint64_t until_ns = turns.NextEnd(manner.overdue() && !manner.shares_only_core());
    const bool is_last = stop.instant_ns() <= until_ns;
    tree::Position until = stop;
    std::span inputs = InputsBetween(segment, at, stop);
    if (!is_last) {
      until.Clear();
      until.set_instant_ns(until_ns);
      inputs = {inputs.begin(),
                std::ranges::lower_bound(inputs, until.instant_ns(), {}, &tree::Input::instant_ns)};
      until.set_inputs(at.inputs() + inputs.size());
    }
    manner.set_roughly(!is_last);
    AddFrames(frames.Between(at.instant_ns(), until.instant_ns()), manner);
    const auto count = [&](const engine::Reply& reply) {
      parallel_ns += reply.parallel_ns();
      return absl::OkStatus();
    };
    const WallClock::time_point began = WallClock::now();
    ASSIGN_OR_RETURN(at, RunTo(scratch, inputs, until, manner, count));
    if (is_last && began_unasked) spdlog::info("ran {} unasked in {} parts", goal.life.id, parts);
    if (is_last) return parallel_ns;
    if (!turns.NoteTurn(at.instant_ns(), WallClock::now() - began) || !goal.saves_progress)
      continue;
    ASSIGN_OR_RETURN(LoadedCut progress, TakeCut(scratch));
    save_progress_(segment.life, std::move(progress));
  }
}

std::vector<tree::Position> Replayer::Stops(const Segment& segment,
                                            const tree::Position& from) const {
  std::map<tree::PositionKey, tree::Position> stops = {{KeyOf(segment.end), segment.end}};
  if (const auto& digest = segment.digest;
      digest && KeyOfDigest(*digest) > KeyOf(from) && KeyOfDigest(*digest) < KeyOf(segment.end)) {
    stops[KeyOfDigest(*digest)].set_instant_ns(digest->instant_ns());
    stops[KeyOfDigest(*digest)].set_inputs(digest->inputs());
  }
  journal_.Read([&](const tree::Tree& tree) {
    for (const tree::Position& cut :
         tree.BroodOf(segment.life.id).ListCuts(KeyOf(from), KeyOf(segment.end))) {
      stops[KeyOf(cut)] = cut;
    }
  });
  std::vector<tree::Position> in_order;
  in_order.reserve(stops.size());
  for (const auto& [key, stop] : stops) in_order.push_back(stop);
  return in_order;
}

absl::Status Replayer::Listen(const Goal& goal, const LoadedCut& from,
                              std::span<const tree::Input> inputs, const engine::Tap& tap,
                              const Hear& hear) {
  const tree::Position& until = goal.until.value();
  LoadedCluster scratch(from.cut->engine());
  const auto watch = EndIfUnwanted(scratch, journal_, goal);
  const auto watch_for_stall = stalled_.Watch(scratch, StalledReplays::Purpose::kOther);
  RETURN_IF_ERROR(StartScratch(journal_, goal, scratch, from));
  engine::Replay manner;
  manner.set_quiet(true);
  manner.set_roughly(until.fingerprint().empty());
  *manner.mutable_tap() = tap;
  absl::Status heard = RunTo(scratch, inputs, until, manner, hear).status();
  if (CauseOf(heard) == Cause::kPageLost) reached_.clear();  // Or the next try would start there.
  return heard;
}

absl::StatusOr<tree::Position> Replayer::RunTo(LoadedCluster& cluster,
                                               std::span<const tree::Input> inputs,
                                               const tree::Position& stop,
                                               const engine::Replay& manner, const Hear& hear) {
  while (true) {
    engine::Request request;
    engine::Replay& replay = *request.mutable_replay() = manner;
    replay.set_cluster(cluster.engine_id());
    std::span rest = inputs;
    // A server's failure falls on the commands that are running then. So it ends its part, and is
    // noted after the part's outputs.
    std::function<void()> note_failure;
    for (size_t bytes = 0; !rest.empty() && bytes < kMaxPartBytes && !note_failure;
         rest = rest.subspan(1)) {
      const tree::Input& record = rest.front();
      ASSIGN_OR_RETURN(Input input, FetchInput(storage_, record));
      const auto note = [&cluster, &record](const Input& it) {
        cluster.tasks().Note(record.request_id(), it, record.request_digest());
      };
      if (!manner.quiet() && input.outside().answer().has_failed()) {
        note_failure = std::bind_front(note, input);
      } else if (!manner.quiet()) {
        note(input);
      }
      bytes += input.ByteSizeLong();
      *replay.add_inputs() = WithoutHostFields(std::move(input));
      replay.mutable_until()->set_instant_ns(record.instant_ns());
      replay.mutable_until()->set_input_count(record.sequence() + 1);
    }
    if (rest.empty() && !note_failure) *replay.mutable_until() = FromRecord(stop);
    ASSIGN_OR_RETURN(const engine::Reply reply, cluster.Call(std::move(request)));
    if (hear) RETURN_IF_ERROR(hear(reply));

    // A tap may have ended it early.
    tree::Position reached = ToRecord(reply.position());
    inputs = {std::ranges::lower_bound(inputs, reached.inputs(), {}, &tree::Input::sequence),
              inputs.end()};
    if (note_failure) {
      note_failure();
    } else if (inputs.empty() && reached.instant_ns() >= stop.instant_ns()) {
      return reached;
    }
  }
}

void Replayer::ForgetReachedBefore(WallClock::time_point time) {
  for (auto& [life, cuts] : reached_) {
    std::erase_if(cuts, [&](const auto& entry) { return entry.second.at < time; });
  }
}

void Replayer::Forget() {
  if (under_way_.empty()) return reached_.clear();
  const uint64_t oldest = *under_way_.begin() - std::min(*under_way_.begin(), kRecentReplays);
  for (auto& [life, cuts] : reached_) {
    std::erase_if(cuts, [&](const auto& entry) { return entry.second.used < oldest; });
  }
  std::erase_if(reached_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace coppice
