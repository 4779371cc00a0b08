// The AgentMonitor's decisions are part of a cluster's future. The test is here for its guest.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "cluster/testing/clusters.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Agents that go deaf for up to a minute, among commands with timeouts and power cycles.
std::vector<Input> RandomInputs(std::mt19937_64& random, GuestDuration window) {
  std::vector<Input> inputs = {ShellInput(0, "deaf 60000000")};
  for (GuestTime now(61s); inputs.size() < 60; now += window * (random() % (10s / window))) {
    const bool deaf = random() % 4 == 0;
    Input& input = inputs.emplace_back(ShellInput(
        static_cast<int>(random() % 2),
        fmt::format("{} {}", deaf ? "deaf" : "sleep", random() % (deaf ? 60'000'000 : 9000)),
        1ms * (random() % 2 * (random() % 8000))));
    if (random() % 10 == 0) input.mutable_reset()->set_rescue(random() % 2 == 0);
    input.set_instant_ns(ToNs(now));
  }
  return inputs;
}

std::string TakeOutputsAsText(Cluster& cluster) {
  std::string text;
  for (const Output& output : cluster.TakeOutputs()) text += output.ShortDebugString() + "\n";
  return text;
}

TEST(SilentAgent, IsGivenUpAtTheSameInstantHoweverTheClusterIsRun) {
  Pool pool;
  std::mt19937_64 random(TestSeed());
  const Cut start = PowerOnBareCluster(pool, "errand_guest", 2, random());
  Cluster plain(start);
  Cluster broken_up(start);
  std::string expected;
  std::string outputs;
  for (const Input& input : RandomInputs(random, start.window)) {
    const GuestTime instant = GuestTimeFromNs(input.instant_ns());
    plain.RunUntil(instant);
    ASSERT_EQ(plain.Apply(input), absl::OkStatus());
    expected += TakeOutputsAsText(plain);

    while (broken_up.now() < instant) {
      RunStep(broken_up, instant, GuestDuration(1 + random() % start.window.count()));
      outputs += TakeOutputsAsText(broken_up);
      if (!broken_up.at_rest() || random() % 16 != 0) continue;
      broken_up = Cluster(CutFromStateFiles(ToStateFiles(broken_up.TakeCut().value())).value());
    }
    ASSERT_EQ(broken_up.Apply(input), absl::OkStatus());
    outputs += TakeOutputsAsText(broken_up);
  }
  EXPECT_THAT(expected, HasSubstr("AGENT_DOWN"));
  EXPECT_EQ(outputs, expected);
  EXPECT_EQ(DigestOf(broken_up), DigestOf(plain));
}

}  // namespace
}  // namespace coppice
