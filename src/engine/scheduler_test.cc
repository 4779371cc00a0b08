#include "engine/scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <functional>
#include <future>
#include <latch>
#include <semaphore>

#include "base/thread_role.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using Wakeup = Scheduler::Wakeup;

class FunctionTask : public Scheduler::Task {
 public:
  using Body = std::function<std::optional<Wakeup>(const Scheduler::Turn&)>;
  explicit FunctionTask(Body body) : body_(std::move(body)) {}
  std::optional<Wakeup> Run(const Scheduler::Turn& turn) override { return body_(turn); }

 private:
  Body body_;
};

std::shared_ptr<FunctionTask> Once(std::function<void()> job) {
  return std::make_shared<FunctionTask>([job = std::move(job)](const Scheduler::Turn&) {
    job();
    return std::nullopt;
  });
}

// Never runs out of work, and adds up the time that it is given. A turn lasts for as long as the
// machine keeps its thread waiting, so times are comparable only in `before_turn`: the other tasks
// have by then made up for this one's last turn.
std::shared_ptr<FunctionTask> Endless(Urgency urgency, std::atomic<int64_t>& had_ns,
                                      const std::function<void()>& before_turn = nullptr) {
  return std::make_shared<FunctionTask>([=, &had_ns](const Scheduler::Turn& turn) {
    const WallTime began = WallClock::now();
    if (before_turn) before_turn();
    while (!turn.Over(urgency, WallClock::now())) continue;
    had_ns += (WallClock::now() - began).count();
    return Wakeup{urgency};
  });
}

TEST(Scheduler, RequestsGoFirstThenCommandsThenTheRest) {
  std::latch occupied(1), queued(1), done(3);
  std::vector<Urgency> order;
  Scheduler scheduler(1);
  scheduler.Wake(Once([&] { occupied.count_down(), queued.wait(); }), {Urgency::kBackground});
  occupied.wait();
  for (const Urgency urgency : {Urgency::kBackground, Urgency::kCommand, Urgency::kRequest}) {
    scheduler.Wake(Once([&, urgency] { order.push_back(urgency), done.count_down(); }), {urgency});
  }
  queued.count_down();
  done.wait();
  EXPECT_THAT(order,
              testing::ElementsAre(Urgency::kRequest, Urgency::kCommand, Urgency::kBackground));
}

TEST(Scheduler, ALongCommandKeepsOnlyItsHeadStart) {
  std::atomic<int64_t> command_ns = 0, background_ns = 0;
  constexpr WallDuration kHeadStart = 100ms;
  std::latch queued(1), compared(1);
  const auto compare = [&] {
    if (WallDuration(command_ns) < 10 * kHeadStart || compared.try_wait()) return;
    EXPECT_GT(background_ns, command_ns / 2);
    compared.count_down();
  };
  Scheduler scheduler(1, kHeadStart);
  scheduler.Wake(Once([&] { queued.wait(); }), {Urgency::kRequest});
  scheduler.Wake(Endless(Urgency::kCommand, command_ns, compare), {Urgency::kCommand});
  scheduler.Wake(Endless(Urgency::kBackground, background_ns), {Urgency::kBackground});
  queued.count_down();
  compared.wait();
}

TEST(Scheduler, ATaskWithCreditGoesFirstUntilItHasUsedThatUp) {
  std::atomic<int64_t> borrower_ns = 0, ordinary_ns = 0;
  constexpr WallDuration kCredit = 300ms;
  std::latch queued(1);
  Scheduler scheduler(1);
  scheduler.Wake(Once([&] { queued.wait(); }), {Urgency::kRequest});
  scheduler.Wake(Endless(Urgency::kBackground, ordinary_ns), {Urgency::kBackground});
  const auto borrower = Endless(Urgency::kBackground, borrower_ns);
  borrower->set_credit(kCredit);
  scheduler.Wake(borrower, {Urgency::kBackground});
  queued.count_down();
  while (ordinary_ns == 0) std::this_thread::sleep_for(1ms);
  EXPECT_GT(WallDuration(borrower_ns), kCredit / 2);
}

TEST(Scheduler, ATaskGainsCreditWhileItWaits) {
  std::latch occupied(1), queued(1), done(2);
  std::string order;
  constexpr WallDuration kHeadStart = 400ms;
  Scheduler scheduler(1, kHeadStart);
  scheduler.Wake(Once([&] { occupied.count_down(), queued.wait(); }), {Urgency::kBackground});
  occupied.wait();
  scheduler.Wake(Once([&] { order += "command ", done.count_down(); }), {Urgency::kCommand});
  const auto overdue = Once([&] { order += "overdue ", done.count_down(); });
  overdue->set_credit(2 * kHeadStart, WallClock::now());
  scheduler.Wake(overdue, {Urgency::kBackground});
  std::this_thread::sleep_for(2 * kHeadStart / Scheduler::kCreditPerLag);
  queued.count_down();
  done.wait();
  EXPECT_EQ(order, "overdue command ");
}

