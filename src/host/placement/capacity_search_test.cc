#include "host/placement/capacity_search.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "base/units.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

constexpr double kCoresEach = 0.25;
constexpr int kMachinesEach = 5;
constexpr uint64_t kBase = 7;

// Hosts of 8 cores, named by number, that answer as a daemon does.
class CapacitySearchTest : public testing::Test, public CapacitySearch::Hosts {
 protected:
  struct Host {
    peer::Headroom headroom;
    std::optional<peer::Headroom> reported;
    int64_t running_machines = 0;  // As the planner's mirror has it.
    bool lacks_memory = false;
    bool is_cold = false;
    bool is_slow = false;    // It answers only if the search cannot do without it.
    double rival_cores = 0;  // Held for another fork, which a careful answer outlasts.
    double lost_cores = 0;   // Taken by another fork while it is asked carefully.
    std::string first_held;
    uint32_t held = 0;
  };

  void AddHosts(int count, double claimed_cores, double free_disk_bytes, bool has_reported) {
    Host host;
    host.headroom.set_capacity_cores(8);
    host.headroom.set_free_disk_bytes(free_disk_bytes);
    host.headroom.set_reservable_bytes(10_GiB);
    SetClaims(host, claimed_cores);
    if (has_reported) host.reported = host.headroom;
    hosts.insert(hosts.end(), count, host);
  }

  // The mirror shows the clusters that have come or gone.
  static void SetClaims(Host& host, double cores) {
    host.running_machines = std::llround(cores / kCoresEach * kMachinesEach);
    host.headroom.set_machines(host.running_machines);
    host.headroom.set_claimed_cores(cores);
  }

  // Of live clusters. It checks that hosts are left with room for exactly what was kept.
  absl::Status Search(uint32_t count) {
    CapacitySearch::Group group{.count = count,
                                .new_id = [this] { return std::to_string(++ids); },
                                .packing = Packing::kSpread,
                                .is_urgent = true,
                                .claimed_cores = kCoresEach,
                                .base = kBase};
    group.each.mutable_each()->set_cores(kCoresEach);
    group.each.set_machines(kMachinesEach);
    group.each.set_live_cores(kCoresEach);
    std::vector<Candidate> candidates;
    for (const Host& host : hosts) {
      candidates.push_back({.name = std::to_string(candidates.size()),
                            .load = LoadOf(host.running_machines * kCoresEach / kMachinesEach),
                            .is_guessed = !host.reported});
    }
    const auto blocks = CapacitySearch(group, *this, random).Anywhere(candidates, {});
    shares.assign(hosts.size(), 0);
    for (const auto& [name, kept] : blocks.value_or(std::vector<CapacitySearch::Block>())) {
      Host& host = hosts[std::stoi(name)];
      EXPECT_EQ(kept[0], host.first_held);
      EXPECT_LE(kept.size(), std::exchange(host.held, 0));
      shares[std::stoi(name)] += kept.size();
    }
    EXPECT_EQ(std::reduce(shares.begin(), shares.end()), blocks.ok() ? count : 0);
    for (const Host& host : hosts) EXPECT_EQ(host.held, 0) << "room was not given back";
    return blocks.status();
  }

  static peer::Load LoadOf(double cores) {
    peer::Load load;
    load.mutable_capacity()->set_cores(8);
    load.mutable_demand()->set_cores(cores);
    return load;
  }

  static peer::ReserveReply Answer(Host& host, const peer::ReserveRequest& request) {
    EXPECT_EQ(request.replaces(), host.held > 0 ? host.first_held : "");
    if (request.carefully()) {
      SetClaims(host, host.headroom.claimed_cores() + std::exchange(host.lost_cores, 0));
    }
    peer::Headroom now = host.headroom;
    if (!request.carefully()) now.set_claimed_cores(now.claimed_cores() + host.rival_cores);
    const Verdict verdict =
        host.lacks_memory
            ? Verdict{.refusal = "its memory is too small"}
            : Admit(now, AdmissionRequestOf(request, request.clusters_size(), kCoresEach));
    host.first_held = request.clusters(0);
    host.held = verdict.count;
    host.reported = host.headroom;
    peer::ReserveReply reply;
    reply.set_count(verdict.count);
    reply.set_refusal(verdict.refusal);
    reply.set_overloaded(verdict.overloaded);
    reply.set_count_if_empty(verdict.count_if_empty);
    *reply.mutable_report()->mutable_load() = LoadOf(now.claimed_cores());
    *reply.mutable_report()->mutable_headroom() = host.headroom;
    reply.mutable_report()->add_warm_bases(host.is_cold ? kBase + 1 : kBase);
    return reply;
  }

