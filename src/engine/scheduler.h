#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "engine/cpu_shares.h"
#include "engine/thread_spreader.h"
#include "engine/wall_clock.h"

namespace coppice {

// Who is waiting for a task, from the most pressing down.
enum class Urgency {
  kRequest,     // A client, for something that takes a moment, such as a cut. It goes first.
  kCommand,     // A client, for as long as the guest takes. It has a head start, and no more.
  kBackground,  // No one.
};

// Shares a fixed number of slots among tasks. Tasks give way when asked to, and several threads may
// be in one at once. Thread-safe.
//
// A task runs only while none of a better priority waits, unless it is Urgency::kRequest. Within a
// priority this is start-time fair queuing: the task that has had least goes next, and one that has
// slept comes back level with the rest, with nothing saved up.
//
// Each task belongs to a User, and that order holds among one user's tasks. Between users, the
// better priority still goes first, with requests and boosted tasks counting as the best. Within a
// priority CpuShares decides, so no number of tasks, requests or head starts gains a user anything.
class Scheduler {
 public:
  static constexpr int kPriorities = 5;  // 0 is the best.
  // How much more than the others a task may have had and still go first, while it is kCommand.
  // It covers nearly all that an operator types, so an overloaded host slows idle guests instead.
  static constexpr WallDuration kHeadStart = std::chrono::seconds(2);
  // How far a running task may get ahead of a waiting one, so that it profits from warm caches. A
  // waiting task needs only one turn to end, so turns can be longer where there are more slots.
  static constexpr WallDuration kLeastSlice = std::chrono::milliseconds(4);
  static constexpr WallDuration kSlicePerSlot = std::chrono::milliseconds(1);
  // A task's time is added up, and its place reconsidered, at least this often.
  static constexpr WallDuration kLongestTurn = std::chrono::milliseconds(20);
  // The seconds of credit that a task gains for each second by which its work is overdue.
  static constexpr int kCreditPerLag = 4;

  struct Wakeup {
    Urgency urgency;
    WallTime at = {};  // By default, at once.
  };
  class Turn;
  class Task;
  class User;

  // While one exists, the calling thread's slot is lent to another. It does nothing on a thread
  // that is not a scheduler's.
  class Blocked {
   public:
    Blocked();
    ~Blocked();
    Blocked(const Blocked&) = delete;
    Blocked& operator=(const Blocked&) = delete;

   private:
    WallTime since_;
  };

  // Whether the calling thread is in a turn, and half of the slots or more are free. It may then
  // spin while it waits for another thread, and that one may too.
  static bool CallerMaySpin();

  // While one exists, a thread that holds no slot counts as using a CPU, in SpareCpusFor.
  class OutsideWork {
   public:
    explicit OutsideWork(Scheduler& scheduler) : count_(scheduler.outside_work_) { ++count_; }
    ~OutsideWork() { --count_; }
    OutsideWork(const OutsideWork&) = delete;
    OutsideWork& operator=(const OutsideWork&) = delete;

   private:
    std::atomic<int>& count_;
  };

  explicit Scheduler(int slots, WallDuration head_start = kHeadStart);
  ~Scheduler();

  // Has one more thread run the task. Of several wakeups that have yet to start, the best counts.
  void Wake(const std::shared_ptr<Task>& task, Wakeup wakeup);

  // It lasts as long as the scheduler. A task that is given none belongs to the one named "".
  User& UserNamed(const std::string& name);
  // Replaces all users' shares. One that is not listed has 1.
  void SetShares(const std::map<std::string, double>& shares);

  int slots() const { return slots_; }
  // What tasks of this priority or better and OutsideWork leave. Negative if they want more.
  int SpareCpusFor(int priority) const {
    return slots_ - demand_up_to_[priority].load(std::memory_order_relaxed) -
           outside_work_.load(std::memory_order_relaxed);
  }
  // Threads that are running, and tasks that wait for one.
  int demand() const { return demand_up_to_.back().load(std::memory_order_relaxed); }
  bool HasRunBoostedSince(WallTime time) const {
    return boosted_turns_ > 0 || last_boosted_turn_.load() > time;
  }
  // For a thread that holds no slot, before a few milliseconds of work that no client waits for.
  // It waits while a boosted task runs and every slot is wanted, for `longest` at most.
  void GiveWayToBoosted(WallDuration longest = std::chrono::milliseconds(50)) const;