// The borrower's credit outlasts the test, so the command can run only by being assured.
TEST(Scheduler, AnAssuredCommandGetsWholeTurnsBesideAnyCreditAndABorrowerKeepsTheRest) {
  std::atomic<int64_t> borrower_ns = 0;
  std::atomic<int> whole_turns = 0;
  Scheduler scheduler(1);
  const auto borrower = Endless(Urgency::kBackground, borrower_ns);
  borrower->set_credit(1h, WallClock::now() - 1h);
  scheduler.Wake(borrower, {Urgency::kBackground});
  const auto command = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    const WallTime began = WallClock::now();
    while (!turn.Over(Urgency::kCommand, WallClock::now())) continue;
    whole_turns += WallClock::now() - began > Scheduler::kLongestTurn / 2;
    return Wakeup{Urgency::kCommand};
  });
  command->set_assured(true);
  scheduler.Wake(command, {Urgency::kCommand});
  const WallTime give_up = WallClock::now() + 60s;
  while (whole_turns < 20 && WallClock::now() < give_up) std::this_thread::sleep_for(1ms);
  EXPECT_GE(whole_turns, 20);
  EXPECT_GT(WallDuration(borrower_ns), 20 * Scheduler::kLongestTurn);
}

// Requests stand for anything that makes a running task give way, such as a page fault's end.
TEST(Scheduler, AnAssuredCommandThatIsInterruptedGetsTheRestOfItsTurn) {
  std::atomic<int64_t> borrower_ns = 0;
  Scheduler scheduler(1);
  const auto borrower = Endless(Urgency::kBackground, borrower_ns);
  borrower->set_credit(1h, WallClock::now() - 1h);
  scheduler.Wake(borrower, {Urgency::kBackground});
  std::promise<int> turns_of_borrower;
  int turns = 0, waits = 0;
  int64_t borrower_before_ns = 0;
  const auto command = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    waits += std::exchange(borrower_before_ns, borrower_ns) != borrower_ns;
    if (++turns == 200) {
      turns_of_borrower.set_value(waits);
      return std::optional<Wakeup>();
    }
    scheduler.Wake(Once([] {}), {Urgency::kRequest});
    EXPECT_TRUE(turn.Over(Urgency::kCommand, WallClock::now()));
    return std::optional(Wakeup{Urgency::kCommand});
  });
  command->set_assured(true);
  scheduler.Wake(command, {Urgency::kCommand});
  EXPECT_LT(turns_of_borrower.get_future().get(), 100);
}

// One that stays boosted stands for the first commands of new clusters that keep coming.
TEST(Scheduler, AnAssuredCommandGetsTurnsBesideBoostedTasksThatNeverEnd) {
  std::atomic<int64_t> boosted_ns = 0, command_ns = 0;
  Scheduler scheduler(1);
  const auto boosted = Endless(Urgency::kCommand, boosted_ns);
  boosted->set_boosted(true);
  scheduler.Wake(boosted, {Urgency::kCommand});
  const auto command = Endless(Urgency::kCommand, command_ns);
  command->set_assured(true);
  scheduler.Wake(command, {Urgency::kCommand});
  const WallTime give_up = WallClock::now() + 60s;
  while (WallDuration(command_ns) < 3 * Scheduler::kLongestTurn && WallClock::now() < give_up) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_GE(WallDuration(command_ns), 3 * Scheduler::kLongestTurn);
}

// As a cluster does that is forked again and again, or whose clock a client keeps reading.
TEST(Scheduler, AnAssuredCommandGetsItsTurnsThoughItKeepsGettingRequests) {
  std::atomic<int64_t> boosted_ns = 0;
  std::atomic<int> turns = 0;
  Scheduler scheduler(1);
  const auto command = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    turns += !turn.Over(Urgency::kCommand, WallClock::now());
    while (!turn.Over(Urgency::kCommand, WallClock::now())) continue;
    return Wakeup{Urgency::kCommand};
  });
  command->set_assured(true);
  const auto boosted = Endless(Urgency::kCommand, boosted_ns, [&scheduler, command] {
    scheduler.Wake(command, {Urgency::kRequest});
  });
  boosted->set_boosted(true);
  scheduler.Wake(boosted, {Urgency::kCommand});
  const WallTime give_up = WallClock::now() + 60s;
  while (turns < 3 && WallClock::now() < give_up) std::this_thread::sleep_for(1ms);
  EXPECT_GE(turns, 3);
}

