#include "environment/environment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"

namespace coppice {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using Step = Environment::Step;

class EnvironmentFile : public testing::Test {
 protected:
  ~EnvironmentFile() override { std::filesystem::remove_all(folder_); }

  void Write(const std::string& name, std::string_view content, mode_t mode = 0644) {
    ASSERT_TRUE(WriteFile(folder_ / name, content, mode).ok());
  }
  absl::StatusOr<Environment> Read(std::string_view text) {
    Write("environment.toml", text);
    return ReadEnvironment(folder_);
  }

  const std::filesystem::path folder_ = testing::TempDir() + fmt::format("environment{}", getpid());
};

TEST_F(EnvironmentFile, GivesStepsInOrder) {
  Write("tree/b/run", "", 0700);
  Write("tree/a", "");
  Write("app.tar", "");
  const Environment environment = Read(R"(
    machines = ["db", "web"]
    memory = "512MiB"
    packages = ["jq", "curl", "jq"]
    ready = "true"
    setup = ["first", {run = "second", on = "web", timeout = 5}]
    images = ["app.tar"]
    files = [{from = "tree", to = "/opt"}]
  )")
                                      .value();

  EXPECT_EQ(environment.config.members(1).name(), "web");
  EXPECT_EQ(environment.config.members(1).memory_bytes(), 512_MiB);
  EXPECT_THAT(environment.packages, ElementsAre("curl", "jq"));
  const auto named = [](const char* name) { return Field(&Step::description, name); };
  ASSERT_THAT(environment.steps, ElementsAre(named("boot"), named("copy tree"), named("copy tree"),
                                             named("load app.tar"), named("first"), named("second"),
                                             named("wait until ready: true")));
  EXPECT_EQ(environment.steps[2].target, "/opt/b/run");
  EXPECT_EQ(environment.steps[2].mode, 0755);
  EXPECT_THAT(environment.steps[4].machines, ElementsAre(0, 1));
  EXPECT_THAT(environment.steps[5].machines, ElementsAre(1));
}

TEST_F(EnvironmentFile, ErrorsNameTheLine) {
  for (const auto& [third_line, expected] : std::vector<std::pair<std::string, std::string>>{
           {"machines = ", "expected"},
           {"machnes = 3", "unknown key \"machnes\""},
           {"machines = 17", "from 1 to 16"},
           {"machines = []", "1 to 16 machines"},
           {R"(machines = ["a", "a"])", "two machines"},
           {R"(machines = ["../a"])", "cannot name a machine"},
           {"memory = 4", "such as \"4GiB\""},
           {"link_latency_us = 501", "from 1 to 500"},
           {R"(packages = ["--force"])", "not the name of a Debian package"},
           {"[[setup]]", "run: this key is required"},
           {R"(setup = {run = "x", on = "m1"})", "no machine \"m1\""},
           {R"(files = {from = "absent", to = "/x"})", "no file or folder"},
           {R"(files = {from = ".", to = "x"})", "starts with /"},
           {"images = [3]", "expected a table"}}) {
    const std::string error = Read("\n# A comment\n" + third_line + "\n").status().ToString();
    EXPECT_THAT(error, HasSubstr("environment.toml:3: "));
    EXPECT_THAT(error, HasSubstr(expected));
  }
}

TEST_F(EnvironmentFile, TheKeyFollowsWhatCanAffectTheCluster) {
  const std::string text = R"(files = {from = "data", to = "/data"})";
  Write("data", "one");
  const Hash key = Read(text)->key;
  EXPECT_EQ(Read("# A comment\n" + text)->key, key);
  for (const char* more : {"seed = 1", "packages = 'jq'", "setup = 'true'", "machines = 2"}) {
    EXPECT_NE(Read(text + "\n" + more)->key, key) << more;
  }
  Write("data", "two");
  EXPECT_NE(Read(text)->key, key);
}

TEST_F(EnvironmentFile, IsFoundByNameOrPath) {
  for (const char* name : {"minimal", "swarm"}) {
    const Environment bundled = ReadEnvironment(FindEnvironment(name).value()).value();
    EXPECT_EQ(bundled.name, name);
    EXPECT_EQ(bundled.config.members_size(), 5);
  }
  Write("environment.toml", "");
  EXPECT_EQ(FindEnvironment(folder_).value(), folder_);
  EXPECT_EQ(FindEnvironment(folder_ / "environment.toml").value(), folder_);
  EXPECT_THAT(FindEnvironment("swam").status().ToString(), HasSubstr("minimal, swarm"));
}

}  // namespace
}  // namespace coppice
