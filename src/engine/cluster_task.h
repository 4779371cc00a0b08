#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <functional>

#include "engine/budget.h"
#include "engine/cluster_driver.h"
#include "engine/overlap.h"
#include "engine/scheduler.h"
#include "engine/step_sizer.h"

namespace coppice {

// A cluster as the scheduler's task. Thread-safe.
//
// The threads in it are equals. Each takes a member that has work in the open window. The one that
// finishes the last member closes the window, lets in the requests that wait, and opens the next.
// So no thread waits for another, and one alone does it all. Windows that are slow to run are
// taken in several steps, each of which is treated as a window here.
class ClusterTask : public Scheduler::Task, public std::enable_shared_from_this<ClusterTask> {
 public:
  using Visit = absl::AnyInvocable<void(ClusterDriver&)>;

  struct Surroundings {
    Scheduler& scheduler;
    Channel& channel;
    CodeCache* code_cache;
    // Told of a member that keeps waiting for pages after a rest. It must not block.
    std::function<void(const std::shared_ptr<ClusterTask>&, int member)> on_cold;
    ClusterDriver::BeginDigest begin_digest;
    // Told when it stalls, and once a second while it runs. It must not block.
    std::function<void()> on_active;
  };

  // Keeps every other thread out, for as long as it exists. Making one waits only for the members
  // that are running, so it works for a cluster that is stalled, but a window may be open.
  class Hold {
   public:
    explicit Hold(ClusterTask& task);
    ~Hold();
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;

    ClusterDriver& driver() const { return task_.driver_; }

   private:
    ClusterTask& task_;
  };

  // While one exists, the cluster runs only on CPUs that nothing else wants, but for requests and
  // replays. So the CPU time of a spill is taken from the cluster that made it necessary.
  class Throttle {
   public:
    explicit Throttle(const std::shared_ptr<ClusterTask>& task);
    ~Throttle();
    Throttle(const Throttle&) = delete;
    Throttle& operator=(const Throttle&) = delete;

   private:
    const std::weak_ptr<ClusterTask> task_;
    const Scheduler::OutsideWork spill_;
  };

  ClusterTask(uint64_t id, std::string user, const std::shared_ptr<const HeldCut>& origin,
              ClusterDriver::Timing timing, std::unique_ptr<Budget::Reservation> reservation,
              Surroundings surroundings);

  // Has `visit` called as soon as the members are level, ahead of all running. Visits keep their
  // order, and inputs that are waiting for the cluster to catch up enter first.
  void Post(Visit visit);
  // Likewise, but such inputs go on waiting.
  void PostInPassing(Visit visit);
  // Whether it is paused, or has had nothing to do for this long.
  bool IsAtRest(WallDuration idle) const;
  // Whether it is stalled, or has run within this long, as even a paused one does in a replay.
  bool IsActive(WallDuration idle) const;
  // When a member last ran, or else when the cluster was started.
  WallTime resting_since() const;
  // Gives up its caches, if it has not run for this long.
  void HibernateIfIdle(WallDuration idle);
  // It stops for good, and the visits that wait are destroyed without being called.
  void Close();
  void Charge(const engine::Charge& charge);

  // As engine::TakeFrames says.
  std::optional<engine::RecordedFrames> TakeFrames();

  uint64_t id() const { return id_; }
  const std::string& user() const { return user_name_; }
  engine::ClusterStatus status() const;
  ReplayCost replay_cost() const;
  Budget::Reservation& reservation() { return *reservation_; }
  const MemoryAccount& account() const { return account_; }
  Budget::Need need() const { return need_; }

  std::optional<Scheduler::Wakeup> Run(const Scheduler::Turn& turn) override;

 private:
  // How much CPU time may be wasted on running its members in parallel.
  enum class Haste { kNone, kSome, kGreat };

  // One thread's stay.
  struct Stay {
    int last_member = -1;
    bool last_was_heavy = false;
    WallDuration spun = {};                   // While it lingered.
    std::optional<Scheduler::Wakeup> wakeup;  // When it leaves.
  };

  // The first three return false if the thread should leave.
  bool Work(const Scheduler::Turn& turn, Stay& stay);
  bool RunMember(int member, uint64_t allowance, Stay& stay);
  bool TurnWindow(WallDuration cpu, Stay& stay);
  void Linger(const Scheduler::Turn& turn, Stay& stay);

