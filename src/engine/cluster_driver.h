#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/cluster.h"
#include "engine/digest_task.h"
#include "engine/event_window.h"
#include "engine/exposed_ports.h"
#include "engine/held_cut.h"
#include "engine/pacer.h"
#include "engine/recency.h"
#include "engine/responder.h"
#include "engine/scheduler.h"
#include "engine/stalled_agents.h"

namespace coppice {

// One cluster between its windows: it stamps the inputs, reports the outputs, and decides how far
// time may move next, by the cluster's clock and by what clients wait for. For one thread at a
// time.
class ClusterDriver {
 public:
  struct Timing {
    engine::Clock clock = engine::CLOCK_LIVE;
    WallDuration idle_limit = {};  // A live clock stops after this long unused. Zero for never.
  };

  struct Plan {
    std::optional<GuestTime> run_until;
    std::optional<WallTime>
        ask_again;  // If it is not to run now. With neither, it waits for a request.
    Urgency urgency = Urgency::kBackground;
  };

  // What can be told about it from another thread. It is cheap to copy.
  struct Gauges {
    GuestTime now;
    GuestTime done;  // It has no work before this.
    uint64_t input_count = 0;
    uint64_t instructions = 0;
    engine::Clock clock = engine::CLOCK_LIVE;
    bool paused = true;
    bool idle = false;  // Its live clock is stopped until it is next used.
    bool has_caches = false;
    Recency recency{WallClock::now()};  // A use is a resumption, an input, a read or a wait.
    uint64_t command_windows = 0;       // Those in which a command was awaited.
    std::optional<Pacer> pacer;         // While the wall clock moves it.
    GuestDuration given_up = {};        // By earlier pacers.
    std::array<Power, kMaxMembers> power = {};
    bool outside_failed = false;
  };

  // Has a digest worked out on other threads.
  using BeginDigest = std::function<void(PendingDigest, DigestTask::Done)>;

  // It starts paused, and builds no machine until it has to, so a fork costs little for each
  // sibling.
  ClusterDriver(uint64_t id, std::shared_ptr<const HeldCut> origin, Timing timing, Channel& channel,
                CodeCache* code_cache, BeginDigest begin_digest = {});

  // If the batch allows it, a live cluster first catches up with the wall clock. So guest time
  // keeps pace from command to command, and a client that asks too much is slowed in its place.
  // The first batch waits only for the instant that was due when it came.
  void Submit(engine::Submit::Batch batch);
  // Applies such a batch at once, if one is waiting. Call this before any request that must follow
  // it.
  void ApplyWaitingInputs();
  bool has_waiting_inputs() const { return waiting_.has_value(); }
  void Control(engine::Control::Run run);
  // Has its idle limit count as having run out.
  void IdleOut(WallTime wall) {
    gauges_.recency = Recency(wall - idle_limit_);
    gauges_.idle = HasIdledOut(wall);
  }
  // What a live clock would show if it had no lag. Zero if no such clock is running.
  GuestTime DueInstant(WallTime wall) const;
  // Has a running live clock make up the time to `due`, as if it had fallen that far behind.
  void CatchUpWith(GuestTime due, WallTime wall);
  // See Control.streams_held_up_ns.
  void NoteStreamsHeldUpUntil(WallTime wall) { streams_held_up_until_ = wall; }
  void Advance(const engine::Advance& advance, Responder responder);
  void Attend(const engine::Attend& attend);
  void AwaitCommand(const engine::AwaitCommand& command);
  void WatchListener(const engine::WatchListener& listener);
  void RestoreStalls(const engine::AgentStalls& stalls);
  engine::AgentStalls SaveStalls();
  // Requests that come after it must wait until it is over.
  void Replay(engine::Replay replay, Responder responder);
  absl::StatusOr<Cut> TakeCut();
  Cluster::Inheritance ListInheritance() {
    return cluster_ ? cluster_->ListInheritance() : origin_->inheritance;
  }
  absl::StatusOr<engine::Reply> ReadConsole(uint32_t machine);
  engine::Reply ReadLinks();
  bool replaying() const { return replay_.has_value(); }

  // Opens a parallel replay of all that it has frames for, if it has any for this instant, and
  // returns the members. Otherwise it returns none.
  std::span<const int> BeginParallelReplay();
  // Any thread may use it.
  FrameRecorder& frame_recorder() { return frame_recorder_; }

  // Reports what the last window brought, and answers those who waited for this instant.
  void FinishWindow();
  // Brings a live cluster's clock up to date, if it has only been idle.
  void SkipIdleTime(WallTime wall);
  Plan Decide(WallTime wall);
  // How long it sleeps whenever it has caught up with the wall clock, though a client waits for it.
  WallDuration AwaitedBatch(WallTime wall) const;
  // Whether it must not run until TryAgent has finished with a copy of a machine (StalledAgents).
  bool has_agent_to_try() const { return at_rest() && stalled_agents_.has_long_trial(); }
  uint64_t TryAgent(uint64_t page_allowance);  // Returns the pages that it allocated.
  // Whether a client waits for the cluster's first command, and that has had little CPU time so
  // far. A scout's counts too. `cpu` is all that the cluster has had.
  bool HasFirstCommand(WallDuration cpu);
  // Its place on a host that is short of time, as a Scheduler::Task's settings.
  struct Claim {
    int priority = 0;
    double shares = 1;
    WallDuration most_credit = {};
    WallTime due = {};
    bool assured = false;
  };
  Claim ClaimAt(WallTime wall);