 private:
  using Queue = std::multimap<WallDuration, std::shared_ptr<Task>>;
  template <typename T>
  using ByPriority = std::array<T, kPriorities>;
  // The turn that a starved task is owed, or what is left of it after it has had to give way.
  struct StarvedTurn {
    WallDuration rank;
    WallDuration left;
  };
  struct Worker {
    std::condition_variable called;
    bool has_slot = false;
    std::jthread thread;
  };

  WallDuration Rank(const Task& task, int priority, WallDuration had, Urgency urgency,
                    WallTime now) const;
  // The rank of a task that is assured of a share, if it has waited too long for its next turn.
  std::optional<WallDuration> RankIfStarved(const Task& task, WallTime now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Tasks gain credit or become starved while they wait, which changes their order.
  void RankAgainIfDue(User& user, WallTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  User& FindOrAddUser(const std::string& name) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The one whose first waiting task goes next. Null if no task waits.
  User* NextUser() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CountActive(User& user, int priority, int change) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Work(Worker& worker);
  // Queues a task whose turn has ended.
  void AddAgain(const std::shared_ptr<Task>& task, Wakeup wakeup, std::optional<StarvedTurn> left)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // A turn that was only for a request does not end a command's wait for its assured share.
  void EndRequestTurn(Task& task) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Promote(Task& task, WallDuration rank) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RingAlarms();
  void Charge(Task& task, int priority, WallDuration spent) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Add(const std::shared_ptr<Task>& task, Wakeup wakeup) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CallWorkers() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Publish() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PublishDemand() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PublishWhoWaits() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const int slots_;
  const WallDuration head_start_;
  const WallDuration slice_ = std::max(kLeastSlice, slots_* kSlicePerSlot);
  ThreadSpreader spreader_;

  Mutex mutex_;
  std::map<std::string, std::unique_ptr<User>> users_ ABSL_GUARDED_BY(mutex_);
  std::vector<User*> active_users_ ABSL_GUARDED_BY(mutex_);  // Those that have active tasks.
  CpuShares shares_ ABSL_GUARDED_BY(mutex_){slots_};
  double largest_share_ ABSL_GUARDED_BY(mutex_) = 1;
  WallTime published_at_ ABSL_GUARDED_BY(mutex_) = WallClock::now();
  int published_free_slots_ ABSL_GUARDED_BY(mutex_) = 0;
  int queued_ ABSL_GUARDED_BY(mutex_) = 0;  // In all users' queues.
  std::multimap<WallTime, std::weak_ptr<Task>> alarms_ ABSL_GUARDED_BY(mutex_);
  ByPriority<int> active_ ABSL_GUARDED_BY(mutex_) = {};  // Queued tasks, and turns not Blocked.
  int used_slots_ ABSL_GUARDED_BY(mutex_) = 0;
  int called_ ABSL_GUARDED_BY(mutex_) = 0;  // Workers that have a slot, and have yet to wake.
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<Worker*> idle_ ABSL_GUARDED_BY(mutex_);  // The last one's caches are the warmest.
  std::vector<std::unique_ptr<Worker>> workers_ ABSL_GUARDED_BY(mutex_);

  // For running tasks, which look at these after every step.
  alignas(64) std::atomic<int> outside_work_ = 0;
  ByPriority<std::atomic<int>> demand_up_to_ = {};  // Of that priority and the better ones.

  alignas(64) std::condition_variable alarms_changed_;
  std::atomic<int> boosted_turns_ = 0;
  std::atomic<WallTime> last_boosted_turn_ = WallTime();  // When it ended.
  std::jthread alarm_thread_;
};

// One user's tasks.
class Scheduler::User {
 private:
  friend class Scheduler;

  // All guarded by the scheduler's mutex.
  CpuShares::Account account_;
  Queue queue_;  // By rank: the lowest goes first.
  WallTime ranked_at_;
  // The most that a task had had, less its head start, when it got a turn.
  ByPriority<WallDuration> level_ = {};
  ByPriority<int> active_ = {};  // Its part of the scheduler's.
  int all_active_ = 0;

  // For its running tasks, which look at these after every step. Another user's waiting task counts
  // as the first or the last of its priority.
  alignas(64) std::atomic<WallDuration> best_waiting_ = WallDuration::max();
  std::atomic<bool> is_overtaken_ = false;  // Then even its requests give way.
  // The scheduler's demand, without the tasks that would give way to this user's.
  ByPriority<std::atomic<int>> rivals_up_to_ = {};
  std::atomic<int> rivals_ = 0;
};

// One thread's stay in a task.
class Scheduler::Turn {
 public:
  // Whether to leave now, given who is waiting for this task. It takes no lock.
  bool Over(Urgency urgency, WallTime now) const;
  // Whether a task of this one's priority, or of a better one, is waiting for a slot.
  bool Wanted() const;
  // Whether the task is boosted, and no boosted task or request is waiting for a slot.
  bool IsBoostedPastAll() const;
  // Whether a slot is free, or is held by a task that would give way to this user at that priority.
  bool HasSlotFor(int priority) const {
    return user_.rivals_up_to_[priority].load(std::memory_order_relaxed) < scheduler_.slots_;
  }
  // Whether the demand beyond the task's `own_threads` leaves over half of the slots. With more
  // than that in use, CPUs share cores and caches, so one more thread slows the others.
  bool IsQuietBeside(int own_threads) const {
    return 2 * (user_.rivals_.load(std::memory_order_relaxed) - own_threads) < scheduler_.slots_;
  }
  // Call this often. It moves the thread, if the kernel has put it on the CPU of another turn.
  void RenewCpuClaim() const { cpu_.Renew(); }

 private:
  friend class Scheduler;
  Turn(Scheduler& scheduler, const Task& task, User& user, int priority, WallDuration had,
       std::optional<StarvedTurn> starved, ThreadSpreader::Claim& cpu)
      : scheduler_(scheduler),
        task_(task),
        user_(user),
        priority_(priority),
        had_(had),
        starved_(starved),
        cpu_(cpu) {}

  Scheduler& scheduler_;
  const Task& task_;
  User& user_;
  const int priority_;
  const WallDuration had_;
  const std::optional<StarvedTurn> starved_;
  ThreadSpreader::Claim& cpu_;
  WallTime began_ = WallClock::now();  // Moved on by time spent Blocked, which is not counted.
};

class Scheduler::Task {
 public:
  virtual ~Task() = default;

  // Works until there is nothing to do or the turn is over, and says when to be run again.
  virtual std::optional<Wakeup> Run(const Turn& turn) = 0;

  // Only before it is first woken.
  void set_user(User& user) { user_ = &user; }
  // Takes effect when the task is next queued, and ends the turns that it has now.
  void set_priority(int priority) { priority_.store(priority, std::memory_order_relaxed); }
  int priority() const { return priority_.load(std::memory_order_relaxed); }
  // A boosted task goes before all but requests and tasks that it has starved, whatever it has had,
  // so keep one boosted for very little time. This takes effect when the task is next queued.
  void set_boosted(bool boosted) { boosted_.store(boosted, std::memory_order_relaxed); }
  bool boosted() const { return boosted_.load(std::memory_order_relaxed); }
  // It gets as much time as this many ordinary tasks of its priority.
  void set_shares(double shares) { shares_.store(shares, std::memory_order_relaxed); }
  // It is ranked as if it had had less time, beside any head start for its urgency. That credit
  // grows from when its work was `due`, also while it waits, up to `most`.
  void set_credit(WallDuration most, WallTime due = {}) {
    most_credit_.store(most, std::memory_order_relaxed);
    due_.store(due, std::memory_order_relaxed);
  }
  // While it is kCommand, an assured task gets about half of an equal share of its priority's time
  // or more, whatever credit the others have. Beside boosted tasks it gets a quarter of that at
  // most, but not nothing.
  void set_assured(bool assured) { assured_.store(assured, std::memory_order_relaxed); }
  // How long it has waited for slots, up to the start of its latest turn.
  WallDuration waited() const { return waited_.load(std::memory_order_relaxed); }

 private:
  friend class Scheduler;

  std::atomic<bool> boosted_ = false;
  std::atomic<bool> assured_ = false;
  std::atomic<int> priority_ = 0;
  std::atomic<double> shares_ = 1;
  std::atomic<WallDuration> most_credit_ = WallDuration();
  std::atomic<WallTime> due_ = WallTime();
  std::atomic<WallDuration> waited_ = WallDuration();  // Changed only under the scheduler's mutex.

  // All guarded by the scheduler's mutex.
  User* user_ = nullptr;
  WallDuration had_ = {};      // Each turn's time, over the shares that it had then.
  double charged_shares_ = 1;  // At the last of those.
  int queued_priority_ = 0;    // When it was last queued. `had_` counts within that priority.
  Urgency queued_urgency_ = Urgency::kBackground;
  std::optional<Queue::iterator> queued_;
  WallTime queued_at_;
  std::optional<WallTime> starving_since_;  // When a command began to wait for its next turn.
  std::optional<StarvedTurn> interrupted_;  // Only while it is queued.
  std::optional<Wakeup> alarm_;
};

}  // namespace coppice
