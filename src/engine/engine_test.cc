// The engine as the daemon sees it: a real process, running bare-metal guests.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <random>
#include <thread>

#include "base/test_seed.h"
#include "base/watchdog.h"
#include "cluster/shape.h"
#include "cluster/testing/clusters.h"
#include "engine/testing/test_engine.h"
#include "machine/testing/bare_metal.h"
#include "store/checkpoints.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using engine::CLOCK_LIVE;
using engine::CLOCK_STEPPED;
using engine::Control;
using Ids = TestEngine::Ids;
using std::chrono::steady_clock;

absl::StatusOr<engine::Reply> Replay(TestEngine& engine, uint64_t cluster,
                                     const std::vector<Input>& inputs,
                                     const engine::Position& until) {
  engine::Request request;
  request.mutable_replay()->set_cluster(cluster);
  request.mutable_replay()->mutable_inputs()->Add(inputs.begin(), inputs.end());
  *request.mutable_replay()->mutable_until() = until;
  return engine.process().Call(request);
}

std::vector<std::string> Serialized(const std::vector<Output>& outputs) {
  std::vector<std::string> texts;
  texts.reserve(outputs.size());
  for (const Output& output : outputs) texts.push_back(output.ShortDebugString());
  return texts;
}

TEST(Engine, SiblingsAreIdenticalAndCarryOnTheParentsInputCount) {
  TestEngine engine({});
  const uint64_t parent =
      engine.Start(engine.BootBareMetal("errand_guest", 3, "tick=500"), 1, CLOCK_LIVE)[0];
  ASSERT_TRUE(engine.Run({parent}, "fill 1", 3));
  const TestEngine::Forked forked = engine.Fork(parent, 8).value();
  EXPECT_EQ(forked.cut.position().input_count(), 3);
  for (const uint64_t sibling : forked.siblings) {
    EXPECT_EQ(engine.DigestOf(sibling), engine.DigestOf(forked.siblings[0]));
    EXPECT_EQ(engine.ClockOf(sibling).count(), forked.cut.position().instant_ns());
  }
  ASSERT_TRUE(engine.Control(forked.siblings, Control::RESUME).ok());
  EXPECT_TRUE(engine.Run(forked.siblings, "verify 0", 3));
  EXPECT_EQ(engine.HistoryOf(forked.siblings[5]).inputs[0].sequence(), 3);
  EXPECT_TRUE(engine.Recount().ok());
}

TEST(Engine, ARecountWaitsForEveryJobThatWalksACut) {
  TestEngine engine({});
  const Ids cluster = engine.Start(engine.BootBareMetal("errand_guest", 1), 1, CLOCK_STEPPED);
  for (const bool shares : {false, true}) {
    ASSERT_TRUE(engine.Run(cluster, "fill 24"));
    const uint64_t cut = engine.TakeCut(cluster[0]);
    engine::Request request;
    if (shares) {
      request.mutable_share()->set_cut(cut);
      request.mutable_share()->set_urgent(true);
    } else {
      request.mutable_digest_pages()->set_cut(cut);
      request.mutable_digest_pages()->set_background(true);
    }
    // So many that they are hardly ever all done by chance.
    constexpr int kJobs = 100;
    const auto answered = std::make_shared<std::atomic<int>>(0);
    for (int job = 0; job < kJobs; ++job) {
      engine.process().Call(request, [answered](const auto& reply) { *answered += reply.ok(); });
    }
    EXPECT_EQ(engine.Recount(), absl::OkStatus());
    EXPECT_EQ(*answered, kJobs);
  }
}

TEST(Engine, ACommandThatRunsAtTheCutEndsInEveryCopy) {
  TestEngine engine({});
  const uint64_t parent = engine.Start(engine.BootBareMetal("errand_guest", 1), 1)[0];
  engine.Submit({parent}, "spin 5000");
  ASSERT_TRUE(engine.Advance(parent, 3ms).ok());
  const Ids stepped = engine.Fork(parent, 3, CLOCK_STEPPED)->siblings;
  for (const uint64_t sibling : Ids(engine.Fork(parent, 3, CLOCK_LIVE)->siblings)) {
    EXPECT_TRUE(Eventually([&] { return engine.HistoryOf(sibling).ends.size() == 1; }));
  }
  // It was the parent's, so it does not itself move a stepped clock.
  for (const uint64_t sibling : stepped) {
    EXPECT_EQ(engine.ClockOf(sibling), 3ms);
    ASSERT_TRUE(engine.Advance(sibling, 1s).ok());
    EXPECT_TRUE(Eventually([&] { return engine.HistoryOf(sibling).ends.size() == 1; }));
  }
}

