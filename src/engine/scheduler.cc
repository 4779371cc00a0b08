#include "engine/scheduler.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/thread_role.h"
#include "base/watchdog.h"

namespace coppice {
namespace {

constexpr WallDuration kFirstRank = WallDuration::min();
// Tasks of equal rank keep their order, so boosted ones finish one by one.
constexpr WallDuration kBoostedRank = kFirstRank / 2;
// For a starved task that boosted ones have kept waiting for this many times its patience.
constexpr WallDuration kPastBoostedRank = kBoostedRank - std::chrono::seconds(1);
constexpr int kPatienceWithBoosted = 4;
// What each step down in priority adds to a rank. No task has had this much time.
constexpr WallDuration kPriorityStep = std::chrono::years(32);
// Threads that are Blocked can be this many times the slots. Beyond that, slots go unused.
constexpr size_t kThreadsPerSlot = 8;

// Ahead of all other tasks of that priority, and behind those of a better one.
constexpr WallDuration StarvedRank(int priority) {
  return priority * kPriorityStep - kPriorityStep / 4;
}

// Requests and boosted tasks count as of the best priority.
constexpr int PriorityOfRank(WallDuration rank) {
  return rank < WallDuration() ? 0 : static_cast<int>((rank + kPriorityStep / 2) / kPriorityStep);
}
constexpr WallDuration RankBehindAllOf(int priority) {
  return priority * kPriorityStep + kPriorityStep / 2;
}
constexpr WallDuration RankAheadOfAllOf(int priority) {
  return priority == 0 ? kFirstRank : RankBehindAllOf(priority - 1);
}

thread_local Scheduler::Turn* current_turn = nullptr;

}  // namespace

Scheduler::Scheduler(int slots, WallDuration head_start)
    : slots_(slots), head_start_(head_start), alarm_thread_([this] { RingAlarms(); }) {}

Scheduler::~Scheduler() {
  std::vector<std::unique_ptr<Worker>> workers;
  {
    Lock lock(mutex_);
    stopping_ = true;
    workers.swap(workers_);
    for (const auto& worker : workers) worker->called.notify_one();
    alarms_changed_.notify_one();
  }
  for (const auto& worker : workers) worker->thread.join();
}

Scheduler::User& Scheduler::UserNamed(const std::string& name) {
  Lock lock(mutex_);
  return FindOrAddUser(name);
}

Scheduler::User& Scheduler::FindOrAddUser(const std::string& name) {
  std::unique_ptr<User>& user = users_[name];
  if (user == nullptr) {
    user = std::make_unique<User>();
    user->account_.set_weight(1 / largest_share_);
  }
  return *user;
}

void Scheduler::SetShares(const std::map<std::string, double>& shares) {
  Lock lock(mutex_);
  largest_share_ = 1;
  for (const auto& [name, share] : shares) largest_share_ = std::max(largest_share_, share);
  for (const auto& [name, user] : users_) user->account_.set_weight(1 / largest_share_);
  for (const auto& [name, share] : shares) {
    FindOrAddUser(name).account_.set_weight(share / largest_share_);
  }
}

Scheduler::User* Scheduler::NextUser() const {
  User* next = nullptr;
  std::pair<int, CpuShares::Seconds> best;
  for (User* user : active_users_) {
    if (user->queue_.empty()) continue;
    const std::pair place(PriorityOfRank(user->queue_.begin()->first), shares_.Had(user->account_));
    if (next != nullptr && place >= best) continue;
    next = user;
    best = place;
  }
  return next;
}

void Scheduler::CountActive(User& user, int priority, int change) {
  if (user.all_active_ == 0) active_users_.push_back(&user);
  active_[priority] += change;
  user.active_[priority] += change;
  user.all_active_ += change;
  if (user.all_active_ == 0) std::erase(active_users_, &user);
}

WallDuration Scheduler::Rank(const Task& task, int priority, WallDuration had, Urgency urgency,
                             WallTime now) const {
  if (urgency == Urgency::kRequest) return kFirstRank;
  if (task.boosted()) return kBoostedRank;
  had -= std::clamp(kCreditPerLag * (now - task.due_.load(std::memory_order_relaxed)),
                    WallDuration(), task.most_credit_.load(std::memory_order_relaxed));
  return priority * kPriorityStep + (urgency == Urgency::kCommand ? had - head_start_ : had);
}

// It is starved once it has waited for as long as it would take to give every task of its priority
// two whole turns.
std::optional<WallDuration> Scheduler::RankIfStarved(const Task& task, WallTime now) const {
  if (!task.assured_.load(std::memory_order_relaxed) || task.queued_urgency_ != Urgency::kCommand) {
    return std::nullopt;
  }
  const int priority = task.queued_priority_;
  const WallDuration waited = now - task.starving_since_.value_or(now);
  const WallDuration patience = 2 * active_[priority] * kLongestTurn / slots_;
  if (waited < patience && !task.interrupted_) return std::nullopt;
  if (task.interrupted_ && task.interrupted_->rank == kPastBoostedRank) return kPastBoostedRank;
  const bool passes_boosted =
      priority == 0 && waited >= kPatienceWithBoosted * std::max(patience, 4 * kLongestTurn);
  return passes_boosted ? kPastBoostedRank : StarvedRank(priority);
}

void Scheduler::RankAgainIfDue(User& user, WallTime now) {
  if (now - user.ranked_at_ < kLongestTurn) return;
  user.ranked_at_ = now;
  for (Queue stale = std::exchange(user.queue_, {}); !stale.empty();) {
    auto entry = stale.extract(stale.begin());
    Task& task = *entry.mapped();
    entry.key() = Rank(task, task.queued_priority_, task.had_, task.queued_urgency_, now);
    entry.key() = std::min(entry.key(), RankIfStarved(task, now).value_or(entry.key()));
    task.queued_ = user.queue_.insert(user.queue_.end(), std::move(entry));
  }
}

void Scheduler::GiveWayToBoosted(WallDuration longest) const {
  const WallTime until = WallClock::now() + longest;
  while (boosted_turns_ > 0 && demand() >= slots_ && WallClock::now() < until) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

void Scheduler::Wake(const std::shared_ptr<Task>& task, Wakeup wakeup) {
  Lock lock(mutex_);
  if (task->user_ == nullptr) task->user_ = &FindOrAddUser("");
  Add(task, wakeup);
  CallWorkers();
}

// With few shares, one turn puts a task far ahead. That must not outlast their being few.
void Scheduler::Charge(Task& task, int priority, WallDuration spent) {
  User& user = *task.user_;
  CountActive(user, priority, -1);
  shares_.Charge(user.account_, spent);
  if (priority != task.queued_priority_) return;
  const WallDuration level = user.level_[priority];
  const double shares = task.shares_.load(std::memory_order_relaxed);
  const double before = std::exchange(task.charged_shares_, shares);
  if (shares > before && task.had_ > level) {
    task.had_ = level + std::chrono::round<WallDuration>((task.had_ - level) * before / shares);
  }
  task.had_ += std::chrono::round<WallDuration>(spent / shares);
}

void Scheduler::Add(const std::shared_ptr<Task>& task, Wakeup wakeup) {
  if (wakeup.at != WallTime()) {
    const Wakeup earlier = task->alarm_.value_or(Wakeup{Urgency::kBackground, WallTime::max()});
    task->alarm_ = {std::min(earlier.urgency, wakeup.urgency), std::min(earlier.at, wakeup.at)};
    if (earlier.at <= wakeup.at) return;
    const auto alarm = alarms_.emplace(wakeup.at, task);
    if (alarm == alarms_.begin()) alarms_changed_.notify_one();
    return;
  }
  User& user = *task->user_;
  const int priority = task->priority();
  const WallDuration had = priority == task->queued_priority_
                               ? std::max(task->had_, user.level_[priority])
                               : user.level_[priority];
  const WallTime now = WallClock::now();
  const WallDuration rank = Rank(*task, priority, had, wakeup.urgency, now);
  if (task->queued_) {
    if ((*task->queued_)->first <= rank) return;
    user.queue_.erase(*task->queued_);
    CountActive(user, task->queued_priority_, -1);
  } else {
    ++queued_;
    task->queued_at_ = now;
  }
  if (wakeup.urgency == Urgency::kCommand && !task->starving_since_) {
    task->starving_since_ = task->queued_at_;
  }
  task->had_ = had;
  task->queued_priority_ = priority;
  task->queued_urgency_ = wakeup.urgency;
  task->queued_ = user.queue_.emplace(rank, task);
  CountActive(user, priority, 1);
}

// A starved task that gave way, to a request or to a thread that was Blocked, goes on next.
// Otherwise frequent interruptions would leave it only the first moment of each turn.
void Scheduler::AddAgain(const std::shared_ptr<Task>& task, Wakeup wakeup,
                         std::optional<StarvedTurn> left) {
  const int priority = task->queued_priority_;
  Add(task, wakeup);
  if (!left || left->left <= WallDuration() || !task->queued_ ||
      task->queued_priority_ != priority) {
    return;
  }
  task->interrupted_ = left;
  Promote(*task, left->rank);
}

void Scheduler::EndRequestTurn(Task& task) {
  if (!task.queued_ || task.queued_urgency_ == Urgency::kBackground) task.starving_since_.reset();
  if (!task.starving_since_) return;
  if (const auto rank = RankIfStarved(task, WallClock::now())) Promote(task, *rank);
}

void Scheduler::Promote(Task& task, WallDuration rank) {
  Queue& queue = task.user_->queue_;
  auto entry = queue.extract(*task.queued_);
  entry.key() = std::min(entry.key(), rank);
  task.queued_ = queue.insert(std::move(entry));
}

void Scheduler::CallWorkers() {
  while (!stopping_ && used_slots_ < slots_ && called_ < queued_) {
    Worker* worker = nullptr;
    if (!idle_.empty()) {
      worker = idle_.back();
      idle_.pop_back();
    } else if (workers_.size() < kThreadsPerSlot * slots_) {
      worker = workers_.emplace_back(std::make_unique<Worker>()).get();
      worker->thread = std::jthread([this, worker] { Work(*worker); });
    } else {
      break;
    }
    worker->has_slot = true;
    worker->called.notify_one();
    ++used_slots_;
    ++called_;
  }
  Publish();
}

void Scheduler::Publish() {
  if (users_.size() > 1) {
    const WallTime now = WallClock::now();
    const int free_slots = std::exchange(published_free_slots_, std::max(slots_ - used_slots_, 0));
    shares_.NoteUnused(free_slots * (now - std::exchange(published_at_, now)));
  }
  PublishDemand();
  PublishWhoWaits();
}

void Scheduler::PublishDemand() {
  ByPriority<int> with_credit = {};
  for (const User* user : active_users_) {
    if (!shares_.HasCredit(user->account_)) continue;
    std::ranges::transform(with_credit, user->active_, with_credit.begin(), std::plus());
  }
  const int all = std::reduce(active_.begin(), active_.end());
  const int all_with_credit = std::reduce(with_credit.begin(), with_credit.end());
  for (User* user : active_users_) {
    const bool has_credit = shares_.HasCredit(user->account_);
    for (int priority = 0, better = 0; priority < kPriorities; better += active_[priority++]) {
      const int equals = (has_credit ? with_credit : active_)[priority];
      user->rivals_up_to_[priority].store(better + equals, std::memory_order_relaxed);
    }
    user->rivals_.store(has_credit ? all_with_credit : all, std::memory_order_relaxed);
  }
  for (int priority = 0, demand = 0; priority < kPriorities; ++priority) {
    demand += active_[priority];
    demand_up_to_[priority].store(demand, std::memory_order_relaxed);
  }
}

void Scheduler::PublishWhoWaits() {
  // No one need give way to tasks that a worker is already on its way to.
  const User* next = queued_ > called_ ? NextUser() : nullptr;
  for (User* user : active_users_) {
    WallDuration best = WallDuration::max();
    if (next != nullptr && !user->queue_.empty()) best = user->queue_.begin()->first;
    bool is_overtaken = false;
    if (next != nullptr && next != user) {
      const int priority = PriorityOfRank(next->queue_.begin()->first);
      const bool is_ahead = shares_.Overtakes(next->account_, user->account_);
      best = std::min(best, is_ahead ? RankAheadOfAllOf(priority) : RankBehindAllOf(priority));
      is_overtaken = is_ahead && priority == 0;
    }
    user->best_waiting_.store(used_slots_ > slots_ ? kFirstRank : best, std::memory_order_relaxed);
    user->is_overtaken_.store(is_overtaken, std::memory_order_relaxed);
  }
}

void Scheduler::Work(Worker& worker) {
  TakeRole(ThreadRole::kGuests);
  WatchThisThread("guests", SignOfLife::kHeartbeats);
  ThreadSpreader::Claim cpu(spreader_);
  bool idle = true;
  std::shared_ptr<Task> task;
  std::optional<Wakeup> again;
  int priority = 0;
  WallDuration rank = {};
  WallDuration spent = {};
  std::optional<StarvedTurn> starved;
  while (true) {
    std::shared_ptr<Task> last = std::move(task);  // If this ends it, that is outside the lock.
    WallDuration had;
    User* user = nullptr;
    {
      Lock lock(mutex_);
      if (last) {
        Charge(*last, priority, spent);
        if (starved) starved->left -= spent;
        if (again) AddAgain(last, *again, starved);
        if (rank == kFirstRank) EndRequestTurn(*last);
      }
      if (idle) {
        while (!worker.has_slot && !stopping_) WaitIdle(lock, worker.called);
        if (worker.has_slot) --called_;
      }
      if (stopping_) return;
      idle = queued_ == 0 || used_slots_ > slots_;
      if (idle) {
        cpu.Release();
        worker.has_slot = false;
        --used_slots_;
        idle_.push_back(&worker);
        Publish();
        continue;
      }
      const WallTime now = WallClock::now();
      user = NextUser();
      shares_.BeginTurn(user->account_);
      RankAgainIfDue(*user, now);
      auto next = user->queue_.extract(user->queue_.begin());
      --queued_;
      task = std::move(next.mapped());
      rank = next.key();
      task->queued_.reset();
      if (rank != kFirstRank) task->starving_since_.reset();
      task->waited_.store(task->waited() + (now - task->queued_at_), std::memory_order_relaxed);
      had = task->had_;
      priority = task->queued_priority_;
      starved = std::exchange(task->interrupted_, std::nullopt);
      if (rank == StarvedRank(priority) || rank == kPastBoostedRank) {
        if (!starved || starved->rank != rank) starved = {rank, kLongestTurn};
      }
      if (rank > kBoostedRank) {
        user->level_[priority] = std::max(user->level_[priority], rank - priority * kPriorityStep);
      }
      CallWorkers();
    }
    last.reset();
    cpu.Renew();
    Turn turn(*this, *task, *user, priority, had, starved, cpu);
    current_turn = &turn;
    const bool boosted = task->boosted();
    boosted_turns_ += boosted;
    again = task->Run(turn);
    if (boosted) last_boosted_turn_ = WallClock::now();
    boosted_turns_ -= boosted;
    current_turn = nullptr;
    Heartbeat();
    spent = WallClock::now() - turn.began_;
  }
}

void Scheduler::RingAlarms() {
  TakeRole(ThreadRole::kPrompt);
  WatchThisThread("alarms", SignOfLife::kHeartbeats);
  while (true) {
    std::vector<std::shared_ptr<Task>> woken;  // If this ends one, that is outside the lock.
    Lock lock(mutex_);
    if (stopping_) return;
    const WallTime now = WallClock::now();
    Heartbeat();
    const WallTime next = alarms_.empty() ? WallTime::max() : alarms_.begin()->first;
    if (next > now) WaitIdle(lock, alarms_changed_, next);
    while (!alarms_.empty() && alarms_.begin()->first <= now) {
      const auto alarm = alarms_.extract(alarms_.begin());
      const std::shared_ptr<Task>& task = woken.emplace_back(alarm.mapped().lock());
      // An earlier one may have taken its place.
      if (!task || !task->alarm_ || task->alarm_->at != alarm.key()) continue;
      Add(task, {std::exchange(task->alarm_, std::nullopt)->urgency});
    }
    CallWorkers();
  }
}

bool Scheduler::Turn::Over(Urgency urgency, WallTime now) const {
  const WallDuration spent = now - began_;
  if (spent > (starved_ ? starved_->left : kLongestTurn)) return true;
  if (urgency == Urgency::kRequest) return user_.is_overtaken_.load(std::memory_order_relaxed);
  if (task_.priority() != priority_) return true;
  const WallDuration rank =
      starved_ ? starved_->rank : scheduler_.Rank(task_, priority_, had_ + spent, urgency, now);
  return user_.best_waiting_.load(std::memory_order_relaxed) < rank - scheduler_.slice_;
}

bool Scheduler::Turn::Wanted() const {
  return user_.best_waiting_.load(std::memory_order_relaxed) < RankBehindAllOf(priority_);
}

bool Scheduler::Turn::IsBoostedPastAll() const {
  return task_.boosted() && user_.best_waiting_.load(std::memory_order_relaxed) > kBoostedRank;
}

bool Scheduler::CallerMaySpin() {
  return current_turn != nullptr &&
         2 * current_turn->scheduler_.demand() <= current_turn->scheduler_.slots_;
}

Scheduler::Blocked::Blocked() : since_(WallClock::now()) {
  if (current_turn == nullptr) return;
  current_turn->cpu_.Release();
  Scheduler& scheduler = current_turn->scheduler_;
  Lock lock(scheduler.mutex_);
  --scheduler.used_slots_;
  scheduler.CountActive(current_turn->user_, current_turn->priority_, -1);
  scheduler.CallWorkers();
}

// The thread goes on at once. If that makes too many, the first to finish a step gives up its slot.
Scheduler::Blocked::~Blocked() {
  if (current_turn == nullptr) return;
  current_turn->began_ += WallClock::now() - since_;
  Scheduler& scheduler = current_turn->scheduler_;
  Lock lock(scheduler.mutex_);
  ++scheduler.used_slots_;
  scheduler.CountActive(current_turn->user_, current_turn->priority_, 1);
  scheduler.Publish();
}

}  // namespace coppice
