// The budget, kept by a real engine. It covers this process too, so it is not for sanitizers.

#include "engine/budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "cluster/testing/clusters.h"
#include "engine/testing/test_engine.h"

namespace coppice {
namespace {

using engine::CLOCK_LIVE;
using engine::CLOCK_STEPPED;
using engine::Control;
using Ids = TestEngine::Ids;
using testing::HasSubstr;

constexpr uint64_t kBudget = 384_MiB;

// Watches what the kernel charges this process and the engine for.
class BudgetTest : public testing::Test {
 protected:
  void TearDown() override {
    watcher_ = {};
    fmt::print("peak {} MiB of {}\n", peak_bytes_ >> 20, kBudget >> 20);
    EXPECT_LE(peak_bytes_, kBudget * 1.05);
  }

  Ids StartErrands(int count, engine::Clock clock = CLOCK_STEPPED) {
    return engine_.Start(origin_, count, clock);
  }

  void FailWrites(absl::Status status) {
    engine_.set_store_fault([status = std::move(status)](engine::BlobCall::Kind kind) {
      return kind == engine::BlobCall::PUT ? status : absl::OkStatus();
    });
  }

  TestEngine engine_{{.budget_bytes = kBudget}};
  const uint64_t origin_ = engine_.BootBareMetal("errand_guest", 2, "", 1_GiB);

 private:
  static uint64_t ResidentBytes(int pid) {
    uint64_t size = 0, resident = 0;
    std::ifstream(fmt::format("/proc/{}/statm", pid)) >> size >> resident;
    return resident * kPageBytes;
  }

  uint64_t peak_bytes_ = 0;
  std::jthread watcher_{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      peak_bytes_ =
          std::max(peak_bytes_, ResidentBytes(::getpid()) + ResidentBytes(engine_.process().pid()));
    }
  }};
};

TEST(BudgetAccountsTest, ABurstThatNoOneWaitsForLeavesRoomForCommands) {
  using enum Budget::Purpose;
  Budget budget(16384_GiB);  // So much that none comes free in the time that the test takes.
  budget.NoteUsage({});
  const Budget::Reservations two = OrDie(budget.Reserve(2, Budget::Need::Of(5, 20_GiB), true));
  Budget::Reservation& hog = *two[0];
  hog.Spend(budget.limit_bytes() / 4 / kPageBytes);
  EXPECT_GT(hog.Allowance(kUnattended, {hog.allocated_bytes()}), 0);
  hog.Spend(budget.limit_bytes() / 4 / kPageBytes);
  EXPECT_EQ(hog.Allowance(kUnattended, {hog.allocated_bytes()}), 0);
  EXPECT_GT(hog.Allowance(kCommand, {hog.allocated_bytes()}), 0);
  EXPECT_GT(two[1]->Allowance(kUnattended, {}), 0);
}

TEST(BudgetAccountsTest, WhoeverHoldsMostStallsFirstWhereverItIsHeld) {
  using enum Budget::Purpose;
  Budget budget(16_GiB);
  const Budget::Reservations all = OrDie(budget.Reserve(8, Budget::Need::Of(5, 20_GiB), true));
  const auto may_run = [&](const MemoryUse& use) { return all[0]->Allowance(kCommand, use) > 0; };
  budget.NoteUsage({.pool_bytes = 12_GiB});
  budget.NoteLargest(8_GiB);
  EXPECT_FALSE(may_run({.private_page_bytes = 8_GiB}));
  EXPECT_FALSE(may_run({.daemon_bytes = 8_GiB}));
  EXPECT_FALSE(may_run({.queue_bytes = 8_GiB}));
  EXPECT_TRUE(may_run({.private_page_bytes = 1_GiB, .shared_page_bytes = 8_GiB}));
  EXPECT_TRUE(may_run({.private_page_bytes = 1_GiB, .spilled_bytes = 8_GiB}));

  budget.NoteUsage({.pool_bytes = 14_GiB + 256_MiB});
  EXPECT_FALSE(may_run({.private_page_bytes = 1_GiB, .spilled_bytes = 8_GiB}));
  EXPECT_TRUE(may_run({.private_page_bytes = 1_GiB}));
}

TEST(BudgetAccountsTest, HalfCanBeReservedHoweverMuchIsInBuffers) {
  Budget budget(1_GiB);
  budget.NoteUsage({.other_bytes = 600_MiB});
  EXPECT_EQ(budget.reservable_bytes(), 512_MiB);
}