TEST(Engine, TheResultIsTheSameOnAnyNumberOfThreadsAndUnderAnyRequests) {
  std::mt19937_64 random(TestSeed());
  std::string expected;
  for (const int threads : {1, 2, 8}) {
    TestEngine engine({.threads = threads});
    const Ids siblings =
        engine.Start(engine.BootBareMetal("restless_guest", 5), threads == 2 ? 4 : 1);
    std::vector<std::future<bool>> advances;
    for (const uint64_t id : siblings) {
      advances.push_back(std::async([&, id] { return engine.Advance(id, 300ms).ok(); }));
    }
    while (threads > 1 &&
           advances[0].wait_for(1us * (random() % 2000)) != std::future_status::ready) {
      const uint64_t cut = engine.TakeCut(siblings[0]);
      if (random() % 8 == 0) engine.Save(cut).value();
      if (random() % 8 == 0) {
        EXPECT_EQ(engine.Recount(), absl::OkStatus());
      }
      engine.Drop({}, {cut});
    }
    for (auto& advance : advances) ASSERT_TRUE(advance.get());
    if (expected.empty()) expected = engine.DigestOf(siblings[0]);
    for (const uint64_t id : siblings) EXPECT_EQ(engine.DigestOf(id), expected) << threads;
  }
}

TEST(Engine, SteppedTimeMovesOnlyForCommandsAndStopsAtOneInstant) {
  TestEngine engine({});
  const Ids siblings =
      engine.Start(engine.BootBareMetal("errand_guest", 3, "tick=300"), 6, CLOCK_STEPPED);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(engine.ClockOf(siblings[0]), 0ns);
  for (const char* command : {"spin 1300", "sleep 20000", "print 3"}) {
    for (const uint64_t id : siblings) ASSERT_TRUE(engine.Run({id}, command, 3));
  }
  std::this_thread::sleep_for(20ms);
  for (const uint64_t id : siblings) {
    EXPECT_EQ(engine.ClockOf(id).count(), engine.HistoryOf(id).outputs.back().instant_ns());
    EXPECT_EQ(engine.DigestOf(id), engine.DigestOf(siblings[0]));
  }
}

TEST(Engine, SteppedTimeSkipsIdleHours) {
  TestEngine engine({});
  const Ids cluster = engine.Start(engine.BootBareMetal("errand_guest", 2), 1, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(cluster, "sleep 36000000000"));
  EXPECT_GT(engine.ClockOf(cluster[0]), 10h);
}

TEST(Engine, LiveTimeMovesButIsNeverAheadOfTheWallAndStandsStillWhilePaused) {
  for (const char* arguments : {"tick=1000", ""}) {
    TestEngine engine({});
    const uint64_t cut = engine.BootBareMetal("errand_guest", 2, arguments);
    const auto began = steady_clock::now();
    const Ids cluster = engine.Start(cut, 1, CLOCK_LIVE);
    ASSERT_TRUE(engine.Run(cluster, "sleep 100000"));
    EXPECT_GE(steady_clock::now() - began, 100ms);
    EXPECT_TRUE(Eventually([&] {
      const GuestDuration clock = engine.ClockOf(cluster[0]);
      EXPECT_LE(clock, steady_clock::now() - began);
      return clock > 300ms;
    }));

    const GuestDuration paused_at(
        engine.Control(cluster, Control::PAUSE)->positions(0).instant_ns());
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(engine.ClockOf(cluster[0]), paused_at);
    const auto resumed = steady_clock::now();
    ASSERT_TRUE(engine.Control(cluster, Control::RESUME).ok());
    ASSERT_TRUE(engine.Run(cluster, "sleep 30000"));
    const GuestDuration clock = engine.ClockOf(cluster[0]);
    EXPECT_LE(clock - paused_at, steady_clock::now() - resumed);
  }
}

TEST(Engine, AnOverloadedClusterSaysThatItIsBehind) {
  TestEngine engine({.threads = 1});
  const Ids clusters = engine.Start(engine.BootBareMetal("errand_guest", 8), 8, CLOCK_LIVE);
  engine.Submit(clusters, "spin 1000000000", 8);
  EXPECT_TRUE(Eventually([&] {
    const engine::ClusterStatus status = engine.StatusOf(clusters[0]);
    return status.pace() < 0.5 && status.behind_ns() > 500'000'000;
  }));
}