  // Gives up everything but the state, if it is at rest. The guests cannot tell.
  void Hibernate();
  // Requests must wait while it is not. See Cluster::at_rest.
  bool at_rest() const { return !cluster_ || cluster_->at_rest(); }
  bool in_window() const { return cluster_ && cluster_->in_window(); }
  // These three may be called within a window, too. Siblings that have not yet run share their
  // trees.
  std::vector<const PageTree*> trees() const;
  std::vector<PageTree> ClonePages();
  uint64_t PrivateBytes() const;
  // What it holds apart from pages: caches, queues, and events that the daemon has yet to take.
  uint64_t QueueBytes() const;
  // This one may be called on any thread.
  void Acknowledge(uint64_t acknowledged) { events_.Acknowledge(acknowledged); }

  Cluster& cluster();
  engine::Position position();
  GuestDuration window() const { return cluster_ ? cluster_->window() : origin_->cut.window; }
  const Gauges& gauges() const { return gauges_; }

 private:
  struct Replaying {
    engine::Replay request;
    Responder responder;
    int next_input = 0;
    engine::Reply reply;
    size_t tapped_bytes = 0;
    WallTime began = WallClock::now();
    std::vector<SentWindow> windows;
    std::map<GuestTime, GuestTime> recorded;  // The start of each stretch of those, by its end.
  };

  struct Advancing {
    uint64_t tag = 0;
    Responder responder;
  };

  struct WaitingInputs {
    engine::Submit::Batch batch;
    WallTime since;
    WallTime until;
    bool is_first = false;        // No input has come before them.
    GuestDuration lag = {};       // When they came.
    GuestDuration peak_lag = {};  // In the first part of their wait.
  };

  bool IsWorthWaiting(WallTime wall);
  // Pacer::Limit, with as much lag as the cluster may now keep, and within the ports' lease.
  GuestTime PacedLimit(WallTime wall);
  void StopAdvance(uint64_t tag);
  void ParseFrames();
  void ContinueReplay();
  void GatherTapped();
  absl::Status ApplyRecordedInputs();
  absl::Status CheckReplayed();
  void Report(engine::Event event);
  void Apply(engine::Submit::Batch batch);
  void ApplyDeferredInputs();
  // The cut to hash, if the event has the result whose digest a Submit asked for.
  std::optional<PendingDigest> DigestForResult(const engine::Event& event);
  void ReportDigest(PendingDigest digest);
  void ReportHold();
  void ReadGauges();
  void StopPacing();
  int CountAwaitedCommands();
  bool IsAwaited();
  bool HasIdledOut(WallTime wall);
  bool IsCallingOut();
  bool KeepsWallPace();
  GuestTime RoundedUp(GuestTime time);
  GuestTime NextAdvanceEnd() const;
  bool watches_agents() const;
  void LookForStalledAgents();
  Plan PlanRun(WallTime wall);
  Plan PlanReplay() const;
  Plan PlanLive(WallTime wall);

  const uint64_t id_;
  const WallDuration idle_limit_;
  Channel& channel_;
  CodeCache* const code_cache_;
  const BeginDigest begin_digest_;

  // Exactly one of these is set.
  std::shared_ptr<const HeldCut> origin_;
  std::optional<Cluster> cluster_;

  Gauges gauges_;
  FrameRecorder frame_recorder_;
  EventWindow events_;
  std::multimap<GuestTime, Advancing> advances_;
  std::vector<engine::Attend> attended_;
  std::optional<WaitingInputs> waiting_;
  engine::Submit::Batch deferred_;
  WallTime streams_held_up_until_;
  // Each member's last command from before the fork. If those moved a stepped clock, the first
  // input would find each sibling at another instant.
  std::array<uint64_t, kMaxMembers> inherited_ = {};
  // Exceptions to that rule, by machine and command: whether a running command moves the clock.
  std::map<std::pair<uint32_t, uint64_t>, bool> awaited_;
  ExposedPorts exposed_ports_;
  std::optional<GuestTime> reported_hold_;  // The instant of the last engine::Held.
  bool digests_next_result_ = false;
  std::weak_ptr<const void> unreported_digest_;  // One at a time, since each holds a cut.
  std::optional<Replaying> replay_;
  bool has_replayed_ = false;  // From the start of its first Replay on.
  bool is_draft_ = false;      // As in engine::Replay.
  StalledAgents stalled_agents_;
  std::optional<WallDuration> cpu_before_first_command_;
  WallTime last_exchange_;  // When an input or an output last passed.
  WallTime last_told_;      // When an input last came.
};

}  // namespace coppice
