// No cut loses a frame, repeats one or delivers one early, as judged by the guests themselves.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>

#include "base/fault_point.h"
#include "base/test_seed.h"
#include "cluster/planted_bugs.h"
#include "cluster/testing/clusters.h"
#include "cluster/testing/token_guest.h"

namespace coppice {
namespace {

using testing::HasSubstr;
using namespace token_guest;

struct Tally {
  std::atomic<int> cuts = 0;
  std::atomic<int> cuts_with_frames = 0;
  std::atomic<int64_t> frames = 0;
};

// Runs the cluster through the first audit that covers all it has sent. Empty if the guests agree.
std::string Complaints(Cluster& cluster) {
  const uint64_t audit = ToNs(cluster.now()) / kAuditPeriodNs + 1;
  cluster.RunUntil(GuestTimeFromNs((audit + 1) * kAuditPeriodNs));
  for (int i = 0; i < cluster.size(); ++i) {
    if (cluster.machine(i).power() != Power::kOn)
      return "stopped: " + std::string(cluster.console(i));
  }
  const absl::StatusOr<Cut> cut = cluster.TakeCut();
  if (!cut.ok()) return cut.status().ToString();
  uint64_t last_audit = 0;
  cut->members[audit % cluster.size()].machine.memory.Read(
      kLastAuditOffset, std::as_writable_bytes(std::span(&last_audit, 1)));
  return last_audit == audit ? "" : "the audit did not happen";
}

// Half of the cuts are at any nanosecond, and the rest mostly on the grid. After each, one side,
// parent or child, runs through an audit and is dropped. The other goes on to the next cut, and
// meets its audits on the way.
std::string CutRepeatedly(uint64_t seed, int members, int cuts, Tally& tally) {
  Pool pool;
  std::mt19937_64 random(seed);
  Cluster cluster(PowerOnBareCluster(pool, "token_guest", members, seed));
  for (int i = 0; i < cuts; ++i) {
    cluster.RunUntil(cluster.now() + cluster.window() * (random() % 4));
    if (random() % 2 == 0) {
      const GuestTime within_window = cluster.now() + GuestDuration(random() % kLatencyNs);
      while (cluster.now() < within_window) RunStep(cluster, within_window, cluster.window());
    }
    const absl::StatusOr<Cut> cut = cluster.TakeCut();
    if (!cut.ok()) return cut.status().ToString();
    size_t frames = 0;
    for (const Cut::Member& member : cut->members) frames += member.port.in_flight.size();
    ++tally.cuts;
    tally.cuts_with_frames += frames > 0;
    tally.frames += static_cast<int64_t>(frames);

    Cluster other(*cut);
    if (random() % 2 == 0) std::swap(cluster, other);
    if (std::string complaints = Complaints(other); !complaints.empty()) return complaints;
  }
  return Complaints(cluster);
}

TEST(ExactlyOnce, AMillionCuts) {
  constexpr int kChains = 200;
  constexpr int kCutsEach = 5000;
  const uint64_t seed = TestSeed();
  Tally tally;
  std::atomic<int> next_chain = 0;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency() / 2, 1U, 12U));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int chain; (chain = next_chain++) < kChains;) {
        // The token guest counts for 16 members at most.
        const int members = chain % 20 == 0 ? 16 : 2 + chain % 4;
        EXPECT_EQ(CutRepeatedly(seed + chain, members, kCutsEach, tally), "") << chain;
      }
    });
  }
  threads.clear();

  fmt::print("{} cuts; {} had frames in flight, {} frames in all\n", tally.cuts.load(),
             tally.cuts_with_frames.load(), tally.frames.load());
  EXPECT_EQ(tally.cuts, 1'000'000);
  EXPECT_GT(tally.cuts_with_frames, tally.cuts / 2);
}

class PlantedInTheCut : public testing::TestWithParam<const char*> {
 protected:
  static std::string Outcome(const std::string& arguments) {
    const PlantedBug bug(GetParam());
    Pool pool;
    Cluster parent(PowerOnBareCluster(pool, "token_guest", 5, TestSeed(), arguments));
    for (int i = 0; i < 200; ++i) {
      parent.RunUntil(parent.now() + parent.window());
      Cut cut = parent.TakeCut().value();
      CommitPlantedBugs(cut);
      Cluster child(cut);
      if (std::string complaints = Complaints(child); !complaints.empty()) return complaints;
    }
    return "";
  }
};

TEST_P(PlantedInTheCut, IsCaughtByTheNumbers) {
  EXPECT_THAT(Outcome("skip=audits"), HasSubstr("packet.number"));
}

TEST_P(PlantedInTheCut, IsCaughtByTheAudits) {
  EXPECT_THAT(Outcome("skip=numbers"), HasSubstr("reported_"));
}

INSTANTIATE_TEST_SUITE_P(Bug, PlantedInTheCut,
                         testing::Values("drop-frame-at-cut", "double-frame-at-cut",
                                         "late-member"));

TEST(ExactlyOnce, TheCountersAndClocksCatchTheSameBugs) {
  Pool pool;
  Cluster cluster(PowerOnBareCluster(pool, "token_guest", 2, 1));
  Cut cut = cluster.TakeCut().value();
  while (cut.members[0].port.in_flight.empty()) {
    cluster.RunUntil(cluster.now() + cluster.window());
    cut = cluster.TakeCut().value();
  }
  cluster.RunUntil(cluster.now() + cluster.window());

  Cut dropped = cut, doubled = cut, late = cut;
  dropped.members[0].port.in_flight.pop_back();
  doubled.members[0].port.in_flight.push_back(cut.members[0].port.in_flight.back());
  late.members[1] = cluster.TakeCut()->members[1];
  for (const Cut& wrong : {dropped, doubled, late}) {
    EXPECT_THAT(CheckConsistent(wrong).ToString(), HasSubstr("not consistent"));
  }
}

TEST(ExactlyOnce, AStaleWritableTlbEntryIsCaught) {
  const PlantedBug bug("stale-writable-tlb");
  Tally tally;
  EXPECT_NE(CutRepeatedly(TestSeed(), 5, 200, tally), "");
}

}  // namespace
}  // namespace coppice
