#include "engine/cluster_driver.h"

#include "base/fault_point.h"
#include "base/invariant.h"
#include "cluster/gateway.h"
#include "pages/footprint.h"

namespace coppice {
namespace {

using std::chrono::milliseconds;

// A live cluster that no one is talking to does its work in batches this far apart. Its caches are
// cold at each wakeup, so that costs much less than waking for every timer of every guest.
constexpr WallDuration kBatch = milliseconds(25);
// One that a client waits for would wake for every window in which a guest has work. Its batches
// grow with the time since its last input or output, so they add at most 3% to any wait.
constexpr int kBatchesInASilence = 32;
constexpr WallDuration kLongestAwaitedBatch = milliseconds(10);
// For this long after a background command's input or output, someone is taken to be waiting for
// it.
constexpr WallDuration kAttention = milliseconds(200);
// Enough for every machine to start a small program with cold caches.
constexpr WallDuration kFirstCommandCpu = milliseconds(50);
// A scout runs the first command of every sibling that waits on another host, and more after it.
constexpr WallDuration kScoutCpu = 2 * kFirstCommandCpu;
constexpr WallDuration kLongestSleep = milliseconds(500);
// A cluster that is being replayed answers nobody, while one that is short of time is only slow.
constexpr double kReplayShares = 64;
// So that a live cluster does not pay for an ordinary command by standing still until the next.
// Shares multiply the head start too. With these, a whole stepped rollout would fit within its head
// start, and a stream of new ones would starve any that ran longer.
constexpr double kFreshCommandShares = 4;
constexpr WallDuration kFreshFor = std::chrono::seconds(10);
// A live cluster that lags may borrow CPU time, so that a burst delays all clusters a little and
// none by much. The loan is bounded, so one that can never catch up is soon only an equal.
constexpr WallDuration kMostCredit = std::chrono::seconds(8);
// A cluster that was used within this long makes up as much lag, so that its guests live through
// the time that its client waited. That covers a heavy command, and a long pause on a full host.
constexpr WallDuration kMakesUp = std::chrono::seconds(60);
// A cluster that is this far behind may never catch up. Inputs wait for it only for a trial, and
// then while it is gaining.
constexpr GuestDuration kDoubtfulLag = std::chrono::seconds(10);
constexpr WallDuration kTrial = milliseconds(250);
// Any other cluster may go on losing time for this long, since it may be in a burst of work.
constexpr WallDuration kLongestBurst = std::chrono::seconds(3);

constexpr GuestDuration kMostLagOfUnreadTask = std::chrono::milliseconds(500);

// Only the guest knows whether a task wants more input, so one that has had some is taken to.
bool MayWaitForClient(const AgentState::Command& command) {
  const saved::CommandProgress& progress = command.progress;
  return progress.output_received() == progress.output_limit() ||
         (progress.input_open() && progress.input_sent() > 0 && command.input.empty());
}

bool HasTimedStreamThatMayWait(const Cluster& cluster) {
  for (int i = 0; i < cluster.size(); ++i) {
    for (const auto& [number, command] : cluster.agent(i).commands) {
      const saved::CommandProgress& progress = command.progress;
      if (progress.streaming() && progress.deadline_ns() != 0 && MayWaitForClient(command))
        return true;
    }
  }
  return false;
}

bool HasCommands(const Cut& cut) {
  return std::ranges::any_of(
      cut.members, [](const Cut::Member& member) { return !member.agent.commands.empty(); });
}

bool IsMet(const engine::Attend& attend, uint64_t output_bytes, uint64_t consumed_bytes) {
  return output_bytes >= attend.until_bytes() ||
         (attend.until_consumed_bytes() != 0 && consumed_bytes >= attend.until_consumed_bytes());
}

bool Ends(const Output& output, const engine::Attend& attend) {
  if (attend.machine() != output.machine() || attend.command() != output.command()) return false;
  if (output.has_early_exit()) return false;  // A sibling on an earlier build would run on.
  const Output::Data& data = output.data();
  return output.has_ended() || data.end() ||
         IsMet(attend, data.offset() + data.bytes().size(), output.consumed().total_bytes());
}

}  // namespace

ClusterDriver::ClusterDriver(uint64_t id, std::shared_ptr<const HeldCut> origin, Timing timing,
                             Channel& channel, CodeCache* code_cache, BeginDigest begin_digest)
    : id_(id),
      idle_limit_(timing.idle_limit),
      channel_(channel),
      code_cache_(code_cache),
      begin_digest_(std::move(begin_digest)),
      origin_(std::move(origin)),
      frame_recorder_(origin_->cut.instant) {
  gauges_.now = gauges_.done = origin_->cut.instant;
  gauges_.input_count = origin_->position.input_count();
  if (timing.clock != engine::CLOCK_UNSPECIFIED) gauges_.clock = timing.clock;
  for (size_t i = 0; i < origin_->cut.members.size(); ++i) {
    gauges_.power[i] = origin_->cut.members[i].machine.power();
    inherited_[i] = origin_->cut.members[i].agent.commands_started;
  }
  gauges_.outside_failed = gateway_channel::HasFailedAgent(origin_->cut.members.back().agent);
}

Cluster& ClusterDriver::cluster() {
  if (!cluster_) {
    cluster_.emplace(origin_->cut, code_cache_, origin_->inheritance);
    if (is_draft_) cluster_->BehaveAs(kBehaviourOfDraft);
    if (!has_replayed_) cluster_->RecordFramesIn(&frame_recorder_);
    origin_.reset();
    gauges_.has_caches = true;
    ReadGauges();
  }
  return *cluster_;
}

void ClusterDriver::Hibernate() {
  // A tap is not in the cut.
  if (!cluster_ || !at_rest() || (replay_ && replay_->request.has_tap())) return;
  absl::StatusOr<Cut> cut = cluster_->TakeCut();
  if (!cut.ok()) return;
  origin_ = std::make_shared<HeldCut>(HeldCut{.cut = *std::move(cut), .position = position()});
  cluster_.reset();
  gauges_.has_caches = false;
}

std::vector<const PageTree*> ClusterDriver::trees() const {
  std::vector<const PageTree*> trees;
  if (!cluster_) trees = TreesOf(origin_->cut);
  for (int i = 0; cluster_ && i < cluster_->size(); ++i) {
    const MachineState& state = cluster_->machine(i).state();
    trees.insert(trees.end(), {&state.memory, &state.disk});
  }
  if (cluster_ && cluster_->first_disk()) trees.push_back(&*cluster_->first_disk());
  for (const PageTree* tree : stalled_agents_.trees()) trees.push_back(tree);
  return trees;
}

uint64_t ClusterDriver::PrivateBytes() const {
  return origin_.use_count() > 1 ? 0 : coppice::PrivateBytes(trees());
}

uint64_t ClusterDriver::QueueBytes() const {
  return cluster_ ? cluster_->cache_bytes() + events_.unacknowledged_bytes() : 0;
}

std::vector<PageTree> ClusterDriver::ClonePages() {
  std::vector<PageTree> clones;
  if (cluster_) clones = cluster_->ClonePages();
  for (const PageTree* tree : cluster_ ? stalled_agents_.trees() : trees()) clones.push_back(*tree);
  return clones;
}

engine::Position ClusterDriver::position() {
  if (!cluster_) return origin_->position;
  engine::Position position;
  position.set_instant_ns(ToNs(cluster_->now()));
  position.set_input_count(gauges_.input_count);
  position.set_fingerprint(cluster_->Fingerprint());
  return position;
}

absl::StatusOr<Cut> ClusterDriver::TakeCut() {
  if (!cluster_) return origin_->cut;
  return cluster_->TakeCut();
}

absl::StatusOr<engine::Reply> ClusterDriver::ReadConsole(uint32_t machine) {
  gauges_.recency.NoteUse(WallClock::now());
  if (machine >= static_cast<uint32_t>(cluster().size())) {
    return absl::InvalidArgumentError(fmt::format("there is no machine {}", machine));
  }
  engine::Reply reply;
  reply.mutable_console()->set_tail(std::string(cluster().console(machine)));
  reply.mutable_console()->set_offset(cluster().console_offset(machine));
  return reply;
}

engine::Reply ClusterDriver::ReadLinks() {
  engine::Reply reply;
  *reply.mutable_links()->mutable_position() = position();
  if (cluster().has_gateway()) {
    *reply.mutable_links()->mutable_outside() =
        cluster().agent(cluster().machine_count()).gateway->rules();
  }
  for (int source = 0; source < cluster().machine_count(); ++source) {
    for (int target = 0; target < cluster().machine_count(); ++target) {
      if (source == target) continue;
      const Port& port = cluster().port(target);
      engine::Links::Link& link = *reply.mutable_links()->add_links();
      link.set_source(source);
      link.set_target(target);
      link.set_partitioned(port.fault_from[source].partitioned);
      link.set_loss_ppm(port.fault_from[source].loss_ppm);
      link.set_delay_ns(port.fault_from[source].delay.count());
      link.set_sent(cluster().port(source).sent_to[target]);
      link.set_delivered(port.delivered_from[source]);
      link.set_in_flight(std::ranges::count(port.in_flight, source, &Frame::source));
      link.set_dropped(port.dropped_from[source]);
    }
  }
  return reply;
}

void ClusterDriver::Submit(engine::Submit::Batch batch) {
  if (batch.deferred()) return deferred_.MergeFrom(batch);
  ApplyDeferredInputs();
  const bool is_first = std::exchange(last_told_, WallClock::now()) == WallTime();
  gauges_.recency.NoteUse(last_told_);
  INVARIANT(!waiting_);
  const WallTime until = last_told_ + std::chrono::nanoseconds(batch.longest_wait_ns());
  waiting_ = {.batch = std::move(batch), .since = last_told_, .until = until, .is_first = is_first};
  if (gauges_.pacer) waiting_->lag = gauges_.pacer->Lag(gauges_.done, last_told_);
  if (!IsWorthWaiting(last_told_)) ApplyWaitingInputs();
}

bool ClusterDriver::IsWorthWaiting(WallTime wall) {
  if (wall >= waiting_->until || gauges_.clock != engine::CLOCK_LIVE || !gauges_.pacer ||
      !gauges_.pacer->IsCatchingUp(gauges_.done, wall) || BugPlanted("pacer.never_wait")) {
    return false;
  }
  // A new sibling may lose time for seconds, as it fetches its pages. Its client has not caused
  // that, and is owed only the guest time up to when it asked.
  if (waiting_->is_first && gauges_.pacer->Lag(gauges_.done, waiting_->since) <= Pacer::kCaughtUp) {
    return false;
  }
  const GuestDuration lag = gauges_.pacer->Lag(gauges_.done, wall);
  if (wall >= waiting_->since + kLongestBurst) return lag < waiting_->peak_lag;
  waiting_->peak_lag = std::max(waiting_->peak_lag, lag);
  return wall < waiting_->since + kTrial || lag < std::max(waiting_->lag, kDoubtfulLag);
}

GuestTime ClusterDriver::PacedLimit(WallTime wall) {
  const Recency& recency = gauges_.recency;
  const bool may_be_used_again = recency.IsInUse(wall) || recency.UnusedFor(wall) <= kMakesUp;
  const bool makes_up =
      gauges_.clock == engine::CLOCK_LIVE && may_be_used_again && !HasIdledOut(wall);
  // A client reads and writes in wall time, so a clock that raced would use up its task's timeout.
  if (cluster_ && gauges_.pacer->Lag(gauges_.now, wall) > kLongestSleep + kMostLagOfUnreadTask &&
      HasTimedStreamThatMayWait(*cluster_)) {
    gauges_.given_up += gauges_.pacer->Lag(gauges_.now, wall);
    StopPacing();
    gauges_.pacer.emplace(gauges_.now, wall);
  }
  gauges_.pacer->set_max_lag(makes_up ? kMakesUp : Pacer::kMaxLag);
  return std::min(gauges_.pacer->Limit(gauges_.done, wall), exposed_ports_.lease_end());
}

void ClusterDriver::ApplyWaitingInputs() {
  if (waiting_) Apply(std::exchange(waiting_, std::nullopt)->batch);
}

void ClusterDriver::ApplyDeferredInputs() {
  if (!deferred_.inputs().empty()) Apply(std::exchange(deferred_, {}));
}

void ClusterDriver::Apply(engine::Submit::Batch batch) {
  engine::Event event;
  for (engine::Submit::Tagged& tagged : *batch.mutable_inputs()) {
    Input& input = *tagged.mutable_input();
    input.set_sequence(gauges_.input_count);
    input.set_instant_ns(ToNs(cluster().now()));
    if (const absl::Status status = cluster().Apply(input); status.ok()) {
      digests_next_result_ |= batch.digest_result();
      if (input.has_reset()) stalled_agents_.Forget(input.machine());
      engine::Event::Stamped& stamped = *event.add_stamped();
      stamped.set_tag(tagged.tag());
      stamped.set_sequence(gauges_.input_count++);
    } else {
      Refuse(tagged, status, event);
    }
  }
  Report(std::move(event));
  ReadGauges();
}

void ClusterDriver::Control(engine::Control::Run run) {
  if (run == engine::Control::PAUSE) gauges_.paused = true;
  if (run == engine::Control::RESUME) {
    gauges_.paused = false;
    gauges_.recency.NoteUse(WallClock::now());
  }
  if (gauges_.paused || gauges_.clock != engine::CLOCK_LIVE) StopPacing();
  if (run == engine::Control::PAUSE) {
    for (auto& [until, advance] : std::exchange(advances_, {})) {
      advance.responder.Send(absl::AbortedError(fmt::format(
          "the cluster was paused at {} ns, on its way to {} ns", ToNs(gauges_.now), ToNs(until))));
    }
    Hibernate();  // Its caches are ten times what it now has reserved.
  }
}

GuestTime ClusterDriver::DueInstant(WallTime wall) const {
  if (gauges_.clock != engine::CLOCK_LIVE || !gauges_.pacer) return {};
  return gauges_.now + gauges_.pacer->Lag(gauges_.now, wall);
}

void ClusterDriver::CatchUpWith(GuestTime due, WallTime wall) {
  if (gauges_.clock != engine::CLOCK_LIVE || gauges_.paused || !advances_.empty()) return;
  if (due <= std::max(gauges_.now, DueInstant(wall))) return;
  StopPacing();
  gauges_.pacer.emplace(gauges_.now, wall - std::min(due - gauges_.now, kMakesUp));
}

void ClusterDriver::Advance(const engine::Advance& advance, Responder responder) {
  if (advance.stop()) {
    StopAdvance(advance.tag());
    return responder.Send(position());
  }
  const uint64_t until_ns = advance.until_ns();
  const GuestDuration window = cluster().window();
  const GuestTime end = cluster().end_of_time();
  if (until_ns > ToNs(end - window)) {
    return responder.Send(absl::InvalidArgumentError(
        fmt::format("guest time ends at {} ns, before {} ns", ToNs(end), until_ns)));
  }
  const GuestTime until = GuestTimeFromNs(until_ns);
  if (until <= gauges_.now) return responder.Send(position());
  advances_.emplace(RoundedUp(until), Advancing{advance.tag(), std::move(responder)});
  StopPacing();
}

void ClusterDriver::StopAdvance(uint64_t tag) {
  const auto found =
      std::ranges::find(advances_, tag, [](const auto& entry) { return entry.second.tag; });
  if (found != advances_.end()) advances_.extract(found).mapped().responder.Send(position());
}

void ClusterDriver::Attend(const engine::Attend& attend) {
  std::erase_if(attended_, [&](const engine::Attend& each) { return each.tag() == attend.tag(); });
  if (attend.stop()) return;
  const saved::CommandProgress* progress =
      cluster().FindCommand(attend.machine(), attend.command());
  if (progress == nullptr) return;
  if (attend.until_bytes() == 0 ||
      !IsMet(attend, progress->output_received(), progress->input_sent())) {
    attended_.push_back(attend);
  }
}

void ClusterDriver::AwaitCommand(const engine::AwaitCommand& command) {
  if (cluster().FindCommand(command.machine(), command.command()) == nullptr) return;
  awaited_[{command.machine(), command.command()}] = command.awaited();
}

void ClusterDriver::WatchListener(const engine::WatchListener& listener) {
  const Cluster& watched = cluster();
  GuestTime from = gauges_.now;
  // An idle clock is moved only now and then. What is already due to it is no part of the lease.
  if (gauges_.pacer) from = std::max(from, std::min(gauges_.done, PacedLimit(WallClock::now())));
  exposed_ports_.Renew(watched, {listener.machine(), listener.command()}, from,
                       std::chrono::nanoseconds(listener.lease_ns()));
}

bool ClusterDriver::IsCallingOut() {
  return !exposed_ports_.empty() && exposed_ports_.IsCallingOut(cluster());
}

int ClusterDriver::CountAwaitedCommands() {
  int count = cluster().awaited_commands(inherited_);
  for (const auto& [key, awaited] : awaited_) {
    const auto [machine, command] = key;
    if (cluster().FindCommand(machine, command) == nullptr) continue;
    const bool counted = command > inherited_[machine];
    if (awaited != counted) count += awaited ? 1 : -1;
  }
  return count;
}

bool ClusterDriver::IsAwaited() {
  return CountAwaitedCommands() > 0 || !attended_.empty() || waiting_;
}

// A command that has ended is no longer awaited, but its result leaves only with its window.
bool ClusterDriver::HasFirstCommand(WallDuration cpu) {
  if (replay_) return replay_->request.trace() && cpu < kScoutCpu;
  if (!cluster_) return false;
  if (!cpu_before_first_command_ && IsAwaited()) cpu_before_first_command_ = cpu;
  return cpu_before_first_command_ && cpu - *cpu_before_first_command_ < kFirstCommandCpu &&
         (IsAwaited() || !at_rest());
}

bool ClusterDriver::KeepsWallPace() {
  if (gauges_.clock == engine::CLOCK_LIVE || IsCallingOut()) return true;
  return !attended_.empty() && std::ranges::all_of(attended_, &engine::Attend::at_wall_pace) &&
         CountAwaitedCommands() == 0;
}

GuestTime ClusterDriver::RoundedUp(GuestTime time) {
  const GuestDuration window = cluster().window();
  return time + (window - time.time_since_epoch() % window) % window;
}

GuestTime ClusterDriver::NextAdvanceEnd() const {
  return advances_.empty() ? GuestTime::max() : advances_.begin()->first;
}

void ClusterDriver::FinishWindow() {
  if (replay_) {
    ContinueReplay();
  } else {
    Report({});
    ReadGauges();
    LookForStalledAgents();
  }
  while (!advances_.empty() && advances_.begin()->first <= gauges_.now) {
    advances_.extract(advances_.begin()).mapped().responder.Send(position());
  }
}

// Sends the event together with the cluster's outputs, unless there is nothing to say.
void ClusterDriver::Report(engine::Event event) {
  for (Output& output : cluster().TakeOutputs()) {
    std::erase_if(attended_, [&](const engine::Attend& each) { return Ends(output, each); });
    if (output.has_ended()) awaited_.erase({output.machine(), output.command()});
    *event.add_outputs() = std::move(output);
  }
  exposed_ports_.Update(cluster());
  if (event.outputs().empty() && event.stamped().empty() && event.refused().empty() &&
      event.unanswered().empty() && !event.has_agent_stalls() && !event.has_held()) {
    return;
  }
  if (replay_ && replay_->request.quiet()) return;
  event.set_cluster(id_);
  *event.mutable_position() = position();
  std::optional<PendingDigest> result = DigestForResult(event);
  event.set_digest_follows(result.has_value());
  last_exchange_ = WallClock::now();
  events_.NoteSending(event, last_exchange_);
  engine::Report report;
  *report.mutable_event() = std::move(event);
  channel_.Send(report);
  if (result) ReportDigest(*std::move(result));
}

std::optional<PendingDigest> ClusterDriver::DigestForResult(const engine::Event& event) {
  if (!digests_next_result_ || std::ranges::none_of(event.outputs(), &Output::has_ended) ||
      CountAwaitedCommands() > 0) {
    return std::nullopt;
  }
  digests_next_result_ = false;
  // A replay can be checked only where it can be cut.
  if (!unreported_digest_.expired() || !cluster().at_rest()) return std::nullopt;
  return cluster().BeginDigest();
}

void ClusterDriver::ReportDigest(PendingDigest digest) {
  const auto report = std::make_shared<engine::Report>();
  report->mutable_event()->set_cluster(id_);
  unreported_digest_ = report;
  begin_digest_(std::move(digest), [&channel = channel_, report](const engine::Reply& reply) {
    *report->mutable_event()->mutable_digest() = reply.pages_digest();
    channel.Send(*report);
  });
}

void ClusterDriver::ReadGauges() {
  const Cluster& cluster = this->cluster();
  gauges_.now = cluster.now();
  gauges_.done = std::max(
      gauges_.now, std::min(cluster.next_activity(), cluster.end_of_time()) - cluster.window());
  gauges_.instructions = 0;
  for (int i = 0; i < cluster.size(); ++i) {
    gauges_.instructions += cluster.machine(i).instructions_retired();
    gauges_.power[i] = cluster.machine(i).power();
  }
  gauges_.outside_failed = gateway_channel::HasFailedAgent(cluster.agent(cluster.size() - 1));
}

void ClusterDriver::StopPacing() {
  if (gauges_.pacer) gauges_.given_up += gauges_.pacer->given_up();
  gauges_.pacer.reset();
}

// It stays one batch behind, so that a short command can run at once and still not get ahead.
void ClusterDriver::SkipIdleTime(WallTime wall) {
  // A stepped cluster's pacer outlasts, for a moment, the wait that it was for.
  if (!gauges_.pacer || !KeepsWallPace()) return;
  const GuestTime limit = PacedLimit(wall);
  const GuestTime idle_until =
      std::min({gauges_.done, limit - kBatch, NextAdvanceEnd() - window()});
  if (idle_until <= gauges_.now) return;
  cluster().RunUntil(idle_until);
  ReadGauges();
}

// A replay comes in parts, and between them too it must take no input but the recorded ones.
bool ClusterDriver::watches_agents() const {
  return cluster_ && cluster_->version() == 2 && !has_replayed_;
}

void ClusterDriver::LookForStalledAgents() {
  if (!watches_agents()) return;
  engine::Event event;
  stalled_agents_.Look(*cluster_, event);
  stalled_agents_.AddNews(*cluster_, event);
  if (!event.unanswered().empty() || event.has_agent_stalls()) Report(std::move(event));
}

void ClusterDriver::RestoreStalls(const engine::AgentStalls& stalls) {
  stalled_agents_.Restore(stalls, cluster().now());
}

engine::AgentStalls ClusterDriver::SaveStalls() {
  return watches_agents() ? stalled_agents_.Save(*cluster_) : engine::AgentStalls();
}

uint64_t ClusterDriver::TryAgent(uint64_t page_allowance) {
  engine::Event event;
  const uint64_t pages =
      stalled_agents_.ContinueLongTrial(cluster(), code_cache_, page_allowance, event);
  if (!event.unanswered().empty()) Report(std::move(event));
  return pages;
}

void ClusterDriver::ReportHold() {
  if (std::exchange(reported_hold_, gauges_.now) == gauges_.now) return;
  engine::Event event;
  engine::Held& held = *event.mutable_held();
  held.set_gateway(cluster().machine_count());
  const saved::Gateway& gateway = *cluster().agent(cluster().machine_count()).gateway;
  *held.mutable_rules() = gateway.rules();
  for (const saved::Gateway::Exchange& exchange : gateway.open()) {
    if (exchange.answered()) continue;
    engine::Held::Request& request = *held.add_requests();
    request.set_number(exchange.number());
    request.set_bytes(exchange.request());
    request.set_is_sequel(exchange.is_sequel());
  }
  Report(std::move(event));
}

ClusterDriver::Plan ClusterDriver::Decide(WallTime wall) {
  // Whatever else moves a clock begins with an input.
  if (!gauges_.paused && (gauges_.clock == engine::CLOCK_LIVE || !attended_.empty())) {
    ApplyDeferredInputs();
  }
  if (waiting_ && at_rest()) {
    const bool can_run = !events_.ClosedUntil(wall);
    if (!can_run || !IsWorthWaiting(wall)) ApplyWaitingInputs();
  }
  LookForStalledAgents();
  Plan plan = PlanRun(wall);
  if (plan.run_until && !replay_ && cluster().is_held()) {
    StopPacing();  // If it made this time up later, the guests would see the wait after all.
    ReportHold();
    return {};
  }
  if (!watches_agents() || !plan.run_until) return plan;
  if (stalled_agents_.AwaitsDaemon(*cluster_)) return {};
  plan.run_until = std::min(*plan.run_until, RoundedUp(StalledAgents::NextLook(gauges_.now)));
  return plan;
}

ClusterDriver::Plan ClusterDriver::PlanRun(WallTime wall) {
  gauges_.idle = false;
  // Only at rest, where it can still take requests.
  if (const std::optional<WallTime> until = events_.ClosedUntil(wall); until && at_rest()) {
    return {.ask_again = until, .urgency = Urgency::kCommand};
  }
  if (replay_) return PlanReplay();
  if (!advances_.empty()) {
    if (at_rest() && IsCallingOut()) return PlanLive(wall);
    if (at_rest()) StopPacing();
    return {.run_until = NextAdvanceEnd(), .urgency = Urgency::kCommand};
  }
  // A window that has outputs is finished whatever the clock, so stepped siblings stop together.
  if (!at_rest()) return {.run_until = RoundedUp(gauges_.now), .urgency = Urgency::kCommand};
  if (gauges_.paused) return {};
  gauges_.idle = gauges_.clock == engine::CLOCK_LIVE && HasIdledOut(wall);
  if (wall < streams_held_up_until_ && KeepsWallPace() && HasTimedStreamThatMayWait(cluster())) {
    StopPacing();
    return {.ask_again = streams_held_up_until_};
  }
  if (KeepsWallPace() && !gauges_.idle) return PlanLive(wall);
  StopPacing();
  if (gauges_.idle) return {};
  if (!cluster_ && !HasCommands(origin_->cut)) return {};
  // With nothing ever to wake it, a command that cannot end would take it to the end of time.
  if (!IsAwaited()) return {};
  const bool may_be_found_down = watches_agents() && StalledAgents::AnyIsStalled(cluster());
  if (cluster().next_activity() == GuestTime::max() && !may_be_found_down) return {};
  return {.run_until = kEndOfTime, .urgency = Urgency::kCommand};
}

ClusterDriver::Claim ClusterDriver::ClaimAt(WallTime wall) {
  const bool has_command = !attended_.empty() || (cluster_ && IsAwaited());
  const bool awaited = has_command || !advances_.empty();
  if (has_command) ++gauges_.command_windows;
  if (replay_ || awaited) gauges_.recency.NoteUse(wall);
  // Whatever a cluster has in shares and credit runs out, and new clusters with their head starts
  // may keep coming. So all work that a client waits for is assured of a share.
  Claim claim = {.assured = true};
  if (replay_) {
    if (replay_->request.background() || replay_->request.shares_only_core()) return claim;
    claim.shares = kReplayShares;
    if (replay_->request.overdue()) claim.most_credit = kMostCredit;
    return claim;
  }
  if (gauges_.pacer) {
    claim.most_credit = kMostCredit;
    claim.due = gauges_.pacer->Due(std::min(gauges_.done, gauges_.now + kMakesUp));
  }
  if (awaited && gauges_.clock == engine::CLOCK_LIVE && wall - last_told_ <= kFreshFor) {
    claim.shares = kFreshCommandShares;
  }
  if (!BugPlanted("scheduler.one_priority")) claim.priority = gauges_.recency.Priority(wall);
  return claim;
}

bool ClusterDriver::HasIdledOut(WallTime wall) {
  if (idle_limit_ == WallDuration() || gauges_.recency.UnusedFor(wall) < idle_limit_) return false;
  return attended_.empty() && !(cluster_ && IsAwaited());
}

ClusterDriver::Plan ClusterDriver::PlanLive(WallTime wall) {
  // A new sibling's clock starts now, but its first batch is no more due than any other. So the
  // fork's reply, and the client that reads it, do not compete with the building of its machines.
  if (!cluster_ && !gauges_.pacer && !HasCommands(origin_->cut)) {
    gauges_.pacer.emplace(gauges_.now, wall);
    return {.ask_again = wall + kBatch};
  }
  const bool attended =
      IsAwaited() || (wall - last_exchange_ < kAttention && cluster().has_commands());
  const Urgency urgency = attended ? Urgency::kCommand : Urgency::kBackground;

  const GuestTime last = exposed_ports_.lease_end();
  if (gauges_.now >= last) {
    StopPacing();  // If it made this time up later, callers would see the outage after all.
    return {};
  }

  if (!gauges_.pacer) gauges_.pacer.emplace(gauges_.now, wall);
  const GuestTime limit = PacedLimit(wall);
  const GuestTime next =
      std::min({RoundedUp(gauges_.done + GuestDuration(1)), NextAdvanceEnd(), last});
  if (next <= limit) return {.run_until = next, .urgency = urgency};

  SkipIdleTime(wall);
  const WallTime due = gauges_.pacer->Due(std::min(next, limit + kLongestSleep));
  return {.ask_again = std::max(due, wall + (attended ? AwaitedBatch(wall) : kBatch)),
          .urgency = urgency};
}

WallDuration ClusterDriver::AwaitedBatch(WallTime wall) const {
  return std::min((wall - last_exchange_) / kBatchesInASilence, kLongestAwaitedBatch);
}

}  // namespace coppice