TEST(BudgetAccountsTest, AHogLeavesHeadroomForNeighboursThatRest) {
  Budget budget(16_GiB);
  const Budget::Reservations two = OrDie(budget.Reserve(2, Budget::Need::Of(5, 20_GiB), true));
  const auto hog_may_run = [&] {
    budget.NoteUsage({.pool_bytes = 12_GiB});
    budget.NoteLargest(12_GiB);
    return two[0]->Allowance(Budget::Purpose::kCommand, {.private_page_bytes = 12_GiB}) > 0;
  };
  two[1]->ShrinkWhileResting(16_MiB);
  EXPECT_FALSE(hog_may_run());
  two[1]->ShrinkToPaused();
  EXPECT_TRUE(hog_may_run());
}

TEST(BudgetAccountsTest, ARestingClusterReservesWhatItHoldsUntilItAllocatesAgain) {
  Budget budget(1_GiB);
  const Budget::Reservations two = OrDie(budget.Reserve(2, Budget::Need::Of(5, 20_GiB), true));
  two[0]->ShrinkWhileResting(16_MiB);
  two[1]->ShrinkToPaused();
  two[1]->ShrinkWhileResting(16_MiB);
  EXPECT_EQ(budget.reserved_bytes(), 16_MiB + 5 * 64_KiB);

  budget.NoteUsage({.pool_bytes = 900_MiB});
  EXPECT_GT(two[0]->Allowance(Budget::Purpose::kCommand, {.private_page_bytes = 39_MiB}), 0);
  EXPECT_EQ(two[0]->Allowance(Budget::Purpose::kCommand, {.private_page_bytes = 40_MiB}), 0);
  two[0]->Spend(1);
  EXPECT_EQ(two[0]->bytes(), 40_MiB);
  two[0]->ShrinkWhileResting(0);
  EXPECT_EQ(two[0]->bytes(), 10_MiB);
}

TEST(BudgetAccountsTest, LoansAreLimitedAndGoInOrderAndRefuseNoFork) {
  Budget budget(1_GiB);
  budget.NoteUsage({});
  const Budget::Reservations paused =
      OrDie(budget.Reserve(100, Budget::Need::Of(5, 20_GiB), false));
  const uint64_t reservable_bytes = budget.reservable_bytes();
  const auto count_loans = [&] {
    return std::ranges::count_if(paused, [](const auto& each) { return each->Borrow(); });
  };
  const auto loans = count_loans();
  ASSERT_THAT(loans, testing::AllOf(testing::Gt(1), testing::Lt(10)));
  EXPECT_EQ(budget.reservable_bytes(), reservable_bytes);
  EXPECT_TRUE(paused[0]->OthersWaitToBorrow());
  paused[0]->Repay();
  EXPECT_FALSE(paused[0]->Borrow());
  EXPECT_TRUE(paused[loans]->Borrow());
  EXPECT_EQ(count_loans(), loans);
}

// Their TLBs together would take twice the budget.
TEST_F(BudgetTest, MorePausedClustersThanCouldRunAreAdvancedInTurn) {
  const uint64_t parent = StartErrands(1)[0];
  ASSERT_TRUE(engine_.Run({parent}, "churn 1", 2));
  const Ids paused = OrDie(engine_.Fork(parent, 600)).siblings;
  engine_.Drop({parent});
  const GuestDuration until = engine_.ClockOf(paused[0]) + std::chrono::milliseconds(5);
  std::atomic<size_t> arrived = 0;
  std::vector<std::jthread> callers;
  for (const uint64_t cluster : paused) {
    callers.emplace_back([&, cluster] { arrived += engine_.Advance(cluster, until).ok(); });
  }
  EXPECT_TRUE(Eventually([&] { return arrived == paused.size(); }));
  engine_.Drop(paused);
}

TEST_F(BudgetTest, AForkThatDoesNotFitIsRefusedWhole) {
  const uint64_t parent = StartErrands(1)[0];
  const engine::Status before = engine_.status();
  const absl::Status refused = engine_.Fork(parent, 100, CLOCK_LIVE).status();
  EXPECT_TRUE(absl::IsResourceExhausted(refused));
  EXPECT_THAT(std::string(refused.message()), HasSubstr("100 clusters need 600.0 MiB"));
  EXPECT_EQ(engine_.status().cluster_count(), before.cluster_count());
  EXPECT_EQ(engine_.status().reserved_bytes(), before.reserved_bytes());

  const Ids paused = engine_.Fork(parent, 100)->siblings;
  EXPECT_TRUE(absl::IsResourceExhausted(engine_.Control(paused, Control::RESUME).status()));
  EXPECT_TRUE(engine_.StatusOf(paused[0]).paused());
  EXPECT_TRUE(engine_.Control({paused.begin(), paused.begin() + 20}, Control::RESUME).ok());
  engine_.Drop(paused);
  EXPECT_EQ(engine_.status().reserved_bytes(), before.reserved_bytes());
}