TEST(Scheduler, TimeFollowsShares) {
  std::atomic<int64_t> favoured_ns = 0, ordinary_ns = 0;
  Scheduler scheduler(1);
  const auto favoured = Endless(Urgency::kBackground, favoured_ns);
  favoured->set_shares(16);
  scheduler.Wake(favoured, {Urgency::kBackground});
  scheduler.Wake(Endless(Urgency::kBackground, ordinary_ns), {Urgency::kBackground});
  const auto both = [&] { return WallDuration(ordinary_ns) > 300ms && favoured_ns > 0; };
  while (!both() || (favoured_ns < 4 * ordinary_ns && WallDuration(ordinary_ns) < 5s)) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_GT(favoured_ns, 3 * ordinary_ns);
}

TEST(Scheduler, WhatATaskHadWithFewSharesDoesNotCostItsNextCommandTheHeadStart) {
  std::latch occupied(1), queued(1), done(2);
  std::counting_semaphore<> turns(0);
  std::string order;
  int turn = 0;
  std::shared_ptr<FunctionTask> task;
  task = Once([&] {
    if (++turn == 3) return order += "command ", done.count_down();
    task->set_shares(turn == 1 ? 1e-6 : 1);
    std::this_thread::sleep_for(10ms);  // The first of these counts as hours.
    turns.release();
  });
  Scheduler scheduler(1, 1h);
  for (const Urgency urgency : {Urgency::kBackground, Urgency::kRequest}) {
    scheduler.Wake(task, {urgency});
    turns.acquire();
  }
  scheduler.Wake(Once([&] { occupied.count_down(), queued.wait(); }), {Urgency::kRequest});
  occupied.wait();
  scheduler.Wake(Once([&] { order += "other ", done.count_down(); }), {Urgency::kBackground});
  scheduler.Wake(task, {Urgency::kCommand});
  queued.count_down();
  done.wait();
  EXPECT_EQ(order, "command other ");
}

TEST(Scheduler, AWorsePriorityRunsOnlyWhileNoBetterOneWaits) {
  std::atomic<int64_t> better_ns = 0;
  std::promise<int64_t> better_ns_before_worse;
  std::latch queued(1);
  const auto better = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    queued.wait();
    const WallTime began = WallClock::now();
    while (!turn.Over(Urgency::kBackground, WallClock::now())) continue;
    better_ns += (WallClock::now() - began).count();
    return WallDuration(better_ns) < 200ms ? std::optional(Wakeup{Urgency::kBackground})
                                           : std::nullopt;
  });
  const auto worse = Once([&] { better_ns_before_worse.set_value(better_ns); });
  worse->set_priority(1);
  Scheduler scheduler(1);
  scheduler.Wake(better, {Urgency::kBackground});
  scheduler.Wake(worse, {Urgency::kCommand});
  queued.count_down();
  EXPECT_GE(WallDuration(better_ns_before_worse.get_future().get()), 200ms);
}

TEST(Scheduler, ASlotThatAWorsePriorityHoldsIsThereForABetterOne) {
  std::latch looked(1);
  const auto worse = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    EXPECT_TRUE(turn.HasSlotFor(1));
    EXPECT_FALSE(turn.HasSlotFor(2));
    looked.count_down();
    return std::nullopt;
  });
  worse->set_priority(2);
  Scheduler scheduler(1);
  scheduler.Wake(worse, {Urgency::kBackground});
  looked.wait();
}

TEST(Scheduler, AHostIsQuietUntilOthersWantHalfOfItsSlots) {
  std::latch occupied(3), looked(1);
  Scheduler scheduler(8);
  for (int i = 0; i < 3; ++i) {
    scheduler.Wake(Once([&] { occupied.count_down(), looked.wait(); }), {Urgency::kCommand});
  }
  occupied.wait();
  const auto fourth = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    EXPECT_FALSE(turn.IsQuietBeside(0));
    EXPECT_TRUE(turn.IsQuietBeside(1));
    looked.count_down();
    return std::nullopt;
  });
  scheduler.Wake(fourth, {Urgency::kCommand});
  looked.wait();
}

