#include "cluster/cluster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "cluster/testing/clusters.h"
#include "machine/code_cache.h"
#include "machine/tests/x86/arena.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string Serialized(const std::vector<Output>& outputs) {
  std::string text;
  for (const Output& output : outputs) text += output.ShortDebugString() + "\n";
  return text;
}

// One history of restless guests, made the plain way. Each test makes it again in another.
class SameFuture : public testing::Test {
 protected:
  static constexpr GuestTime kEnd = GuestTime(300ms);

  SameFuture() {
    Cluster cluster(start_);
    while (cluster.now() < kEnd - 20ms) {
      cluster.RunUntil(cluster.now() + (random_() % 50) * cluster.window());
      Input& input = log_.emplace_back(RandomInput());
      input.set_sequence(log_.size() - 1);
      input.set_instant_ns(ToNs(cluster.now()));
      EXPECT_TRUE(cluster.Apply(input).ok());
    }
    cluster.RunUntil(kEnd);
    outputs_ = Serialized(cluster.TakeOutputs());
    fingerprint_ = cluster.Fingerprint();
    digest_ = DigestOf(cluster);
  }

  Input RandomInput() {
    Input input = ShellInput(static_cast<int>(random_() % 5), "true", 1ms * (random_() % 30));
    input.mutable_start()->mutable_input()->resize(random_() % 100'000, 'x');
    if (random_() % 10 == 0) input.mutable_reseed()->set_seed(random_());
    if (random_() % 10 == 0) input.mutable_cancel()->set_command(1 + random_() % 5);
    if (random_() % 20 == 0) input.mutable_reset();
    return input;
  }

  Cluster Scheduled(CodeCache* code_cache = nullptr) {
    Cluster cluster(start_, code_cache);
    for (const Input& input : log_) EXPECT_TRUE(cluster.Schedule(input).ok());
    return cluster;
  }

  void ExpectSame(Cluster& cluster, const std::string& earlier_outputs = "") {
    EXPECT_EQ(earlier_outputs + Serialized(cluster.TakeOutputs()), outputs_);
    EXPECT_EQ(cluster.Fingerprint(), fingerprint_);
    EXPECT_EQ(DigestOf(cluster), digest_);
  }

  // Replaces the cluster at every grid instant, which also undoes all skipping of idle members.
  void ExpectSameWhenRestarted(const std::function<Cut(Cut)>& carry) {
    Cluster cluster(start_);
    std::string outputs;
    for (auto input = log_.begin(); cluster.now() < kEnd;) {
      for (; input != log_.end() && input->instant_ns() == ToNs(cluster.now()); ++input) {
        ASSERT_TRUE(cluster.Apply(*input).ok());
      }
      outputs += Serialized(cluster.TakeOutputs());
      cluster = Cluster(carry(cluster.TakeCut().value()));
      cluster.RunUntil(cluster.now() + cluster.window());
    }
    ExpectSame(cluster, outputs);
  }

  Pool pool_;
  std::mt19937_64 random_{TestSeed()};
  const Cut start_ = PowerOnBareCluster(pool_, "restless_guest", 5, random_());
  std::vector<Input> log_;
  std::string outputs_;
  uint64_t fingerprint_ = 0;
  Hash digest_ = {};
};

TEST_F(SameFuture, OnManyThreads) {
  Cluster cluster = Scheduled();
  RunOnThreads(cluster, kEnd, [] { return true; });
  ExpectSame(cluster);
}

TEST_F(SameFuture, WithTheTranslator) {
  const auto code_cache = CodeCache::Create({.eager = true});
  Cluster cluster = Scheduled(code_cache.get());
  RunOnThreads(cluster, kEnd, [] { return true; });
  ExpectSame(cluster);
}

TEST_F(SameFuture, WhenCutAndBrokenOffAllTheTime) {
  Cluster cluster = Scheduled();
  int breaks = 0;
  while (cluster.now() < kEnd) {
    const Cut shares_every_page = cluster.TakeCut().value();
    const std::span<const int> busy = cluster.BeginWindow(kEnd);
    std::vector<int> unfinished(busy.rbegin(), busy.rend());
    while (!unfinished.empty()) {
      std::erase_if(unfinished, [&](int member) { return cluster.RunMember(member, 1); });
      breaks += static_cast<int>(unfinished.size());
    }
    cluster.EndWindow();
  }
  EXPECT_GT(breaks, 100);
  ExpectSame(cluster);
}

// The definition, which stored histories depend on.
PendingDigest::Value DigestOfEveryTree(const Cut& cut) {
  std::vector<Hash> memories, disks;
  for (const Cut::Member& member : cut.members) {
    memories.push_back(member.machine.memory.RootHash());
    disks.push_back(member.machine.disk.RootHash());
  }
  return {Sha256(std::as_bytes(std::span(memories))), Sha256(std::as_bytes(std::span(disks)))};
}

TEST(PendingDigestTest, HoldsOnlyWhatHasBeenWrittenAndIsOfItsOwnInstant) {
  Pool pool, twins_pool;
  Cluster cluster(PowerOnBareCluster(pool, "errand_guest", 5, /*seed=*/1));
  Cluster twin(PowerOnBareCluster(twins_pool, "errand_guest", 5, /*seed=*/1));
  const auto fill = [](Cluster& which, int member) {
    ASSERT_TRUE(which.Apply(ShellInput(member, "fill 1")).ok());
    which.RunUntil(which.now() + 1s);
  };
  for (Cluster* each : {&cluster, &twin}) each->RunUntil(GuestTime(1s));
  cluster.BeginDigest().Finish();
  EXPECT_THAT(cluster.BeginDigest().unhashed(), testing::IsEmpty());
  for (const int member : {3, 3, 0}) {
    for (Cluster* each : {&cluster, &twin}) fill(*each, member);
    const PendingDigest digest = cluster.BeginDigest();
    const PendingDigest::Value expected = DigestOfEveryTree(twin.TakeCut().value());
    EXPECT_EQ(digest.unhashed().size(), 1);
    for (Cluster* each : {&cluster, &twin}) fill(*each, member);
    EXPECT_EQ(digest.Finish(), expected);
    EXPECT_EQ(cluster.BeginDigest().Finish(), DigestOfEveryTree(twin.TakeCut().value()));
  }
}

TEST_F(SameFuture, InAChainOfForks) {
  ExpectSameWhenRestarted([](Cut cut) { return cut; });
}

TEST_F(SameFuture, ThroughStateFiles) {
  ExpectSameWhenRestarted(
      [](const Cut& cut) { return CutFromStateFiles(ToStateFiles(cut)).value(); });
}

TEST_F(SameFuture, WhenWindowsAreTakenInStepsAndCutBetweenThem) {
  Cluster cluster(start_);
  std::string outputs;
  int cuts_with_unswitched_frames = 0, restless = 0;
  for (auto input = log_.begin(); cluster.now() < kEnd;) {
    for (; input != log_.end() && input->instant_ns() == ToNs(cluster.now()); ++input) {
      ASSERT_TRUE(cluster.Apply(*input).ok());
    }
    outputs += Serialized(cluster.TakeOutputs());
    if (!cluster.at_rest()) {
      EXPECT_FALSE(cluster.TakeCut().ok());
      ++restless;
    } else if (random_() % 4 == 0) {
      const Cut cut = cluster.TakeCut().value();
      cuts_with_unswitched_frames += !cut.members[0].port.sending.empty();
      cluster = Cluster(CutFromStateFiles(ToStateFiles(cut)).value());
    }
    GuestTime limit = input == log_.end() ? kEnd : GuestTimeFromNs(input->instant_ns());
    // Now and then, just as a frame arrives.
    const Cut now = cluster.at_rest() ? cluster.TakeCut().value() : start_;
    for (const Frame& frame : now.members[random_() % 5].port.in_flight) {
      const GuestTime arrival = frame.sent + cluster.window();
      if (arrival > cluster.now() && random_() % 2 == 0) limit = std::min(limit, arrival);
    }
    RunStep(cluster, limit, 1ns * (1 + random_() % 100'000));
  }
  EXPECT_GT(cuts_with_unswitched_frames, 0);
  EXPECT_GT(restless, 0);
  ExpectSame(cluster, outputs);
}

TEST_F(SameFuture, InAReplayOfInputsThatEnteredBetweenSteps) {
  Cluster cluster(start_);
  std::vector<Input> log;
  while (cluster.now() < kEnd || !cluster.at_rest()) {
    if (cluster.at_rest() && random_() % 30 == 0) {
      Input& input = log.emplace_back(RandomInput());
      input.set_instant_ns(ToNs(cluster.now()));
      ASSERT_TRUE(cluster.Apply(input).ok());
    }
    RunStep(cluster, kEndOfTime, 1ns * (1 + random_() % 100'000));
  }
  Cluster replayed(start_);
  for (const Input& input : log) ASSERT_TRUE(replayed.Schedule(input).ok());
  while (replayed.now() < cluster.now()) RunStep(replayed, cluster.now(), replayed.window());
  EXPECT_EQ(DigestOf(replayed), DigestOf(cluster));
}

TEST_F(SameFuture, InAReplay) {
  Cluster cluster = Scheduled();
  cluster.RunUntil(kEnd);
  EXPECT_TRUE(cluster.replay_status().ok());
  ExpectSame(cluster);
}

TEST_F(SameFuture, ButNotIfTheLogIsWrong) {
  log_.emplace(log_.begin())->mutable_reseed()->set_seed(1);
  log_.back().mutable_start()->Clear();
  Cluster cluster = Scheduled();
  cluster.RunUntil(kEnd);
  EXPECT_NE(cluster.Fingerprint(), fingerprint_);
  EXPECT_THAT(cluster.replay_status().ToString(), HasSubstr("diverged"));
  EXPECT_THAT(cluster.Schedule(log_.front()).ToString(), HasSubstr("which is before"));
}

TEST_F(SameFuture, DamagedFilesAreRefusedOrHarmless) {
  Cluster cluster = Scheduled();
  cluster.RunUntil(GuestTime(100ms));
  const StateFiles files = ToStateFiles(cluster.TakeCut().value());
  for (const char* name : {"cluster.state", "m1/network", "m2/agent"}) {
    StateFiles damaged = files;
    damaged.erase(name);
    EXPECT_THAT(CutFromStateFiles(damaged).status().ToString(), HasSubstr(name));
    for (int i = 0; i < 200; ++i) {
      std::string bytes = BytesOf(files.at(name)) + "\x08";
      bytes[random_() % std::min<size_t>(bytes.size(), 200)] = static_cast<char>(random_());
      bytes.pop_back();
      damaged.insert_or_assign(name, bytes);
      if (const auto cut = CutFromStateFiles(damaged); cut.ok()) {
        Cluster(*cut).RunUntil(cut->instant + 1ms);
      }
    }
  }
}

// A guest that asks for 24 MiB of input a byte at a time, and reads none, leaves as much as this.
TEST_F(SameFuture, TheLongestQueueForAnAgentIsLoadedAsItWasSaved) {
  Cut cut = start_;
  cut.members[0].agent.to_guest.Push(std::string(288_MiB, 'x'));
  const absl::StatusOr<Cut> loaded = CutFromStateFiles(ToStateFiles(cut));
  ASSERT_EQ(loaded.status(), absl::OkStatus());
  EXPECT_EQ(loaded->members[0].agent.to_guest.size(), cut.members[0].agent.to_guest.size());
}

TEST(Cluster, MembersHaveDifferentSeedsAndAReseedChangesThem) {
  Pool pool;
  const Cut cut = PowerOnBareCluster(pool, "restless_guest", 2, 1);
  Cluster plain(cut), reseeded(cut);
  Input input;
  input.mutable_reseed()->set_seed(7);
  ASSERT_TRUE(reseeded.Apply(input).ok());
  plain.RunUntil(GuestTime(20ms));
  reseeded.RunUntil(GuestTime(20ms));
  EXPECT_NE(plain.machine(0).instructions_retired(), plain.machine(1).instructions_retired());
  EXPECT_NE(plain.machine(1).fingerprint(), reseeded.machine(1).fingerprint());
}

TEST(Cluster, ASpareJoinsACutOffAndBootsAtAReset) {
  Pool pool;
  Cluster founders(PowerOnBareCluster(pool, "restless_guest", 2, 1));
  founders.RunUntil(GuestTime(5ms));
  Cut cut = founders.TakeCut().value();
  EXPECT_TRUE(absl::IsInvalidArgument(AddSpare(cut, cut.members[1].name)));
  ASSERT_TRUE(AddSpare(cut, "spare").ok());

  Cluster cluster(CutFromStateFiles(ToStateFiles(cut)).value());
  cluster.RunUntil(GuestTime(10ms));
  EXPECT_EQ(cluster.machine(2).instructions_retired(), 0);
  Input reset;
  reset.set_machine(2);
  reset.mutable_reset();
  ASSERT_TRUE(cluster.Apply(reset).ok());
  cluster.RunUntil(GuestTime(15ms));
  EXPECT_GT(cluster.machine(2).instructions_retired(), 1000);
  EXPECT_TRUE(cluster.TakeCut().ok());
}

TEST(Cluster, SkipsIdleTimeInOneWindow) {
  Pool pool;
  Cluster cluster(PowerOnBareCluster(pool, "restless_guest", kMaxMembers, 1, "then=sleep"));
  cluster.RunUntil(GuestTime(1ms));
  EXPECT_EQ(cluster.next_activity(), GuestTime::max());
  EXPECT_TRUE(cluster.BeginWindow(GuestTime(1h + 1ns)).empty());
  cluster.EndWindow();
  EXPECT_EQ(cluster.TakeCut()->members.back().machine.now(), GuestTime(1h));
}

TEST(Cluster, StopsAtTheInstantWhenTheLastAwaitedCommandEnds) {
  Pool pool;
  Cluster cluster(PowerOnBareCluster(pool, "restless_guest", 2, 1));
  Input background = ShellInput(0, "never answered");
  background.mutable_start()->set_background(true);
  for (const Input& input : {background, ShellInput(0, "a", 3ms), ShellInput(1, "b", 7100us)}) {
    ASSERT_TRUE(cluster.Apply(input).ok());
  }
  cluster.RunWhileAwaited();
  EXPECT_EQ(cluster.now(), GuestTime(7200us));
  const Output last = cluster.TakeOutputs().back();
  EXPECT_EQ(last.ended().reason(), Output::Ended::TIMED_OUT);
  EXPECT_EQ(last.instant_ns(), ToNs(cluster.now()));
}

TEST(Cluster, AMachineThatStopsEndsItsCommands) {
  for (const auto& [then, why] : {std::pair("then=panic", "panicked"), {"then=power-off", "off"}}) {
    Pool pool;
    Cluster cluster(PowerOnBareCluster(pool, "restless_guest", 1, 1, then));
    for (const char* when : {"before", "after"}) {
      ASSERT_TRUE(cluster.Apply(ShellInput(0, when)).ok());
      cluster.RunWhileAwaited();
      const Output::Ended ended = cluster.TakeOutputs().back().ended();
      EXPECT_EQ(ended.reason(), Output::Ended::MACHINE_STOPPED);
      EXPECT_THAT(ended.message(), HasSubstr(why));
    }
  }
}

TEST(Cluster, AFloodOfTheAgentsChannelEndsItsCommands) {
  Pool pool;
  Cut cut = PowerOnBareCluster(pool, "restless_guest", 1, 1, "then=flood");
  cut.window = kMaxWindow;  // In a shorter one, the device's own speed stops this guest first.
  Cluster cluster(cut);
  ASSERT_TRUE(cluster.Apply(ShellInput(0, "true")).ok());
  cluster.RunWhileAwaited(GuestTime(2ms));
  EXPECT_THAT(cluster.TakeOutputs().back().ended().message(), HasSubstr("flooded"));
}

// A hostile driver can aim a frame at the agent's ring, so that a buffer appears while it sleeps.
TEST(Cluster, AnOfferIsNotSkippedAfterADeviceHasWrittenToARing) {
  Pool pool;
  Cluster booting(PowerOnBareCluster(pool, "restless_guest", 1, 1));
  booting.RunUntil(GuestTime(20ms));
  Cut cut = booting.TakeCut().value();
  Cut::Member& member = cut.members[0];
  riscv::Registers& registers = member.machine.riscv();
  const auto poke = [&](uint64_t address, const auto& value) {
    member.machine.memory.Write(address - riscv::kRamBase, std::as_bytes(std::span(&value, 1)));
  };
  QueueState& frames = registers.virtio[kNetSlot].queues[0];
  QueueState& bytes = registers.virtio[kAgentSlot].queues[4];
  ASSERT_TRUE(frames.ready && bytes.ready);
  frames.next = bytes.next = 0;
  poke(bytes.available, std::array<uint16_t, 2>{0, 0});
  poke(frames.available, std::array<uint16_t, 3>{0, 1, 0});
  // The header before a frame ends in a one, which lands on the index of the agent's ring.
  poke(frames.descriptors, std::array<uint64_t, 2>{bytes.available - 8, uint64_t{2} << 32 | 14});
  registers.hart.waiting = true;
  registers.hart.sie = 0;
  member.agent.to_guest.Push("waiting");
  member.port.in_flight = {{cut.instant - 1ns, 0, std::make_shared<const std::string>(2, '\0')}};
  ++member.port.sent_to[0];

  Cluster parent(cut);
  parent.RunUntil(cut.instant + cut.window);
  Cluster child(parent.TakeCut().value());
  for (Cluster* each : {&parent, &child}) each->RunUntil(cut.instant + 3 * cut.window);
  EXPECT_EQ(DigestOf(parent), DigestOf(child));
}

TEST(Cluster, AllMembersHaveOneArchitecture) {
  Pool pool;
  const Image image = {TreeOfBytes(pool, x86::ElfKernelOf("\xf4", 1_MiB)), TreeOfBytes(pool, ""),
                       TreeOfBytes(pool, ""), Architecture::kAmd64};
  Cut cut = PowerOn(image, BareClusterConfig(1, 1, "")).value();
  ASSERT_TRUE(AddSpare(cut, "spare").ok());
  EXPECT_EQ(CutFromStateFiles(ToStateFiles(cut)).value().architecture(), Architecture::kAmd64);
  EXPECT_TRUE(Diff({{"memory", ImageOf(cut.members[0].machine).kernel}},
                   {{"memory", ImageOf(cut.members[1].machine).kernel}})
                  .empty());

  cut.members[1].machine = PowerOnBareCluster(pool, "restless_guest", 2, 1).members[1].machine;
  EXPECT_THAT(CutFromStateFiles(ToStateFiles(cut)).status().ToString(),
              testing::HasSubstr("its first member is amd64, but spare is riscv64"));
}

TEST(Cluster, ARefusedInputChangesNothing) {
  Pool pool;
  Cluster cluster(PowerOnBareCluster(pool, "restless_guest", 2, 1));
  const Hash before = DigestOf(cluster);
  for (const Input& input :
       {Input(), ShellInput(2, "true"), ShellInput(0, std::string(1_MiB, 'x'))}) {
    EXPECT_EQ(cluster.Apply(input).code(), absl::StatusCode::kInvalidArgument);
  }
  EXPECT_FALSE(cluster.has_outputs());
  EXPECT_EQ(DigestOf(cluster), before);
}

}  // namespace
}  // namespace coppice