TEST(Engine, ACutInPassingLeavesACommandWaitingForItsClusterToCatchUp) {
  TestEngine engine({.threads = 1});
  const Ids clusters = engine.Start(engine.BootBareMetal("errand_guest", 8), 8, CLOCK_LIVE);
  engine.Submit(clusters, "spin 1000000000", 8);
  ASSERT_TRUE(Eventually([&] { return engine.StatusOf(clusters[0]).behind_ns() > 500'000'000; }));

  const steady_clock::time_point began = steady_clock::now();
  engine.Submit({clusters[0]}, {ShellInput(0, "spin 1")}, 1h);
  engine::Request request;
  request.mutable_take_cut()->set_cluster(clusters[0]);
  request.mutable_take_cut()->set_in_passing(true);
  const engine::Reply passing = engine.process().Call(request).value();
  const bool may_have_given_up = steady_clock::now() - began >= 250ms;
  EXPECT_TRUE(passing.cut_taken().position().input_count() == 8 || may_have_given_up);

  engine::Position ordinary;
  engine.TakeCut(clusters[0], &ordinary);
  EXPECT_EQ(ordinary.input_count(), 9);
}

TEST(Engine, AReplayReachesTheSameStateAndGivesTheSameOutputs) {
  TestEngine engine({});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 2, "tick=700");
  const Ids original = engine.Start(origin, 1, CLOCK_LIVE);
  for (const char* command : {"fill 1", "print 2", "sleep 3000"}) {
    ASSERT_TRUE(engine.Run(original, command, 2));
  }
  const engine::Position end = engine.Control(original, Control::PAUSE)->positions(0);
  const TestEngine::History history = engine.HistoryOf(original[0]);

  const Ids copies = engine.Start(engine.Load(engine.Save(origin).value()), 5);
  ASSERT_EQ(Replay(engine, copies[0], history.inputs, end).status(), absl::OkStatus());
  EXPECT_EQ(engine.DigestOf(copies[0]), engine.DigestOf(original[0]));
  EXPECT_EQ(Serialized(engine.HistoryOf(copies[0]).outputs), Serialized(history.outputs));

  std::vector<Input> changed = history.inputs;
  changed[0].mutable_start()->mutable_run()->set_arguments(2, "spin 1");
  EXPECT_TRUE(absl::IsDataLoss(Replay(engine, copies[1], changed, end).status()));
  changed = history.inputs;
  changed.pop_back();
  EXPECT_TRUE(absl::IsDataLoss(Replay(engine, copies[2], changed, end).status()));
  changed = history.inputs;
  changed[3].set_instant_ns(changed[2].instant_ns() - 1);
  EXPECT_TRUE(absl::IsDataLoss(Replay(engine, copies[3], changed, end).status()));
  changed = history.inputs;
  changed.back().set_instant_ns(end.instant_ns() + 1);
  EXPECT_TRUE(absl::IsDataLoss(Replay(engine, copies[4], changed, end).status()));
}

// A cancellation would be an input that the recorded history lacks.
TEST(Engine, AReplayOfVersion2AsksForNoCancellationBetweenItsParts) {
  TestEngine engine({});
  ClusterConfig config = BareClusterConfig(1, /*seed=*/1, "");
  config.set_machine_version(2);
  const Hash image =
      OrDie(ImportFiles(engine.store(), {{"kernel", BareMetalPath("errand_guest.bin")}}));
  const uint64_t copy = engine.Start(engine.Boot(image, config), 1)[0];

  std::vector<Input> inputs = {ShellInput(0, "deaf 1000000000")};
  engine::Position until;
  until.set_input_count(1);
  for (int part = 1; part <= 6; ++part) {
    until.set_instant_ns(ToNs(GuestTime(part * 30s)));
    ASSERT_EQ(Replay(engine, copy, std::exchange(inputs, {}), until).status(), absl::OkStatus());
    std::this_thread::sleep_for(20ms);  // So that the next part is not already waiting.
  }
  EXPECT_EQ(engine.HistoryOf(copy).unanswered, 0);
}