TEST(Scheduler, WithinAPriorityTheUserWhoHasHadLessGoesFirstEvenBeforeRequests) {
  std::latch occupied(1), queued(1), done(3);
  std::string order;
  Scheduler scheduler(1);
  const auto wake = [&](const std::string& user, Urgency urgency, int priority,
                        std::function<void()> job) {
    const auto task = Once(std::move(job));
    task->set_user(scheduler.UserNamed(user));
    task->set_priority(priority);
    scheduler.Wake(task, {urgency});
  };
  wake("ada", Urgency::kBackground, 0, [&] { occupied.count_down(), queued.wait(); });
  occupied.wait();
  wake("ada", Urgency::kRequest, 0, [&] { order += "request ", done.count_down(); });
  wake("eve", Urgency::kBackground, 1, [&] { order += "unused ", done.count_down(); });
  wake("bob", Urgency::kBackground, 0, [&] { order += "background ", done.count_down(); });
  queued.count_down();
  done.wait();
  EXPECT_EQ(order, "background request unused ");
}

TEST(Scheduler, AUserWithCreditEndsAnothersTurnAndCountsItsSlotsAsFree) {
  std::latch has_no_credit(1), done(1);
  std::atomic<int64_t> had_ns = 0;
  std::atomic<int> endless_turns = 0;
  Scheduler scheduler(2);
  const auto requests = [&] {
    return std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
      const WallTime began = WallClock::now();
      const bool is_endless = has_no_credit.try_wait() && endless_turns++ < 2;
      // With its clock stopped, only another user can end a request's turn.
      while (!turn.Over(Urgency::kRequest, is_endless ? WallTime() : WallClock::now()) &&
             !done.try_wait()) {
      }
      had_ns += (WallClock::now() - began).count();
      return Wakeup{Urgency::kRequest};
    });
  };
  for (int i = 0; i < 4; ++i) scheduler.Wake(requests(), {Urgency::kRequest});
  const int64_t before_ns = had_ns;
  while (WallDuration(had_ns - before_ns) < 4 * CpuShares::kCreditPerSlot) {
    std::this_thread::sleep_for(1ms);
  }
  has_no_credit.count_down();
  while (endless_turns < 2) std::this_thread::sleep_for(1ms);

  const auto command = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    EXPECT_TRUE(turn.HasSlotFor(0));
    EXPECT_FALSE(turn.Wanted());
    done.count_down();
    return std::nullopt;
  });
  command->set_user(scheduler.UserNamed("bob"));
  scheduler.Wake(command, {Urgency::kCommand});
  done.wait();
}

TEST(Scheduler, TellsWhetherABoostedTaskHasRunLately) {
  std::latch done(1);
  Scheduler scheduler(1);
  const WallTime before = WallClock::now();
  const auto after = Once([&] {
    EXPECT_TRUE(scheduler.HasRunBoostedSince(before));
    EXPECT_FALSE(scheduler.HasRunBoostedSince(WallClock::now()));
    done.count_down();
  });
  const auto boosted = Once([&] {
    EXPECT_TRUE(scheduler.HasRunBoostedSince(WallClock::now()));
    scheduler.Wake(after, {Urgency::kCommand});
  });
  boosted->set_boosted(true);
  const auto first = Once([&] {
    EXPECT_FALSE(scheduler.HasRunBoostedSince(before));
    scheduler.Wake(boosted, {Urgency::kCommand});
  });
  scheduler.Wake(first, {Urgency::kCommand});
  done.wait();
}

TEST(Scheduler, BulkWaitsForABoostedTaskOnlyWhileNoSlotIsFree) {
  for (const int slots : {1, 2}) {
    std::latch running(1), finish(1);
    Scheduler scheduler(slots);
    const auto boosted = Once([&] { running.count_down(), finish.wait(); });
    boosted->set_boosted(true);
    scheduler.Wake(boosted, {Urgency::kCommand});
    running.wait();
    const auto bulk = std::async(std::launch::async, [&] { scheduler.GiveWayToBoosted(1h); });
    EXPECT_EQ(bulk.wait_for(slots == 1 ? 100ms : 60s) == std::future_status::timeout, slots == 1);
    finish.count_down();
    bulk.wait();
  }
}

