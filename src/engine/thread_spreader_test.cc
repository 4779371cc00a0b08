#include "engine/thread_spreader.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace coppice {
namespace {

int CountAllowedCpus() {
  cpu_set_t cpus = {};
  EXPECT_EQ(::sched_getaffinity(0, sizeof cpus, &cpus), 0);
  return CPU_COUNT(&cpus);
}

// One thread makes all the claims, so each finds the last one on its CPU unless the kernel has
// just moved the thread.
TEST(ThreadSpreader, ClaimsShareNoCpuUntilAllAreTakenAndLeaveNoThreadPinned) {
  const int cpu_count = CountAllowedCpus();
  ThreadSpreader spreader;
  for (int round = 0; round < 2; ++round) {
    std::deque<ThreadSpreader::Claim> claims;
    std::set<int> cpus;
    for (int count = 1; count <= cpu_count + 1; ++count) {
      claims.emplace_back(spreader).Renew();
      cpus.insert(claims.back().cpu());
      EXPECT_EQ(cpus.size(), std::min(count, cpu_count));
      EXPECT_EQ(CountAllowedCpus(), cpu_count);
    }
  }
}

// The kernel may move the thread again at any moment, so only a few of many tries need arrive.
TEST(ThreadSpreader, AThreadArrivesOnTheCpuThatItClaims) {
  if (CountAllowedCpus() < 2) GTEST_SKIP() << "there is no other CPU to move to";
  ThreadSpreader spreader;
  int arrivals = 0;
  for (int attempt = 0; attempt < 1000 && arrivals < 20; ++attempt) {
    ThreadSpreader::Claim first(spreader), second(spreader);
    first.Renew();
    second.Renew();
    arrivals += ::sched_getcpu() == second.cpu();
  }
  EXPECT_EQ(arrivals, 20);
}

}  // namespace
}  // namespace coppice
