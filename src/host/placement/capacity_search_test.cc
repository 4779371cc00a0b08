#include "host/placement/capacity_search.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "base/units.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

// Hosts of 8 cores, named by number, that answer as a daemon does.
class RoomSearchTest : public testing::Test, public CapacitySearch::Hosts {
 protected:
  struct Host {
    peer::Headroom headroom;
    bool has_reported = false;
    bool lacks_memory = false;
  };

  void AddHosts(int count, double claimed_cores, double free_disk_bytes, bool has_reported) {
    Host host{.has_reported = has_reported};
    host.headroom.set_capacity_cores(8);
    host.headroom.set_claimed_cores(claimed_cores);
    host.headroom.set_free_disk_bytes(free_disk_bytes);
    host.headroom.set_reservable_bytes(10_GiB);
    hosts.insert(hosts.end(), count, host);
  }

  // Of live clusters that need a quarter of a core each.
  absl::Status Search(uint32_t count) {
    CapacitySearch::Group group{
        .count = count, .new_id = [] { return "id"; }, .claimed_cores = 0.25};
    group.each.mutable_each()->set_cores(0.25);
    group.each.set_machines(5);
    group.each.set_live_cores(0.25);
    std::vector<Candidate> candidates(hosts.size());
    for (size_t i = 0; i < hosts.size(); ++i) {
      candidates[i] = {std::to_string(i), LoadOf(hosts[i])};
      candidates[i].is_guessed = !hosts[i].has_reported;
    }
    std::mt19937_64 random(TestSeed());
    return CapacitySearch(group, *this, random).Anywhere(candidates, {});
  }

  static peer::Load LoadOf(const Host& host) {
    peer::Load load;
    load.mutable_capacity()->set_cores(8);
    load.mutable_demand()->set_cores(host.headroom.claimed_cores());
    return load;
  }

  void Reserve(std::span<CapacitySearch::Question> questions, CapacitySearch::Duration) override {
    ++rounds;
    for (auto& [name, request, reply] : questions) {
      const Host& host = hosts[std::stoi(name)];
      const Verdict verdict =
          host.lacks_memory
              ? Verdict{.refusal = "its memory is too small"}
              : Admit(host.headroom, ApplicantsOf(request, request.clusters_size(), 0.25));
      reply.emplace().set_count(verdict.count);
      reply->set_refusal(verdict.refusal);
      reply->set_overloaded(verdict.overloaded);
      reply->set_count_if_empty(host.lacks_memory ? 0 : UINT32_MAX);
      *reply->mutable_load() = LoadOf(host);
    }
  }
  const peer::Headroom* HeadroomOf(const std::string& name, CapacitySearch::Duration) override {
    const Host& host = hosts[std::stoi(name)];
    return host.has_reported ? &host.headroom : nullptr;
  }
  absl::Status Refresh(std::span<const Candidate> asked, CapacitySearch::Duration) override {
    refreshed += asked.size();
    for (Host& host : hosts) host.has_reported = true;
    if (on_refresh) on_refresh();
    return absl::OkStatus();
  }

  std::vector<Host> hosts;
  std::function<void()> on_refresh;
  int rounds = 0;
  size_t refreshed = 0;
};

TEST_F(RoomSearchTest, AFleetThatHasReportedNoRoomIsNotAsked) {
  AddHosts(30, 7.7, 1_GiB, true);
  const absl::Status refusal = Search(48);
  EXPECT_EQ(ToError(refusal).reason(), v1::Error::OVERLOADED);
  EXPECT_TRUE(refusal.message().find("room for only 30 of 48") != std::string::npos) << refusal;
  EXPECT_TRUE(RetryOf(refusal)->could_fit);
  EXPECT_EQ(rounds, 0);
}

TEST_F(RoomSearchTest, AGroupThatCanNeverFitIsToldNotToWait) {
  AddHosts(2, 7.7, 1_GiB, true);
  EXPECT_EQ(Search(64).message().find("waiting cannot help"), std::string::npos);
  EXPECT_NE(Search(65).message().find("waiting cannot help"), std::string::npos);
}

TEST_F(RoomSearchTest, AGroupThatCanNeverFitInMemoryIsToldNotToWait) {
  AddHosts(2, 0, 1_GiB, true);
  for (Host& host : hosts) host.lacks_memory = true;
  const absl::Status refusal = Search(4);
  EXPECT_EQ(ToError(refusal).reason(), v1::Error::BUDGET_EXCEEDED) << refusal;
  EXPECT_NE(refusal.message().find("waiting cannot help"), std::string::npos) << refusal;
}

TEST_F(RoomSearchTest, OneThatHasNotReportedIsRefusedAfterOneRound) {
  AddHosts(300, 8, 1_GiB, false);
  EXPECT_EQ(ToError(Search(48)).reason(), v1::Error::OVERLOADED);
  EXPECT_EQ(rounds, 1);
}

TEST_F(RoomSearchTest, ARefusalAsksOnlySomeOfALargeFleet) {
  AddHosts(1000, 8, 1_GiB, false);
  const absl::Status refusal = Search(48);
  EXPECT_EQ(ToError(refusal).reason(), v1::Error::OVERLOADED);
  EXPECT_TRUE(RetryOf(refusal)->could_fit);
  EXPECT_LE(refreshed, CapacitySearch::kMostCandidates);
}

TEST_F(RoomSearchTest, TheOneHostWithRoomIsFoundAmong250) {
  AddHosts(249, 8, 1_GiB, false);
  AddHosts(1, 0, 1_GiB, false);
  EXPECT_TRUE(Search(32).ok());
}

TEST_F(RoomSearchTest, RoomThatWasMadeSinceTheReportsIsFound) {
  AddHosts(30, 8, 1_GiB, true);
  on_refresh = [&] { hosts[17].headroom.set_claimed_cores(0); };
  EXPECT_TRUE(Search(32).ok());
}

TEST_F(RoomSearchTest, HostsThatOnlyLookEmptyAreNotTriedOneByOne) {
  AddHosts(100, 0, 0, false);
  AddHosts(4, 4, 1_GiB, true);
  EXPECT_TRUE(Search(32).ok());
  EXPECT_EQ(rounds, 2);
}

}  // namespace
}  // namespace coppice