TEST_F(BudgetTest, FourTimesTheBudgetIsSpilledAndComesBack) {
  const Ids clusters = StartErrands(24);
  ASSERT_TRUE(engine_.Run(clusters, "fill 32", 2));
  EXPECT_TRUE(engine_.Run(clusters, "verify 0", 2));
  EXPECT_GT(engine_.status().fetched_pages(), 0);
  EXPECT_EQ(engine_.Recount(), absl::OkStatus());
  engine_.Drop(clusters, {origin_});
  EXPECT_TRUE(Eventually([&] { return engine_.status().pool_bytes() == 0; }));
  EXPECT_TRUE(Eventually([&] { return engine_.status().resident_bytes() < kBudget / 3; }));
}

TEST_F(BudgetTest, AClusterThatWasSpilledAtRestGetsMoreBackThanItAsksFor) {
  const Ids sleeper = StartErrands(1);
  ASSERT_TRUE(engine_.Run(sleeper, "fill 32", 1));
  std::this_thread::sleep_for(std::chrono::seconds(11));  // Long enough to count as a rest.
  const Ids hog = StartErrands(1);
  ASSERT_TRUE(engine_.Run(hog, "fill 384", 2));
  engine_.Drop(hog);
  ASSERT_TRUE(Eventually([&] { return engine_.status().pool_bytes() < 16_MiB; }));
  ASSERT_TRUE(Eventually([&] { return engine_.status().used_bytes() < kBudget / 2; }));

  const uint64_t before = engine_.status().fetched_pages();
  EXPECT_TRUE(engine_.Run(sleeper, "peek 32", 1));  // That is 512 pages.
  EXPECT_TRUE(Eventually([&] { return engine_.status().fetched_pages() - before > 1024; }));
  EXPECT_TRUE(engine_.Run(sleeper, "verify 0", 1));
  EXPECT_EQ(engine_.Recount(), absl::OkStatus());
}

TEST_F(BudgetTest, AHogIsSpilledAndItsNeighbourIsNot) {
  const Ids parent = StartErrands(1);
  ASSERT_TRUE(engine_.Run(parent, "fill 16", 1));
  ASSERT_TRUE(engine_.Control(parent, Control::PAUSE).ok());
  const Ids neighbour = OrDie(engine_.Fork(parent[0], 1, CLOCK_STEPPED)).siblings;
  const Ids hog = StartErrands(1);
  ASSERT_TRUE(engine_.Run(neighbour, "fill 8", 1));
  // So its pages are on disk already, and the cheapest to drop.
  ASSERT_TRUE(engine_.Save(engine_.TakeCut(neighbour[0])).ok());
  std::jthread in_use([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
      engine_.Run(neighbour, "spin 1", 1);
    }
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(1500));  // They are cold, too.
  ASSERT_TRUE(engine_.Run(hog, "fill 256", 2));

  const engine::ClusterStatus spared = engine_.StatusOf(neighbour[0]);
  EXPECT_GT(spared.memory().resident_bytes(), 8_MiB);
  EXPECT_EQ(spared.memory().spilled_bytes(), 0);
  EXPECT_EQ(spared.stalled_wall_ns(), 0);
  EXPECT_EQ(engine_.StatusOf(parent[0]).memory().spilled_bytes(), 0);  // Its fork may need that.
  const engine::MemoryUse hogged = engine_.StatusOf(hog[0]).memory();
  EXPECT_LT(hogged.resident_bytes(), kBudget);
  EXPECT_GT(hogged.daemon_bytes(), hogged.spilled_bytes() / 64);
  EXPECT_NEAR(hogged.resident_bytes() - hogged.daemon_bytes() + hogged.spilled_bytes(), 512_MiB,
              16_MiB);
}

TEST_F(BudgetTest, AHogThatTouchesMoreThanTheBudgetInOneWindowGoesOn) {
  const Ids hog = StartErrands(1, CLOCK_LIVE);
  ASSERT_TRUE(engine_.Run(hog, "storm 400", 2));
  ASSERT_TRUE(Eventually([&] { return engine_.StatusOf(hog[0]).allocated_bytes() > 2 * kBudget; }));
  for (int i = 0; i < 3; ++i) engine_.Drop(OrDie(engine_.Fork(hog[0], 2)).siblings);
}