  void Reserve(std::span<CapacitySearch::Question> questions, CapacitySearch::Duration,
               absl::FunctionRef<bool(bool late)> suffices) override {
    ++rounds;
    careful_rounds += questions[0].request.carefully() ? 1 : 0;
    for (const bool slow : {false, true}) {
      for (auto& [name, request, reply] : questions) {
        Host& host = hosts[std::stoi(name)];
        if (host.is_slow != slow) continue;
        slow_hosts_awaited += slow ? 1 : 0;
        reply = Answer(host, request);
      }
      if (!suffices(/*late=*/true)) continue;
      for (const auto& question : questions) {
        if (!question.reply) hosts[std::stoi(question.host)].held = 0;
      }
      return;
    }
  }
  void Release(const CapacitySearch::Block& block) override {
    Host& host = hosts[std::stoi(block.host)];
    EXPECT_EQ(block.ids[0], host.first_held);
    host.held = 0;
  }
  std::optional<CapacitySearch::Report> ReportOf(const std::string& name,
                                                 CapacitySearch::Duration) override {
    const Host& host = hosts[std::stoi(name)];
    if (!host.reported) return std::nullopt;
    return CapacitySearch::Report{*host.reported, host.running_machines};
  }
  absl::Status Refresh(std::span<const std::string> asked, CapacitySearch::Duration) override {
    refreshed += asked.size();
    if (on_refresh) on_refresh();
    for (Host& host : hosts) host.reported = host.headroom;
    return absl::OkStatus();
  }

  std::mt19937_64 random{TestSeed()};
  std::vector<Host> hosts;
  std::vector<uint32_t> shares;
  std::function<void()> on_refresh;
  int ids = 0;
  int rounds = 0;
  int careful_rounds = 0;
  int slow_hosts_awaited = 0;
  size_t refreshed = 0;
};

TEST_F(CapacitySearchTest, AFleetThatHasReportedNoRoomIsNotAsked) {
  AddHosts(30, 7.7, 1_GiB, true);
  const absl::Status refusal = Search(48);
  EXPECT_EQ(ToError(refusal).reason(), v1::Error::OVERLOADED);
  EXPECT_TRUE(refusal.message().find("room for only 30 of 48") != std::string::npos) << refusal;
  EXPECT_TRUE(RetryOf(refusal)->could_fit);
  EXPECT_EQ(rounds, 0);
}

TEST_F(CapacitySearchTest, HostsThatTurnOutToBeColdAreUsedOnlyIfTheRestAreFull) {
  AddHosts(4, 0, 1_GiB, false);
  hosts[0].is_cold = hosts[1].is_cold = true;
  ASSERT_TRUE(Search(56).ok());
  EXPECT_EQ(shares[0] + shares[1], 0);
  EXPECT_TRUE(Search(100).ok());
}

TEST_F(CapacitySearchTest, AGroupThatCanNeverFitIsToldNotToWait) {
  AddHosts(2, 7.7, 1_GiB, true);
  EXPECT_EQ(Search(64).message().find("waiting cannot help"), std::string::npos);
  EXPECT_NE(Search(65).message().find("waiting cannot help"), std::string::npos);
}

TEST_F(CapacitySearchTest, AGroupThatCanNeverFitInMemoryIsToldNotToWait) {
  AddHosts(2, 0, 1_GiB, true);
  for (Host& host : hosts) host.lacks_memory = true;
  const absl::Status refusal = Search(4);
  EXPECT_EQ(ToError(refusal).reason(), v1::Error::BUDGET_EXCEEDED) << refusal;
  EXPECT_NE(refusal.message().find("waiting cannot help"), std::string::npos) << refusal;
}

TEST_F(CapacitySearchTest, OneThatHasNotReportedIsRefusedAfterOneRound) {
  AddHosts(300, 8, 1_GiB, false);
  EXPECT_EQ(ToError(Search(48)).reason(), v1::Error::OVERLOADED);
  EXPECT_EQ(rounds, 1);
}

TEST_F(CapacitySearchTest, ARefusalAsksOnlySomeOfALargeFleet) {
  AddHosts(1000, 8, 1_GiB, false);
  const absl::Status refusal = Search(48);
  EXPECT_EQ(ToError(refusal).reason(), v1::Error::OVERLOADED);
  EXPECT_TRUE(RetryOf(refusal)->could_fit);
  EXPECT_LE(refreshed, CapacitySearch::kMostCandidates);
}

TEST_F(CapacitySearchTest, TheOneHostWithRoomIsFoundAmong250) {
  AddHosts(249, 8, 1_GiB, false);
  AddHosts(1, 0, 1_GiB, false);
  EXPECT_TRUE(Search(32).ok());
}

TEST_F(CapacitySearchTest, RoomThatWasMadeSinceTheReportsIsFound) {
  AddHosts(30, 8, 1_GiB, true);
  on_refresh = [&] { SetClaims(hosts[17], 0); };
  EXPECT_TRUE(Search(32).ok());
}