  // Whether a paused cluster has to wait for room before it is advanced any further.
  bool WaitsForLoan(bool wants_to_run, WallTime now);
  bool YieldsToFirstCommands(WallTime now) const;
  bool IsHeldUp() const;
  StepSizer::Limits ChooseStep();
  void ReceiveVisits(WallTime wall);
  int ClaimMember(const Stay& stay) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool WantsAnotherThread(const Scheduler::Turn& turn) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool MayKeepExtraThread(const Scheduler::Turn& turn) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool GainsFromThreads(const Scheduler::Turn& turn) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Haste HasteAt(WallTime now) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsThrottled() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Urgency urgency() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Lose(const absl::Status& why);
  void NoteWaits(int member, int waits);
  void NoteRun(WallTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void NoteStalled(bool stalled, WallTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Vacate() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const uint64_t id_;
  const std::string user_name_;
  const int size_;
  const WallTime started_ = WallClock::now();
  const Budget::Need need_;
  Pool& pool_;
  const Surroundings surroundings_;
  const std::unique_ptr<Budget::Reservation> reservation_;
  MemoryAccount account_;
  // Belongs to the thread that is `turning_`, but for the members that others have claimed.
  ClusterDriver driver_;
  // These belong to the same thread.
  WallTime queues_weighed_;
  std::optional<WallTime> borrowed_at_;

  mutable Mutex mutex_;
  std::deque<Visit> visits_ ABSL_GUARDED_BY(mutex_);
  bool visits_held_ ABSL_GUARDED_BY(mutex_) = false;  // Until a replay is over.
  bool inputs_wait_ ABSL_GUARDED_BY(mutex_) = false;  // In the driver, for the cluster to catch up.
  bool finishes_window_ ABSL_GUARDED_BY(mutex_) = false;  // It cannot be at rest any sooner.
  bool closed_ ABSL_GUARDED_BY(mutex_) = false;
  bool turning_ ABSL_GUARDED_BY(mutex_) = false;
  int holds_waiting_ ABSL_GUARDED_BY(mutex_) = 0;
  std::condition_variable vacated_;
  int claimed_ ABSL_GUARDED_BY(mutex_) = 0;
  // A bit for each member with work in the window and no thread. Changed only under the lock.
  std::atomic<MemberSet> unclaimed_ = 0;
  MemberSet heavy_ ABSL_GUARDED_BY(mutex_) = 0;  // Members whose last run took long.
  // While a parallel replay is open: how far each member has got, and whether the replay takes
  // threads from other clusters.
  std::optional<std::array<GuestTime, kMaxMembers>> reached_ ABSL_GUARDED_BY(mutex_);
  bool takes_threads_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<int> throttles_ = 0;
  std::atomic<int> threads_ = 0;  // That are in it.
  StepSizer steps_ ABSL_GUARDED_BY(mutex_);
  Overlap overlap_ ABSL_GUARDED_BY(mutex_);
  Haste haste_ ABSL_GUARDED_BY(mutex_) = Haste::kNone;
  MemberSet fetching_ ABSL_GUARDED_BY(mutex_) = 0;  // Members whose last run waited for the store.
  // How many more waits for pages show that a member is cold. Zero unless it has just rested.
  std::array<int, kMaxMembers> waits_left_ ABSL_GUARDED_BY(mutex_) = {};
  Urgency planned_urgency_ ABSL_GUARDED_BY(mutex_) = Urgency::kBackground;

  ClusterDriver::Gauges gauges_ ABSL_GUARDED_BY(mutex_);
  ReplayCost replay_cost_ ABSL_GUARDED_BY(mutex_);
  WallDuration cpu_ ABSL_GUARDED_BY(mutex_) = {};
  WallDuration spun_ ABSL_GUARDED_BY(mutex_) = {};  // The part of `cpu_` that did no work.
  WallDuration cpu_at_last_frames_ ABSL_GUARDED_BY(mutex_) = {};
  WallTime last_run_ ABSL_GUARDED_BY(mutex_);
  WallTime told_of_run_ ABSL_GUARDED_BY(mutex_);
  std::optional<WallTime> stalled_since_ ABSL_GUARDED_BY(mutex_);
  bool held_up_ ABSL_GUARDED_BY(mutex_) = false;  // It has stalled since it last ran out of work.
  WallDuration stalled_ ABSL_GUARDED_BY(mutex_) = {};
};

// Copies of the cluster's memories and disks, or none if it has gone.
std::vector<PageTree> ClonePagesIfAlive(const std::weak_ptr<ClusterTask>& cluster);

}  // namespace coppice