TEST(Engine, InAWriteStormCutsAndInputsDoNotWaitForTheWindowAndStillReplay) {
  TestEngine engine({});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 3, "", 256_MiB);
  const Ids parent = engine.Start(origin, 1, CLOCK_LIVE);
  ASSERT_TRUE(engine.Run(parent, "storm 32", 3));
  engine::Position end;
  uint64_t cut = 0;
  const auto off_the_grid = [](const auto& stamped) {
    return stamped.instant_ns() % kDefaultWindow.count() != 0;
  };
  int cuts = 0;
  ASSERT_TRUE(Eventually([&] {
    // A window that has outputs is run to its end, so some must be left without.
    if (off_the_grid(end)) engine.Submit(parent, "print 1", 3);
    engine.Drop({}, {std::exchange(cut, engine.TakeCut(parent[0], &end))});
    return off_the_grid(end) && ++cuts >= 10 &&
           std::ranges::any_of(engine.HistoryOf(parent[0]).inputs, off_the_grid);
  }));
  ASSERT_TRUE(engine.Control(parent, Control::PAUSE).ok());

  const Ids copies = {engine.Start(origin, 1)[0],
                      engine.Start(engine.Load(*engine.Save(cut)), 1)[0]};
  ASSERT_EQ(Replay(engine, copies[0], engine.HistoryOf(parent[0]).inputs, end).status(),
            absl::OkStatus());
  EXPECT_EQ(engine.DigestOf(copies[0]), engine.DigestOf(copies[1]));
  const GuestDuration later = engine.ClockOf(parent[0]) + 300us;
  for (const uint64_t id : {parent[0], copies[1]}) ASSERT_TRUE(engine.Advance(id, later).ok());
  EXPECT_EQ(engine.DigestOf(copies[1]), engine.DigestOf(parent[0]));
}

TEST(Engine, SavingACutLowersTheReplayCostOfItsParentAndItsSiblings) {
  TestEngine engine({});
  const Ids parent = engine.Start(engine.BootBareMetal("errand_guest", 1), 1, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(parent, "spin 200000"));
  const uint64_t cut = engine.TakeCut(parent[0]);
  const uint64_t child = engine.Start(cut, 1)[0];
  const uint64_t cost = engine.StatusOf(child).replay_cost_ns();
  EXPECT_GT(cost, 0);
  ASSERT_TRUE(engine.Save(cut).ok());
  EXPECT_EQ(engine.StatusOf(child).replay_cost_ns(), 0);
  EXPECT_LE(engine.StatusOf(parent[0]).replay_cost_ns() + cost,
            engine.StatusOf(parent[0]).cpu_ns());
}

TEST(Engine, WhatWaitsForAClusterIsAnsweredWhenItIsPausedOrDropped) {
  TestEngine engine({});
  const Ids clusters = engine.Start(engine.BootBareMetal("token_guest", 3), 2);
  auto first = std::async([&] { return engine.Advance(clusters[0], 100h).status(); });
  auto second = std::async([&] { return engine.Advance(clusters[1], 100h).status(); });
  ASSERT_TRUE(Eventually(
      [&] { return engine.ClockOf(clusters[0]) > 0ns && engine.ClockOf(clusters[1]) > 0ns; }));
  ASSERT_TRUE(engine.Control({clusters[0]}, Control::PAUSE).ok());
  engine.Drop({clusters[1]});
  EXPECT_TRUE(absl::IsAborted(first.get()));
  EXPECT_TRUE(absl::IsAborted(second.get()));
  EXPECT_TRUE(absl::IsNotFound(engine.Fork(clusters[1], 1).status()));
  EXPECT_TRUE(
      absl::IsNotFound(engine.Await(engine.Submit({engine.NewId()}, "spin 1")[0]).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(engine.Advance(clusters[0], GuestDuration::max()).status()));
}

TEST(Engine, ForksCommandsAndDropsRaceAndLeaveNothingBehind) {
  const uint64_t seed = TestSeed();
  TestEngine engine({});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 3, "tick=900");
  const Ids root = engine.Start(origin, 1, CLOCK_LIVE);
  ASSERT_TRUE(engine.Run(root, "fill 1", 3));
  {
    std::vector<std::jthread> clients;
    for (uint64_t client = 0; client < 4; ++client) {
      clients.emplace_back([&, random = std::mt19937_64(seed + client)]() mutable {
        Ids parent;
        for (int generation = 0; generation < 12; ++generation) {
          Ids group = engine
                          .Fork(parent.empty() ? root[0] : parent[0], 3,
                                random() % 2 ? CLOCK_LIVE : CLOCK_STEPPED)
                          ->siblings;
          engine.Submit({group[1]}, "storm 1", 3);
          EXPECT_TRUE(engine.Run({group[0]}, random() % 2 ? "verify 0" : "fill 1", 3));
          if (random() % 6 == 0) {
            EXPECT_EQ(engine.Recount(), absl::OkStatus());
          }
          parent.insert(parent.end(), group.begin() + 1, group.end());
          engine.Drop(std::exchange(parent, {group[0]}));
        }
        engine.Drop(parent);
      });
    }
  }
  engine.Drop(root, {origin});
  EXPECT_EQ(engine.Recount(), absl::OkStatus());
  EXPECT_EQ(engine.status().pool_bytes(), 0);
  EXPECT_EQ(engine.status().reserved_bytes(), 0);
}