TEST_F(BudgetTest, WithAFullDiskOnlyTheHogStallsAndItGoesOnWhenThereIsRoom) {
  const Ids quiet = StartErrands(3);
  const Ids hog = StartErrands(1);
  FailWrites(absl::ResourceExhaustedError("the disk is full"));
  const uint64_t filling = engine_.Submit(hog, "fill 600")[0];
  ASSERT_TRUE(Eventually([&] {
    return engine_.StatusOf(hog[0]).stalled().find("the disk is full") != std::string::npos;
  }));
  EXPECT_THAT(engine_.StatusOf(hog[0]).stalled(), HasSubstr("over its reservation"));

  // Asking about it again and again must not let it eat what is kept for the others.
  const uint64_t allocated = engine_.StatusOf(hog[0]).allocated_bytes();
  for (int i = 0; i < 1000; ++i) engine_.ClockOf(hog[0]);
  EXPECT_LT(engine_.StatusOf(hog[0]).allocated_bytes(), allocated + kBudget / 16);

  EXPECT_TRUE(engine_.Run(quiet, "fill 1", 2));
  EXPECT_TRUE(engine_.Run(quiet, "verify 0", 2));
  for (const uint64_t id : quiet) EXPECT_EQ(engine_.StatusOf(id).stalled_wall_ns(), 0);
  const absl::Status refused = engine_.Fork(quiet[0], 8, CLOCK_LIVE).status();
  EXPECT_THAT(std::string(refused.message()), HasSubstr("the disk is full"));
  EXPECT_GT(engine_.ClockOf(hog[0]).count(), 0);

  // That fork must not be told that waiting cannot help.
  engine::Request ask;
  ask.mutable_reserve()->set_machines(2);
  ask.mutable_reserve()->set_memory_bytes(2_GiB);
  EXPECT_GE(OrDie(engine_.process().Call(ask)).reserved().count_if_empty(), 8 + 4);

  FailWrites(absl::OkStatus());
  EXPECT_TRUE(engine_.Await(filling).ok());
  EXPECT_TRUE(engine_.Run(hog, "verify 0"));
  EXPECT_TRUE(engine_.Fork(quiet[0], 8, CLOCK_LIVE).ok());
}

TEST_F(BudgetTest, ACommandStopsWaitingForALaggingClusterThatStalls) {
  // With more busy machines than threads, it stalls after some have taken a step and before others.
  constexpr int kMachines = 16;
  const uint64_t cut = engine_.BootBareMetal("errand_guest", kMachines, "", 128_MiB);
  const Ids hog = engine_.Start(cut, 1, CLOCK_LIVE);
  FailWrites(absl::ResourceExhaustedError("the disk is full"));
  engine_.Submit(hog, "sleep 500000", kMachines);
  engine_.Submit(hog, "fill 64", kMachines);
  const auto entered = [&] { return std::ssize(engine_.HistoryOf(hog[0]).inputs); };
  ASSERT_TRUE(Eventually([&] { return entered() == 2 * kMachines; }));
  ::kill(engine_.process().pid(), SIGSTOP);
  std::this_thread::sleep_for(std::chrono::seconds(2));
  // It is the first thing that the engine reads, so it is waiting long before the memory is full.
  engine_.Submit(hog, {ShellInput(1, "spin 1")}, std::chrono::hours(1));
  ::kill(engine_.process().pid(), SIGCONT);

  // Any other request to the cluster would end the wait, and reading its history makes none.
  EXPECT_TRUE(Eventually([&] { return entered() > 2 * kMachines; }));
}

TEST_F(BudgetTest, AForkThatOnlyAFailingDiskPreventsIsWorthTryingAgain) {
  const Ids quiet = StartErrands(1);
  const Ids hog = StartErrands(1);
  FailWrites(absl::UnavailableError("the disk fails"));
  engine_.Submit(hog, "fill 600");
  ASSERT_TRUE(Eventually([&] {
    return engine_.StatusOf(hog[0]).stalled().find("the disk fails") != std::string::npos;
  }));
  EXPECT_TRUE(absl::IsUnavailable(engine_.Fork(quiet[0], 8, CLOCK_LIVE).status()));
  EXPECT_TRUE(absl::IsResourceExhausted(engine_.Fork(quiet[0], 500, CLOCK_LIVE).status()));

  FailWrites(absl::OkStatus());
  EXPECT_TRUE(Eventually([&] { return engine_.Fork(quiet[0], 8, CLOCK_LIVE).ok(); }));
}

TEST_F(BudgetTest, AHogOnAFullDiskStaysStalledThoughALittleFallsFree) {
  const Ids crumbs = StartErrands(4);
  ASSERT_TRUE(engine_.Run(crumbs, "fill 2", 2));
  const Ids hog = StartErrands(1);
  FailWrites(absl::ResourceExhaustedError("the disk is full"));
  engine_.Submit(hog, "fill 600");
  const auto says_why = [&] {
    return engine_.StatusOf(hog[0]).stalled().find("the disk is full") != std::string::npos;
  };
  ASSERT_TRUE(Eventually(says_why));
  for (const uint64_t crumb : crumbs) {
    engine_.Drop({crumb});
    for (int i = 0; i < 200; ++i) ASSERT_TRUE(says_why());
  }
}

}  // namespace
}  // namespace coppice