TEST_F(CapacitySearchTest, HostsThatOnlyLookEmptyAreNotTriedOneByOne) {
  AddHosts(100, 0, 0, false);
  AddHosts(4, 4, 1_GiB, true);
  EXPECT_TRUE(Search(32).ok());
  EXPECT_EQ(rounds, 2);
}

TEST_F(CapacitySearchTest, TheMirrorShowsRoomThatWasMadeSinceTheReports) {
  AddHosts(30, 8, 1_GiB, true);
  for (int i = 10; i < 16; ++i) SetClaims(hosts[i], 5);
  EXPECT_TRUE(Search(48).ok());
  EXPECT_EQ(rounds, 1);
  EXPECT_EQ(refreshed, 0);
}

TEST_F(CapacitySearchTest, RoomThatARivalHoldsIsNoReasonToRefuse) {
  AddHosts(4, 5, 1_GiB, true);
  for (Host& host : hosts) host.rival_cores = 2;
  EXPECT_TRUE(Search(48).ok());
  EXPECT_EQ(careful_rounds, 1);
}

TEST_F(CapacitySearchTest, RoomThatIsLostWhileAskingAgainIsSoughtOnTheOtherHosts) {
  AddHosts(2, 0, 1_GiB, true);
  hosts[0].rival_cores = 8;
  hosts[1].rival_cores = 6;
  hosts[1].lost_cores = 8;
  EXPECT_TRUE(Search(20).ok());
}

TEST_F(CapacitySearchTest, AHostThatIsFullerThanItSeemedGetsNoMoreThanTheRest) {
  for (int i = 0; i < 20; ++i) {
    hosts.clear();
    AddHosts(1, 0, 1_GiB, true);
    AddHosts(9, 3, 1_GiB, true);
    hosts[0].headroom.set_claimed_cores(6.5);
    EXPECT_TRUE(Search(12).ok());
    EXPECT_EQ(shares[0], 0);
  }
}

TEST(CapacitySearch, AStragglerOfAWideRoundIsLateOnceItTakesTwiceAsLongAsMost) {
  using std::chrono::milliseconds;
  const auto late_after = [](size_t asked, size_t answers, milliseconds each) {
    const std::vector<CapacitySearch::Duration> times(answers, each);
    return CapacitySearch::LateAfter(CapacitySearch::kPromptly, asked, times);
  };
  EXPECT_EQ(late_after(12, 7, milliseconds(3)), milliseconds(6));
  EXPECT_EQ(late_after(12, 6, milliseconds(3)), milliseconds(20));
  EXPECT_EQ(late_after(12, 7, milliseconds(15)), milliseconds(20));
  EXPECT_EQ(late_after(3, 2, milliseconds(3)), milliseconds(20));
}

// Of 30 busy hosts, one in ten is slow, and one in ten has become full unknown to the planner.
class UnevenFleetTest : public CapacitySearchTest {
 protected:
  // Of 200 forks, those that took a second round or waited for a slow host.
  int CountDelayed() {
    int delayed = 0;
    for (int i = 0; i < 200; ++i) {
      hosts.clear();
      for (int added = 0; added < 30; ++added) {
        AddHosts(1, std::uniform_real_distribution(4.0, 7.0)(random), 1_GiB, true);
        hosts.back().is_slow = random() % 10 == 0;
        hosts.back().rival_cores = random() % 10 == 0 ? 8 : 0;
      }
      rounds = careful_rounds = slow_hosts_awaited = 0;
      EXPECT_TRUE(Search(48).ok());
      delayed += rounds > 1 || slow_hosts_awaited > 0 ? 1 : 0;
    }
    return delayed;
  }
};

TEST_F(UnevenFleetTest, SpareHostsSaveMostSecondRounds) {
  const int with_spares = CountDelayed();
  const PlantedBug bug("placement.no_spares");
  const int without = CountDelayed();
  RecordProperty("delayed", fmt::format("{} with spares, {} without", with_spares, without));
  EXPECT_LT(2 * with_spares, without);
}

TEST_F(CapacitySearchTest, AGroupIsRefusedExactlyIfItDoesNotFit) {
  const auto cores = [&] { return kCoresEach * static_cast<double>(20 + random() % 13); };
  for (int i = 0; i < 2000; ++i) {
    hosts.clear();
    uint32_t room = 0;
    for (size_t left = 1 + random() % 12; left > 0; --left) {
      AddHosts(1, cores(), 1_GiB, random() % 4 != 0);
      Host& host = hosts.back();
      if (random() % 2 == 0) SetClaims(host, cores());
      host.rival_cores = random() % 4 == 0 ? 1 : 0;
      host.is_slow = random() % 8 == 0;
      room += std::llround((8 - host.headroom.claimed_cores()) / kCoresEach);
    }
    rounds = 0;
    const uint32_t count = 1 + random() % 64;
    EXPECT_EQ(Search(count).ok(), count <= room) << count << " of " << room;
    EXPECT_LE(rounds, 5);
  }
}

}  // namespace
}  // namespace coppice