TEST(Engine, AClusterThatWaitsForAPageHoldsUpNoOther) {
  TestEngine engine({.threads = 1});
  const Ids resident = engine.Start(engine.BootBareMetal("errand_guest", 1), 2, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(resident, "spin 1"));
  ASSERT_TRUE(engine.Run({resident[1]}, "fill 1"));
  const uint64_t cut = engine.TakeCut(resident[1]);
  const std::string checkpoint = engine.Save(cut).value();
  engine.Drop({resident[1]}, {cut});
  ASSERT_TRUE(engine.Recount().ok());
  const Ids stored = engine.Start(engine.Load(checkpoint), 1, CLOCK_STEPPED);

  std::promise<void> go_on;
  std::atomic<bool> asked = false;
  engine.set_store_fault([&, allowed = go_on.get_future().share()](engine::BlobCall::Kind) {
    asked = true;
    allowed.wait();
    return absl::OkStatus();
  });
  const uint64_t tag = engine.Submit(stored, "verify 0")[0];
  ASSERT_TRUE(Eventually([&] { return asked.load(); }));
  EXPECT_TRUE(engine.Run({resident[0]}, "spin 1000"));
  go_on.set_value();
  EXPECT_EQ(engine.Await(tag)->ended().exit_code(), 0);
}

TEST(Engine, SavesThatWaitForTheStoreHoldUpNoDigestOfPages) {
  TestEngine engine({});
  const Ids clusters = engine.Start(engine.BootBareMetal("errand_guest", 1), 2, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(clusters, "fill 1"));
  engine::Request save;
  save.mutable_save()->set_cut(engine.TakeCut(clusters[0]));
  engine::Request digest;
  digest.mutable_digest_pages()->set_cut(engine.TakeCut(clusters[1]));

  std::promise<void> go_on;
  engine.set_store_fault([allowed = go_on.get_future().share()](engine::BlobCall::Kind) {
    allowed.wait();
    return absl::OkStatus();
  });
  constexpr int kMoreThanAnyQueuesThreads = 16;
  for (int i = 0; i < kMoreThanAnyQueuesThreads; ++i) engine.process().Call(save, [](auto) {});
  const auto digested = std::make_shared<std::atomic<bool>>(false);
  engine.process().Call(digest, [digested](const auto& reply) { *digested = reply.ok(); });
  EXPECT_TRUE(Eventually([&] { return digested->load(); }));
  go_on.set_value();
  EXPECT_EQ(engine.Recount(), absl::OkStatus());
}

TEST(Engine, ACutDoesNotWaitForADigestThatHasTheOnlyThread) {
  TestEngine engine({.threads = 1});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 2, "", 128_MiB);
  const Ids cluster = engine.Start(origin, 1, CLOCK_STEPPED);
  const Ids others = engine.Start(origin, 3, CLOCK_STEPPED);
  engine::Request digest;
  // The requests race, so on a busy machine the digest may have ended before the cuts are read.
  EXPECT_TRUE(Eventually([&] {
    engine.Drop({}, {digest.digest_pages().cut()});
    EXPECT_TRUE(engine.Run(cluster, "fill 32", 2));
    digest.mutable_digest_pages()->set_cut(engine.TakeCut(cluster[0]));
    const auto digested = std::make_shared<std::promise<bool>>();
    std::future<bool> outcome = digested->get_future();
    engine.process().Call(digest,
                          [digested](const auto& reply) { digested->set_value(reply.ok()); });
    for (const uint64_t other : others) engine.Drop({}, {engine.TakeCut(other)});
    const bool was_overtaken = outcome.wait_for(0s) == std::future_status::timeout;
    EXPECT_TRUE(outcome.get());
    return was_overtaken;
  }));
}