TEST(Scheduler, BoostedTasksGoInOrderBetweenRequestsAndCommands) {
  std::latch done(5);
  std::string order;
  Scheduler scheduler(1);
  const auto queue = [&](char name, Urgency urgency, bool boosted) {
    const auto task = Once([&, name] { order += name, done.count_down(); });
    task->set_boosted(boosted);
    scheduler.Wake(task, {urgency});
  };
  const auto first = std::make_shared<FunctionTask>([&](const Scheduler::Turn& turn) {
    queue('c', Urgency::kCommand, false);
    EXPECT_TRUE(turn.IsBoostedPastAll());
    queue('1', Urgency::kCommand, true);
    queue('2', Urgency::kCommand, true);
    EXPECT_FALSE(turn.IsBoostedPastAll());
    queue('r', Urgency::kRequest, false);
    done.count_down();
    return std::nullopt;
  });
  first->set_boosted(true);
  scheduler.Wake(first, {Urgency::kCommand});
  done.wait();
  EXPECT_EQ(order, "r12c");
}

TEST(Scheduler, ALatecomerHasNothingSavedUp) {
  std::atomic<int64_t> early_ns = 0, late_ns = 0;
  int64_t before_ns = 0;
  std::latch compared(1);
  const auto late = Endless(Urgency::kBackground, late_ns, [&] {
    if (WallDuration(late_ns) < 500ms || compared.try_wait()) return;
    EXPECT_GT(early_ns - before_ns, late_ns / 3);
    compared.count_down();
  });
  Scheduler scheduler(1);
  const auto early = Endless(Urgency::kBackground, early_ns, [&] {
    if (WallDuration(early_ns) < 600ms || before_ns != 0) return;
    before_ns = early_ns;
    scheduler.Wake(late, {Urgency::kBackground});
  });
  scheduler.Wake(early, {Urgency::kBackground});
  compared.wait();
}

TEST(Scheduler, NoMoreTasksRunThanThereAreSlots) {
  std::atomic<int> running = 0;
  std::latch done(200);
  Scheduler scheduler(3);
  for (int i = 0; i < 200; ++i) {
    scheduler.Wake(Once([&] {
                     EXPECT_LE(++running, 3);
                     std::this_thread::sleep_for(100us);
                     --running;
                     done.count_down();
                   }),
                   {Urgency::kCommand});
  }
  done.wait();
}

TEST(Scheduler, ABlockedThreadLendsItsSlot) {
  std::latch all_in(4), done(4);
  Scheduler scheduler(1);
  for (int i = 0; i < 4; ++i) {
    scheduler.Wake(Once([&] {
                     const Scheduler::Blocked blocked;
                     all_in.arrive_and_wait();
                     done.count_down();
                   }),
                   {Urgency::kBackground});
  }
  done.wait();
}

TEST(Scheduler, AnEarlierAlarmTakesOnALaterOnesUrgency) {
  std::latch occupied(1), queued(1), done(2);
  std::string order;
  const auto alarmed = Once([&] { order += "alarmed ", done.count_down(); });
  Scheduler scheduler(1);
  scheduler.Wake(Once([&] { occupied.count_down(), queued.wait(); }), {Urgency::kBackground});
  occupied.wait();
  scheduler.Wake(Once([&] { order += "other ", done.count_down(); }), {Urgency::kBackground});
  scheduler.Wake(alarmed, {Urgency::kCommand, WallClock::now() + 1h});
  scheduler.Wake(alarmed, {Urgency::kBackground, WallClock::now()});
  while (scheduler.demand() < 3) std::this_thread::sleep_for(1ms);
  queued.count_down();
  done.wait();
  EXPECT_EQ(order, "alarmed other ");
}

// A prompt thread starts the scheduler's, and guests must not inherit its place ahead of others.
TEST(Scheduler, GuestsRunAtAnOrdinaryPriority) {
  const int ours = ::getpriority(PRIO_PROCESS, 0);
  std::promise<int> theirs;
  std::future<int> told = theirs.get_future();
  Scheduler scheduler(1);
  const std::jthread prompt([&] {
    TakeRole(ThreadRole::kPrompt);
    scheduler.Wake(Once([&] { theirs.set_value(::getpriority(PRIO_PROCESS, 0)); }),
                   {Urgency::kCommand});
  });
  EXPECT_GE(told.get(), ours);
}

TEST(Scheduler, TheEarliestAlarmCountsAndDoesNotRingEarly) {
  std::promise<WallTime> ran;
  const auto task = Once([&] { ran.set_value(WallClock::now()); });
  Scheduler scheduler(1);
  const WallTime soon = WallClock::now() + 30ms;
  scheduler.Wake(task, {Urgency::kBackground, soon + 1h});
  scheduler.Wake(task, {Urgency::kBackground, soon});
  scheduler.Wake(task, {Urgency::kBackground, soon + 2h});
  EXPECT_GE(ran.get_future().get(), soon);
}

}  // namespace
}  // namespace coppice
