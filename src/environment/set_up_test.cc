// Set-up, and what a cluster promises about commands, on real Linux guests.

#include "environment/set_up.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"
#include "cluster/testing/clusters.h"
#include "environment/testing/in_process.h"
#include "pages/hash.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using Ended = Output::Ended;

constexpr char kEnvironment[] = R"(
  machines = ["left", "right"]
  memory = "512MiB"
  files = {from = "large", to = "/opt/deep/large", on = "right"}
  setup = "(sleep 2; hostname >/opt/name) &"
  ready = "test -s '/opt/name'"
)";

std::string LargeFile() {
  std::string bytes;
  for (uint32_t i = 0; bytes.size() < 9_MiB; ++i) bytes.append(1 + i % 4000, static_cast<char>(i));
  return bytes;
}

class LinuxCluster : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    folder_ = testing::TempDir() + fmt::format("set_up{}", getpid());
    ASSERT_TRUE(WriteFile(folder_ / "large", LargeFile()).ok());
    ready_ = SetUpInProcess(pool_, Read(kEnvironment)).value();
  }
  static void TearDownTestSuite() {
    ready_ = {};
    std::filesystem::remove_all(folder_);
  }

  static Environment Read(const std::string& text) {
    EXPECT_TRUE(WriteFile(folder_ / "environment.toml", text).ok());
    return ReadEnvironment(folder_).value();
  }

  static CommandResult Run(Cluster& cluster, const Input& input) {
    return RunToEnd(cluster, {input}).value().front();
  }
  static CommandResult Run(Cluster& cluster, const std::string& command) {
    return Run(cluster, ShellInput(0, command, 60s));
  }

  std::string SetUpError(const std::string& line) {
    const auto run = [&](const std::vector<Input>& starts) { return RunToEnd(cluster_, starts); };
    return coppice::SetUp(Read("machines = 2\n" + line), run, [](const std::string&) {}).ToString();
  }

  static inline Pool pool_;
  static inline std::filesystem::path folder_;
  static inline Cut ready_;
  Cluster cluster_{ready_};
};

TEST_F(LinuxCluster, IsSetUpAsDescribed) {
  EXPECT_EQ(Run(cluster_, "ping -qc1 right >/dev/null && cat /opt/name; ls /opt").output,
            "left\nname\n");
  Input read;
  read.set_machine(1);
  read.mutable_start()->mutable_read_file()->set_path("/opt/deep/large");
  EXPECT_EQ(Sha256(AsBytes(Run(cluster_, read).output)), Sha256(AsBytes(LargeFile())));
}

TEST_F(LinuxCluster, AFailedStepShowsItsLineMachineAndOutput) {
  EXPECT_THAT(SetUpError(R"(setup = {on = "m1", run = "echo oh no >&2; exit 3"})"),
              AllOf(HasSubstr("environment.toml:2"), HasSubstr("on m1: exit code 3"),
                    HasSubstr("output:\noh no")));
  EXPECT_THAT(SetUpError(R"(ready = {run = "ls /absent", timeout = 1})"),
              HasSubstr("No such file"));
  EXPECT_THAT(SetUpError(R"(setup = {run = "sleep 9", timeout = 1})"), HasSubstr("timed out"));
}

TEST_F(LinuxCluster, ContainerImagesAreLoaded) {
  Environment docker = Read("machines = 2");
  docker.packages = ReadEnvironment(FindEnvironment("swarm").value())->packages;
  cluster_ = Cluster(SetUpInProcess(pool_, docker).value());
  const CommandResult saved =
      Run(cluster_, "tar -cC / usr/bin/busybox | docker import - app >/dev/null; docker save app");
  ASSERT_TRUE(WriteFile(folder_ / "app.tar", saved.output).ok());

  EXPECT_EQ(SetUpError(R"(images = {from = "app.tar", on = "m1"})"), "OK");
  EXPECT_EQ(Run(cluster_, ShellInput(1, "docker run --network none app busybox echo hi")).output,
            "hi\n");
}

TEST_F(LinuxCluster, ACommandRunningAtTheCutFinishesInEveryCopy) {
  Input count = ShellInput(0, "wc -c; ping -qc3 -i0.01 right | grep -o '3 received'");
  count.mutable_start()->mutable_input()->resize(3'000'000);
  ASSERT_TRUE(cluster_.Apply(count).ok());
  cluster_.RunUntil(cluster_.now() + 4ms);
  cluster_.TakeOutputs();
  const Cut cut = cluster_.TakeCut().value();
  ASSERT_FALSE(cut.members[0].agent.commands.begin()->second.input.empty());

  Cluster child(cut), imported(CutFromStateFiles(ToStateFiles(cut)).value());
  for (Cluster* copy : {&cluster_, &child, &imported}) {
    copy->RunWhileAwaited();
    std::string text;
    for (const Output& output : copy->TakeOutputs()) text += output.data().bytes();
    EXPECT_EQ(text, "3000000\n3 received\n");
    EXPECT_EQ(DigestOf(*copy), DigestOf(cluster_));
  }
}

TEST_F(LinuxCluster, SiblingsShareTheirRandomBytesUntilReseeded) {
  const auto next_bytes = [](std::optional<uint64_t> seed) {
    Cluster sibling(ready_);
    Input input;
    if (seed) input.mutable_reseed()->set_seed(*seed);
    EXPECT_EQ(sibling.Apply(input).ok(), seed.has_value());
    return Run(sibling, "od -N16 /dev/urandom").output;
  };
  EXPECT_EQ(next_bytes({}), next_bytes({}));
  EXPECT_NE(next_bytes(1), next_bytes(2));
}

TEST_F(LinuxCluster, EndlessOutputIsKilled) {
  const CommandResult result = Run(cluster_, "yes");
  EXPECT_EQ(result.ended.reason(), Ended::OUTPUT_LIMIT);
  EXPECT_EQ(result.output.size(), 16_MiB);
  EXPECT_EQ(Run(cluster_, "sleep 0.1; pgrep -cx yes").output, "0\n");
}

TEST_F(LinuxCluster, CommandsEndWhenTheAgentOrMachineDoes) {
  EXPECT_EQ(Run(cluster_, "kill -9 $PPID; sleep 30").ended.reason(), Ended::AGENT_LOST);
  EXPECT_EQ(Run(cluster_, "sync; echo b >/proc/sysrq-trigger").ended.reason(),
            Ended::MACHINE_STOPPED);
  EXPECT_EQ(Run(cluster_, "cat /opt/name").output, "left\n");
  EXPECT_THAT(Run(cluster_, "echo c >/proc/sysrq-trigger").ended.message(), HasSubstr("panicked"));
  EXPECT_THAT(std::string(cluster_.console(0)), HasSubstr("Kernel panic"));
}

}  // namespace
}  // namespace coppice