TEST(Engine, ADigestThatManyThreadsShareIsThatOfTheBackground) {
  TestEngine engine({});
  const Ids twins = engine.Start(engine.BootBareMetal("errand_guest", 5), 2, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(twins, "fill 3", 5));
  const auto digest_of = [&](uint64_t cluster, bool background) {
    engine::Request request;
    request.mutable_digest_pages()->set_cut(engine.TakeCut(cluster));
    request.mutable_digest_pages()->set_background(background);
    return OrDie(engine.process().Call(request)).pages_digest().SerializeAsString();
  };
  const std::string expected = digest_of(twins[0], /*background=*/true);
  EXPECT_EQ(digest_of(twins[1], /*background=*/false), expected);
  ASSERT_TRUE(engine.Run({twins[1]}, "fill 4"));
  EXPECT_NE(digest_of(twins[1], /*background=*/false), expected);
  EXPECT_EQ(engine.Recount(), absl::OkStatus());
}

TEST(Engine, AResultsDigestIsOfItsOwnInstantThoughTheClusterWritesOn) {
  TestEngine engine({});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 3);
  const Ids live = engine.Start(origin, 1, CLOCK_LIVE);
  engine.Submit(live, {ShellInput(0, "storm 4"), ShellInput(1, "fill 3"), ShellInput(2, "fill 1")});
  ASSERT_TRUE(Eventually([&] { return !engine.HistoryOf(live[0]).digests.empty(); }));
  const TestEngine::History history = engine.HistoryOf(live[0]);
  ASSERT_EQ(history.ends.size(), 3);
  ASSERT_EQ(history.digested_at.size(), 1);
  EXPECT_EQ(history.digested_at[0].instant_ns(), history.outputs.back().instant_ns());

  const uint64_t replayed = engine.Start(origin, 1)[0];
  ASSERT_EQ(Replay(engine, replayed, history.inputs, history.digested_at[0]).status(),
            absl::OkStatus());
  engine::Request request;
  request.mutable_digest_pages()->set_cut(engine.TakeCut(replayed));
  EXPECT_EQ(OrDie(engine.process().Call(request)).pages_digest().SerializeAsString(),
            history.digests[0].SerializeAsString());
}

TEST(Engine, ARecountWaitsForTheCutsThatResultsAreHashedFrom) {
  TestEngine engine({.threads = 1});
  const Ids cluster = engine.Start(engine.BootBareMetal("errand_guest", 1), 1, CLOCK_STEPPED);
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(engine.Run(cluster, "fill 16"));
    EXPECT_EQ(engine.Recount(), absl::OkStatus());
  }
}

TEST(Engine, ALongWaitForTheStoreIsNotAHang) {
  TestEngine engine({});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 1);
  const Ids first = engine.Start(origin, 1, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(first, "fill 1"));
  const uint64_t cut = engine.TakeCut(first[0]);
  const std::string checkpoint = engine.Save(cut).value();
  engine.Drop(first, {cut});
  ASSERT_TRUE(engine.Recount().ok());
  const Ids stored = engine.Start(engine.Load(checkpoint), 1, CLOCK_STEPPED);

  std::once_flag once;
  engine.set_store_fault([&](engine::BlobCall::Kind) {
    std::call_once(once, [] { std::this_thread::sleep_for(kHungAfter + 2s); });
    return absl::OkStatus();
  });
  EXPECT_TRUE(engine.Run(stored, "verify 0"));
}

TEST(Engine, AClusterWhosePagesAreLostGivesNoAnswerAndHarmsNoOther) {
  TestEngine engine({});
  const uint64_t origin = engine.BootBareMetal("errand_guest", 3);
  const Ids first = engine.Start(origin, 2, CLOCK_STEPPED);
  ASSERT_TRUE(engine.Run(first, "spin 1", 3));
  ASSERT_TRUE(engine.Run({first[1]}, "fill 1", 3));
  const uint64_t cut = engine.TakeCut(first[1]);
  const std::string checkpoint = engine.Save(cut).value();
  engine.Drop({first[1]}, {cut});
  ASSERT_TRUE(engine.Recount().ok());
  const Ids doomed = engine.Start(engine.Load(checkpoint), 1, CLOCK_STEPPED);

  engine.set_store_fault([](engine::BlobCall::Kind) { return absl::DataLossError("damaged"); });
  EXPECT_TRUE(absl::IsDataLoss(engine.Await(engine.Submit(doomed, "verify 0", 3)[0]).status()));
  EXPECT_FALSE(engine.Fork(doomed[0], 1).ok());
  EXPECT_TRUE(engine.Run({first[0]}, "spin 1000"));
  engine.Drop({doomed[0], first[0]}, {origin});
  EXPECT_EQ(engine.Recount(), absl::OkStatus());
}

}  // namespace
}  // namespace coppice
