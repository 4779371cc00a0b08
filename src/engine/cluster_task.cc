#include "engine/cluster_task.h"

#include <bit>

#include "cluster/planted_bugs.h"
#include "engine/blame.h"
#include "engine/blob_client.h"
#include "pages/pager.h"

namespace coppice {
namespace {

using std::chrono::microseconds;

// A member that takes less than this for a window is not worth waking a thread for.
constexpr WallDuration kHeavy = microseconds(20);
// A thread that has finished its member spins this long for the next window, if no one needs it.
constexpr WallDuration kLinger = microseconds(150);
// A member that is waiting for the store comes back after this many pages, in case of a request.
constexpr uint64_t kFetchAllowancePages = 4;
// A member that waits for this many pages after a rest this long was probably spilled meanwhile.
constexpr int kColdWaits = 200;
constexpr WallDuration kLongRest = std::chrono::seconds(2);
// A live cluster that no one waits for runs on one thread until it is this far behind.
constexpr GuestDuration kLagForThreads = std::chrono::milliseconds(100);
constexpr WallDuration kStallRetry = std::chrono::milliseconds(5);
// A paused cluster's loan passes to the next in line after this long, so a long advance does not
// hold up a short one.
constexpr WallDuration kLongestLoan = std::chrono::seconds(1);
constexpr WallDuration kLoanRetry = std::chrono::milliseconds(20);
constexpr WallDuration kWeighQueuesEvery = std::chrono::milliseconds(10);
// So short that no input waits for a sibling to make the time up.
constexpr WallDuration kYieldsFor = std::chrono::milliseconds(200);
constexpr WallDuration kYieldRetry = std::chrono::milliseconds(20);
static_assert(kYieldsFor + kYieldRetry < Pacer::kCaughtUp);
constexpr WallDuration kResultTime =
    std::chrono::milliseconds(5);  // From its digest to its client.

Budget::Purpose PurposeOf(Urgency urgency, bool replaying) {
  if (replaying) return Budget::Purpose::kReplay;
  if (urgency == Urgency::kRequest) return Budget::Purpose::kRequest;
  return urgency == Urgency::kCommand ? Budget::Purpose::kCommand : Budget::Purpose::kUnattended;
}

void Relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

}  // namespace

ClusterTask::ClusterTask(uint64_t id, std::string user,
                         const std::shared_ptr<const HeldCut>& origin, ClusterDriver::Timing timing,
                         std::unique_ptr<Budget::Reservation> reservation,
                         Surroundings surroundings)
    : id_(id),
      user_name_(std::move(user)),
      size_(origin->cut.members.size()),
      need_(Budget::Need::Of(origin->cut)),
      pool_(origin->cut.members.front().machine.memory.pool()),
      surroundings_(surroundings),
      reservation_(std::move(reservation)),
      account_(pool_.ledger(), origin->accounts),
      driver_(id, origin, timing, surroundings.channel, surroundings.code_cache,
              surroundings.begin_digest),
      gauges_(driver_.gauges()),
      replay_cost_(origin->replay_cost.ForSibling()) {
  set_user(surroundings_.scheduler.UserNamed(user_name_));
}

void ClusterTask::Post(Visit visit) {
  PostInPassing([visit = std::move(visit)](ClusterDriver& driver) mutable {
    driver.ApplyWaitingInputs();
    visit(driver);
  });
}

void ClusterTask::PostInPassing(Visit visit) {
  {
    Lock lock(mutex_);
    if (closed_) return;
    visits_.push_back(std::move(visit));
    // The thread that is turning the window looks at the visits before it lets go.
    if (visits_held_ || turning_ || (claimed_ > 0 && unclaimed_ == 0)) return;
  }
  surroundings_.scheduler.Wake(shared_from_this(), {Urgency::kRequest});
}

bool ClusterTask::IsAtRest(WallDuration idle) const {
  Lock lock(mutex_);
  return gauges_.paused || (!stalled_since_ && WallClock::now() - last_run_ >= idle);
}

bool ClusterTask::IsActive(WallDuration idle) const {
  Lock lock(mutex_);
  return stalled_since_ || WallClock::now() - last_run_ < idle;
}

WallTime ClusterTask::resting_since() const {
  Lock lock(mutex_);
  return std::max(started_, last_run_);
}

void ClusterTask::HibernateIfIdle(WallDuration idle) {
  {
    Lock lock(mutex_);
    if (!gauges_.has_caches || gauges_.pacer || WallClock::now() - last_run_ < idle) return;
  }
  const Hold hold(*this);
  driver_.Hibernate();
  account_.set_queue_bytes(driver_.QueueBytes());
}

ClusterTask::Hold::Hold(ClusterTask& task) : task_(task) {
  Lock lock(task.mutex_);
  ++task.holds_waiting_;
  while (task.turning_ || task.claimed_ > 0) lock.Wait(task.vacated_);
  --task.holds_waiting_;
  task.turning_ = true;
}

ClusterTask::Hold::~Hold() {
  Urgency urgency;
  {
    Lock lock(task_.mutex_);
    task_.turning_ = false;
    task_.gauges_.has_caches = task_.driver_.gauges().has_caches;
    task_.Vacate();
    urgency = task_.urgency();
  }
  task_.surroundings_.scheduler.Wake(task_.shared_from_this(), {urgency});
}

ClusterTask::Throttle::Throttle(const std::shared_ptr<ClusterTask>& task)
    : task_(task), spill_(task->surroundings_.scheduler) {
  ++task->throttles_;
}

ClusterTask::Throttle::~Throttle() {
  if (const std::shared_ptr<ClusterTask> alive = task_.lock()) --alive->throttles_;
}

bool ClusterTask::IsThrottled() const {
  return throttles_.load(std::memory_order_relaxed) > 0 && urgency() != Urgency::kRequest &&
         !visits_held_;
}

std::vector<PageTree> ClonePagesIfAlive(const std::weak_ptr<ClusterTask>& cluster) {
  const std::shared_ptr<ClusterTask> alive = cluster.lock();
  return alive ? ClusterTask::Hold(*alive).driver().ClonePages() : std::vector<PageTree>();
}

void ClusterTask::Vacate() {
  if (holds_waiting_ > 0) vacated_.notify_all();
}

void ClusterTask::Close() {
  std::deque<Visit> abandoned;
  Lock lock(mutex_);
  closed_ = true;
  abandoned.swap(visits_);
}

void ClusterTask::Charge(const engine::Charge& charge) {
  account_.set_daemon_bytes(charge.daemon_bytes());
  driver_.Acknowledge(charge.acknowledged());
}

std::optional<engine::RecordedFrames> ClusterTask::TakeFrames() {
  // What is left behind is replayed in lockstep, which is then no slower than this.
  constexpr WallDuration kWorthSending = std::chrono::milliseconds(20);
  engine::RecordedFrames frames;
  GuestTime reached;
  {
    Lock lock(mutex_);
    const WallDuration cpu = cpu_ - spun_;
    if (cpu < cpu_at_last_frames_ + kWorthSending) return std::nullopt;
    frames.set_cpu_ns((cpu - std::exchange(cpu_at_last_frames_, cpu)).count());
    reached = gauges_.now;
  }
  std::optional<FrameRecorder::Chunk> chunk = driver_.frame_recorder().Take(reached);
  if (!chunk) return std::nullopt;
  frames.set_cluster(id_);
  frames.set_from_ns(ToNs(chunk->from));
  frames.set_to_ns(ToNs(chunk->to));
  frames.set_log(std::move(chunk->log));
  return frames;
}

void ClusterTask::Lose(const absl::Status& why) {
  engine::Report report;
  report.mutable_event()->set_cluster(id_);
  *report.mutable_event()->mutable_lost() = ToWire(why);
  surroundings_.channel.Send(report);
  Close();
}

Urgency ClusterTask::urgency() const {
  const bool has_request = (!visits_.empty() && !visits_held_) || (inputs_wait_ && held_up_);
  return has_request ? Urgency::kRequest : planned_urgency_;
}

std::optional<Scheduler::Wakeup> ClusterTask::Run(const Scheduler::Turn& turn) {
  const Suspect suspect(id_);
  const Ledger::Account::Scope charging(account_.pages());
  const WallDuration cpu_before = ThreadCpuTime();
  Stay stay;
  ++threads_;
  while (Work(turn, stay)) turn.RenewCpuClaim();
  --threads_;
  const WallDuration cpu = ThreadCpuTime() - cpu_before;

  Lock lock(mutex_);
  cpu_ += cpu;
  spun_ += std::min(stay.spun, cpu);
  if (stay.last_member >= 0) {
    replay_cost_.Add(cpu);
    NoteRun(WallClock::now());
  }
  return stay.wakeup;
}

bool ClusterTask::Work(const Scheduler::Turn& turn, Stay& stay) {
  const WallTime now = WallClock::now();
  int member = -1;
  uint64_t allowance = 0;
  bool turns = false, leaves_spares = false, lingers = false;
  WallDuration cpu = {};
  std::optional<Urgency> recruit;
  {
    Lock lock(mutex_);
    if (closed_ || holds_waiting_ > 0) return false;
    const bool has_work = !turning_ && (unclaimed_ != 0 || claimed_ == 0);
    // The thread that runs the other member goes on with this work, so this one needs no wakeup.
    if (has_work && claimed_ > 0 && !MayKeepExtraThread(turn)) return false;
    if (has_work && turn.Over(urgency(), now)) {
      stay.wakeup = {urgency()};
      return false;
    }
    if (has_work && unclaimed_ != 0) {
      allowance = reservation_->Allowance(PurposeOf(urgency(), visits_held_), account_.use());
      NoteStalled(allowance == 0, now);
      if (allowance == 0 ||
          (IsThrottled() && surroundings_.scheduler.SpareCpusFor(priority()) < 0)) {
        stay.wakeup = {urgency(), now + kStallRetry};
        return false;
      }
      if (last_run_ != WallTime() && now - last_run_ > kLongRest) {
        NoteRun(now);
        waits_left_.fill(kColdWaits);
      }
      member = ClaimMember(stay);
      if (fetching_ >> member & 1) allowance = std::min(allowance, kFetchAllowancePages);
      leaves_spares = steps_.is_stormy() && urgency() != Urgency::kRequest;
      if (WantsAnotherThread(turn)) recruit = urgency();
    } else if (has_work) {
      turns = turning_ = true;
      cpu = cpu_;
    } else {
      lingers = GainsFromThreads(turn);
    }
  }
  if (recruit) surroundings_.scheduler.Wake(shared_from_this(), {*recruit});
  // A storm faults in its own memory, and leaves what is ready to a step that a request waits for.
  if (leaves_spares) pool_.KeepSpareFrames(reservation_->budget().least_spare_bytes());
  try {
    if (member >= 0) return RunMember(member, allowance, stay);
    if (turns) return TurnWindow(cpu, stay);
  } catch (const PageUnavailable& unavailable) {
    Lose(unavailable.status());
    Lock lock(mutex_);
    if (member >= 0) --claimed_;
    if (turns) turning_ = false;
    Vacate();
    return false;
  }
  if (!std::exchange(stay.last_was_heavy, false) || !lingers) return false;
  Linger(turn, stay);
  return true;
}

// Its own last member if it can, since that one's memory is in this CPU's caches. Else a heavy one,
// so that the light ones are done meanwhile.
int ClusterTask::ClaimMember(const Stay& stay) {
  MemberSet choice = unclaimed_;
  if (stay.last_member >= 0 && (choice >> stay.last_member & 1) != 0)
    choice = SetOfMember(stay.last_member);
  if ((choice & heavy_) != 0) choice &= heavy_;
  int member = std::countr_zero(choice);
  // A parallel replay ends with its last member, so the one that is furthest behind goes first.
  for (int other = member + 1; reached_ && other < size_; ++other) {
    if ((choice >> other & 1) != 0 && (*reached_)[other] < (*reached_)[member]) member = other;
  }
  unclaimed_.store(unclaimed_ & ~SetOfMember(member), std::memory_order_relaxed);
  ++claimed_;
  return member;
}

// A request does not wait for spare threads: it takes them from other clusters. So does a first
// command, once no other is waiting. Sharing out members wastes CPU time, so later ones do not.
bool ClusterTask::WantsAnotherThread(const Scheduler::Turn& turn) const {
  if (IsThrottled() && surroundings_.scheduler.SpareCpusFor(priority()) <= 0) return false;
  return std::popcount(unclaimed_ & heavy_) > threads_ - claimed_ && GainsFromThreads(turn) &&
         (urgency() == Urgency::kRequest || turn.HasSlotFor(priority()) ||
          turn.IsBoostedPastAll() || takes_threads_);
}

bool ClusterTask::GainsFromThreads(const Scheduler::Turn& turn) const {
  if (urgency() == Urgency::kRequest || boosted()) return true;
  // No clock waits for a stepped cluster, so it spends CPU time on haste only if there is plenty.
  if (!visits_held_ && !gauges_.pacer) {
    return haste_ != Haste::kNone && turn.IsQuietBeside(threads_) &&
           overlap_.is_well_worth_threads();
  }
  if (visits_held_ || haste_ == Haste::kGreat) return overlap_.is_worth_threads();
  return haste_ == Haste::kSome && overlap_.is_well_worth_threads();
}

ClusterTask::Haste ClusterTask::HasteAt(WallTime now) const {
  const bool is_awaited = planned_urgency_ == Urgency::kCommand;
  if (!gauges_.pacer) return is_awaited ? Haste::kGreat : Haste::kNone;
  const GuestDuration lag = gauges_.pacer->Lag(gauges_.done, now);
  if (lag > kLagForThreads) return Haste::kGreat;
  // More threads cannot speed up a command that only the wall clock is holding back.
  return is_awaited && lag >= 2 * driver_.AwaitedBatch(now) ? Haste::kSome : Haste::kNone;
}

// A head start or a loan puts a cluster ahead on one thread only. Otherwise one whose members all
// compute would spend it on every slot at once, and stop the clusters that need little.
bool ClusterTask::MayKeepExtraThread(const Scheduler::Turn& turn) const {
  return !turn.Wanted() || turn.IsBoostedPastAll() || urgency() == Urgency::kRequest ||
         visits_held_;
}

bool ClusterTask::RunMember(int member, uint64_t allowance, Stay& stay) {
  Cluster& cluster = driver_.cluster();
  const uint64_t pages_before = cluster.machine(member).pages_allocated();
  const WallTime began = WallClock::now();
  const GuestTime from = std::max(cluster.now(), cluster.machine(member).now());
  const uint64_t waits_before = BlobClient::reads_by_this_thread();
  const bool finished = cluster.RunMember(member, allowance);
  CrashIfPlantedAndAsked(cluster, member);
  const int waits = BlobClient::reads_by_this_thread() - waits_before;
  if (waits > 0) NoteWaits(member, waits);
  stay.last_member = member;
  const WallDuration cost = WallClock::now() - began;
  stay.last_was_heavy = cost > kHeavy;
  const uint64_t pages_after = cluster.machine(member).pages_allocated();
  if (pages_after > pages_before) reservation_->Spend(pages_after - pages_before);

  const MemberSet bit = SetOfMember(member);
  Lock lock(mutex_);
  --claimed_;
  Vacate();
  steps_.Note(member, {from, std::max(from, cluster.machine(member).now()), cost,
                       pages_after - pages_before});
  fetching_ = waits > 0 ? fetching_ | bit : fetching_ & ~bit;
  if (reached_) (*reached_)[member] = cluster.parallel_replay()->reached(member);
  if (!finished) unclaimed_ |= bit;
  if (!finished && claimed_ == 0 && !visits_.empty() && !visits_held_ && !finishes_window_)
    cluster.ShortenStep();
  heavy_ = stay.last_was_heavy || !finished ? heavy_ | bit : heavy_ & ~bit;
  return true;
}

void ClusterTask::NoteWaits(int member, int waits) {
  {
    Lock lock(mutex_);
    int& left = waits_left_[member];
    if (left <= 0) return;
    left -= waits;
    if (left > 0) return;
  }
  surroundings_.on_cold(shared_from_this(), member);
}

bool ClusterTask::TurnWindow(WallDuration cpu, Stay& stay) {
  if (driver_.in_window()) {
    driver_.cluster().EndWindow();
    driver_.FinishWindow();
  }
  const WallTime wall = WallClock::now();
  ReceiveVisits(wall);
  // A cluster that is short of memory may never catch up.
  if (driver_.has_waiting_inputs() && driver_.at_rest() && IsHeldUp()) driver_.ApplyWaitingInputs();
  const ClusterDriver::Claim claim = driver_.ClaimAt(wall);
  ClusterDriver::Plan plan = driver_.Decide(WallClock::now());
  const bool at_rest = driver_.at_rest();
  if (at_rest && WaitsForLoan(plan.run_until.has_value(), wall)) {
    plan = {.ask_again = wall + kLoanRetry, .urgency = plan.urgency};
  }
  if (plan.run_until && plan.urgency == Urgency::kBackground && YieldsToFirstCommands(wall)) {
    plan = {.ask_again = wall + kYieldRetry, .urgency = plan.urgency};
  }
  const bool has_first_command = driver_.HasFirstCommand(cpu);
  // Between windows if it can, where it answers requests without allocating another page.
  const Budget::Purpose purpose = PurposeOf(plan.urgency, driver_.replaying());
  if (!plan.run_until || wall - queues_weighed_ >= kWeighQueuesEvery) {
    queues_weighed_ = wall;
    account_.set_queue_bytes(driver_.QueueBytes());
  }
  const bool stalled =
      plan.run_until && at_rest && reservation_->Allowance(purpose, account_.use()) == 0;
  if (stalled) plan = {.ask_again = wall + kStallRetry, .urgency = plan.urgency};
  const bool tries_agent = plan.run_until && driver_.has_agent_to_try();
  if (tries_agent) {
    const uint64_t allowance = reservation_->Allowance(purpose, account_.use());
    if (allowance > 0) reservation_->Spend(driver_.TryAgent(allowance));
    plan = {.ask_again = wall, .urgency = plan.urgency};
  }
  MemberSet busy = 0;
  if (plan.run_until) {
    for (const int member : driver_.BeginParallelReplay()) busy |= SetOfMember(member);
  }
  const bool is_parallel = busy != 0;
  if (plan.run_until && !is_parallel) {
    const auto [alone, shared] = ChooseStep();
    for (const int member : driver_.cluster().BeginStep(*plan.run_until, alone, shared)) {
      busy |= SetOfMember(member);
    }
  }

  Lock lock(mutex_);
  turning_ = false;
  Vacate();
  unclaimed_ = busy;
  finishes_window_ = !at_rest;
  reached_.reset();
  if (is_parallel) {
    reached_.emplace();
    heavy_ = busy;
  }
  takes_threads_ = is_parallel && claim.most_credit > WallDuration();
  if (at_rest) gauges_ = driver_.gauges();  // A replay could not stop anywhere else.
  if (tries_agent) NoteRun(wall);
  planned_urgency_ = plan.urgency;
  haste_ = HasteAt(wall);
  set_boosted(has_first_command);
  NoteStalled(stalled, wall);
  if (!stalled && !plan.run_until) held_up_ = false;
  visits_held_ = driver_.replaying();
  inputs_wait_ = driver_.has_waiting_inputs();
  set_priority(claim.priority);
  set_shares(claim.shares);
  set_credit(claim.most_credit, claim.due);
  set_assured(claim.assured);
  if (plan.run_until || urgency() == Urgency::kRequest) return true;
  if (plan.ask_again) stay.wakeup = {plan.urgency, *plan.ask_again};
  return false;
}

// A new sibling's idle work would take the CPUs on which the daemon, etcd and perhaps the client
// are finishing its group's first commands. It catches up once they are over.
bool ClusterTask::YieldsToFirstCommands(WallTime now) const {
  return now - started_ < kYieldsFor && !driver_.replaying() &&
         surroundings_.scheduler.HasRunBoostedSince(now - kResultTime);
}

bool ClusterTask::WaitsForLoan(bool wants_to_run, WallTime now) {
  const bool needs_loan = wants_to_run && driver_.gauges().paused && !driver_.replaying();
  if (borrowed_at_) {
    const bool is_wanted = reservation_->OthersWaitToBorrow();
    if (needs_loan && !(is_wanted && now - *borrowed_at_ > kLongestLoan)) return false;
    // The caches are most of what it borrowed for. They are kept in case it is advanced again.
    if (is_wanted && driver_.gauges().paused && !driver_.replaying()) driver_.Hibernate();
    borrowed_at_.reset();
    reservation_->Repay();
  }
  if (!needs_loan) {
    reservation_->Repay();
    return false;
  }
  if (!reservation_->Borrow()) return true;
  borrowed_at_ = now;
  return false;
}

bool ClusterTask::IsHeldUp() const {
  Lock lock(mutex_);
  return held_up_;
}

StepSizer::Limits ClusterTask::ChooseStep() {
  Lock lock(mutex_);
  overlap_.NoteStep(steps_.costs());
  return steps_.Next(driver_.cluster().window(), /*is_live=*/gauges_.pacer.has_value());
}

void ClusterTask::NoteRun(WallTime now) {
  last_run_ = now;
  if (now - told_of_run_ < std::chrono::seconds(1)) return;
  told_of_run_ = now;
  surroundings_.on_active();
}

void ClusterTask::NoteStalled(bool stalled, WallTime now) {
  held_up_ |= stalled;
  if (stalled == stalled_since_.has_value()) return;
  if (stalled) surroundings_.on_active();
  if (!stalled) stalled_ += now - *stalled_since_;
  stalled_since_ = stalled ? std::optional(now) : std::nullopt;
}

void ClusterTask::ReceiveVisits(WallTime wall) {
  while (!driver_.replaying() && driver_.at_rest()) {
    Visit visit;
    {
      Lock lock(mutex_);
      if (visits_.empty()) return;
      visit = std::move(visits_.front());
      visits_.pop_front();
      steps_.NoteVisit();
      overlap_.NoteInput();
    }
    driver_.SkipIdleTime(wall);
    visit(driver_);
  }
}

void ClusterTask::Linger(const Scheduler::Turn& turn, Stay& stay) {
  const WallTime began = WallClock::now();
  WallDuration spun = {};
  while (unclaimed_.load(std::memory_order_relaxed) == 0 && spun < kLinger &&
         (!turn.Wanted() || turn.IsBoostedPastAll())) {
    Relax();
    spun = WallClock::now() - began;
  }
  stay.spun += std::min(spun, kLinger);
}

ReplayCost ClusterTask::replay_cost() const {
  Lock lock(mutex_);
  return replay_cost_;
}

engine::ClusterStatus ClusterTask::status() const {
  engine::ClusterStatus status;
  status.set_cluster(id_);
  status.set_reserved_bytes(reservation_->bytes());
  status.set_allocated_bytes(reservation_->allocated_bytes());
  const MemoryUse use = account_.use();
  engine::MemoryUse& memory = *status.mutable_memory();
  memory.set_resident_bytes(use.resident_bytes());
  memory.set_spilled_bytes(use.spilled_bytes);
  memory.set_compressed_bytes(use.compressed_bytes);
  memory.set_shared_bytes(use.shared_page_bytes);
  memory.set_queue_bytes(use.queue_bytes);
  memory.set_daemon_bytes(use.daemon_bytes);
  const Ledger::Account::Stored stored = account_.pages().stored();
  memory.set_stored_pages(stored.pages);
  memory.set_stored_bytes(stored.bytes);

  Lock lock(mutex_);
  const WallTime now = WallClock::now();
  status.mutable_position()->set_instant_ns(ToNs(gauges_.now));
  status.mutable_position()->set_input_count(gauges_.input_count);
  status.set_clock(gauges_.clock);
  status.set_paused(gauges_.paused);
  status.set_instructions(gauges_.instructions);
  for (int i = 0; i < size_; ++i) status.add_power(engine::MachinePower(gauges_.power[i]));
  status.set_outside_failed(gauges_.outside_failed);
  GuestDuration behind = gauges_.given_up;
  if (std::optional<Pacer> pacer = gauges_.pacer) {
    pacer->Limit(gauges_.done, now);
    const GuestDuration lag = pacer->Lag(gauges_.done, now);
    behind += pacer->given_up() + lag;
    status.set_lagging(lag > Pacer::kCaughtUp);
    status.set_pace(pacer->pace());
  }
  status.set_behind_ns(behind.count());
  if (stalled_since_ || (held_up_ && reservation_->IsOverReservation(use))) {
    status.set_stalled(reservation_->WhyStalled(use));
  }
  status.set_stalled_wall_ns((stalled_ + (now - stalled_since_.value_or(now))).count());
  status.set_cpu_ns(cpu_.count());
  status.set_spun_ns(spun_.count());
  status.set_queued_ns(waited().count());
  status.set_command_windows(gauges_.command_windows);
  status.set_in_use(gauges_.recency.IsInUse(now));
  status.set_chance_of_more_use(static_cast<float>(gauges_.recency.ChanceOfMoreUse(now)));
  status.set_idle(gauges_.idle);
  status.set_replay_cost_ns(replay_cost_.cost().count());
  return status;
}

}  // namespace coppice
