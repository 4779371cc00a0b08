#include "environment/environment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"
#include "base/run_program.h"

namespace coppice {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using Step = Environment::Step;

constexpr int kLastEntry = -2;  // From the end of the steps, the last of which syncs the disks.

using Files = std::map<std::string, std::string>;

std::string Config(const std::string& architecture) {
  return R"({"os": "linux", "architecture": ")" + architecture + "\"}";
}

Files DockerArchive(const std::string& architecture) {
  return {{"manifest.json", R"([{"Config": "c.json", "RepoTags": ["app:1"], "Layers": ["l"]}])"},
          {"c.json", Config(architecture)}};
}

// Its index lists three platforms, and it holds these.
Files OciArchive(const std::vector<std::string>& architectures) {
  Files files = {{"index.json", R"({"manifests": [{"digest": "x:all", "annotations":
                         {"org.opencontainers.image.ref.name": "v2"}}]})"},
                 {"blobs/x/all", R"({"manifests": [{"digest": "x:amd64"}, {"digest": "x:riscv64"},
                          {"digest": "x:arm64"}, {"digest": "x:all"}]})"}};
  for (const std::string& each : architectures) {
    files["blobs/x/" + each] = fmt::format(
        R"({{"config": {{"digest": "x:{0}-config"}}, "layers": [{{"digest": "x:{0}-layer"}}]}})",
        each);
    files["blobs/x/" + each + "-config"] = Config(each);
  }
  return files;
}

class EnvironmentFile : public testing::Test {
 protected:
  ~EnvironmentFile() override { std::filesystem::remove_all(folder_); }

  void Write(const std::string& name, std::string_view content, mode_t mode = 0644) {
    ASSERT_TRUE(WriteFile(folder_ / name, content, mode).ok());
  }
  void WriteArchive(const std::string& name, const Files& files) {
    std::filesystem::remove_all(folder_ / "parts");
    for (const auto& [path, content] : files) Write("parts/" + path, content);
    ASSERT_TRUE(
        RunProgram({"tar", "--sort=name", "-caf", folder_ / name, "-C", folder_ / "parts", "."})
            .ok());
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
  WriteArchive("app.tar", DockerArchive("riscv64"));
  const Environment environment = Read(R"(
    machines = ["db", "web"]
    memory = "512MiB"
    cpu_speed = "2GHz"
    packages = ["jq", "curl", "jq"]
    ready = "true"
    setup = ["first", {run = "second", on = "web", timeout = 5}]
    images = ["app.tar"]
    files = [{from = "tree", to = "/opt"}]
  )")
                                      .value();

  EXPECT_EQ(environment.config.members(1).name(), "web");
  EXPECT_EQ(environment.config.members(1).memory_bytes(), 512_MiB);
  EXPECT_EQ(environment.config.cpu_gigahertz(), 2);
  EXPECT_THAT(environment.packages, ElementsAre("curl", "docker-cli", "docker.io", "jq"));
  const auto named = [](const char* name) { return Field(&Step::description, name); };
  ASSERT_THAT(environment.steps,
              ElementsAre(named("boot"), named("load app.tar"), named("copy tree"),
                          named("copy tree"), named("first"), named("second"),
                          named("wait until ready: true"), named("sync the disks")));
  EXPECT_EQ(environment.steps[3].target, "/opt/b/run");
  EXPECT_EQ(environment.steps[3].mode, 0755);
  EXPECT_THAT(environment.steps[4].machines, ElementsAre(0, 1));
  EXPECT_THAT(environment.steps[5].machines, ElementsAre(1));
}

TEST_F(EnvironmentFile, AnAdditionBeginsWhereItsBaseEnds) {
  const Environment base = ReadEnvironment(FindEnvironment("swarm").value()).value();
  const Environment more = Read("base = 'swarm'\nsetup = {run = 'true', on = 'm4'}").value();
  ASSERT_EQ(more.steps.size(), base.steps.size() + 2);
  EXPECT_EQ(more.steps[base.steps.size() - 1].key, base.key);
  EXPECT_NE(more.key, base.key);

  WriteArchive("app.tar", DockerArchive("riscv64"));
  EXPECT_THAT(Read("base = 'minimal'\nimages = 'app.tar'\npackages = 'jq'")->packages,
              ElementsAre("docker-cli", "docker.io", "jq"));
}

TEST_F(EnvironmentFile, AUsersBaseIsReadOnlyFromItsBuiltCopy) {
  Write("base/environment.toml", "machines = 3\npackages = 'jq'");
  EXPECT_THAT(Read("base = './base'").status().ToString(), HasSubstr("has not been built"));
  std::filesystem::create_directory(folder_ / ".built");
  std::filesystem::rename(folder_ / "base", folder_ / ".built/base");
  const Environment base = ReadEnvironment(folder_ / ".built/base").value();
  EXPECT_EQ(Read("base = './base'")->steps[base.steps.size() - 1].key, base.key);
  EXPECT_THAT(Read("base = './base'\npackages = 'curl'")->packages, ElementsAre("curl", "jq"));
}

TEST_F(EnvironmentFile, SmallFilesShareOneCut) {
  Write("small", "a");
  Write("large", std::string(4_MiB, 'a'));
  const auto keys = [&] {
    std::vector<std::optional<Hash>> all;
    const Environment environment = Read(R"(files = [{from = "small", to = "/a"},
        {from = "large", to = "/b"}, {from = "small", to = "/c"}, {from = "small", to = "/d"}])")
                                        .value();
    for (const Step& step : environment.steps) all.push_back(step.key);
    return all;
  };
  const auto before = keys();
  const auto kept = testing::Ne(std::nullopt);
  EXPECT_THAT(before, ElementsAre(kept, std::nullopt, kept, std::nullopt, kept, kept));
  Write("small", "b");
  EXPECT_NE(keys()[2], before[2]);
}

TEST_F(EnvironmentFile, TheDateIsTheStatedOneOrTheBasesOrThePinnedOne) {
  constexpr uint64_t kDay = 86400, k2027 = 1'798'761'600, k2030 = 1'893'456'000;
  const auto date_of = [this](const char* text) { return Read(text)->config.epoch_seconds(); };
  EXPECT_EQ(date_of(""), k2030);
  Write("environment.lock", "date = '2027-01-10'");
  EXPECT_EQ(date_of(""), k2027 + 9 * kDay);
  EXPECT_EQ(date_of("base = 'minimal'"), k2027);
  EXPECT_EQ(date_of("base = 'minimal'\ndate = 2027-01-03"), k2027 + 2 * kDay);
  EXPECT_EQ(date_of("date = '2027-01-01T02:00:00+01:00'"), k2027 + 3600);
  Write("environment.lock", "\ndate = 'soon'");
  EXPECT_THAT(Read("").status().ToString(), HasSubstr("environment.lock:2: date"));
}

TEST_F(EnvironmentFile, ErrorsNameTheLine) {
  for (const auto& [third_line, expected] : std::vector<std::pair<std::string, std::string>>{
           {"machines = ", "expected"},
           {"machnes = 3", "unknown key \"machnes\""},
           {"machines = 65", "from 1 to 64"},
           {"machines = []", "1 to 64 machines"},
           {R"(machines = ["a", "a"])", "two machines"},
           {R"(machines = ["../a"])", "cannot name a machine"},
           {"memory = 4", "such as \"4GiB\""},
           {R"(cpu_speed = "2.5GHz")", R"("1GHz" to "4GHz")"},
           {"cpus = 2", "a riscv64 machine has one CPU"},
           {"machine.m0.cpus = 9\narch = 'amd64'", "from 1 to 8"},
           {"cpu_slice_us = 0", "from 1 to 1000"},
           {"machine.m1.memory = '1GiB'", "no machine \"m1\""},
           {"machine = 3", "such as [machine.m0]"},
           {"machine.m0.off = 'yes'", "true or false"},
           {"machine.m0.off = true", "every machine is off"},
           {"setup = {run = 'x', on = 'm1'}\nmachines = 2\nmachine.m1.off = true", "is off"},
           {"disks = ['1GiB']", "such as {data = "},
           {"disks.data = 10", "a size in quotes"},
           {"disks.data = 'large'", "expected a size from"},
           {"disks.'a b' = '1GiB'", "cannot name a disk"},
           {"machine.m0.disks.data = '1020GiB'", "together"},
           {"zone_latency_us = 100", "from 200 to 1000000"},
           {"date = 'today'", "such as \"2027-01-10\""},
           {"date = '2027-02-30'", "expected a day"},
           {"date = 1999-12-31", "from 2000 to 2099"},
           {"date = 2027", "expected a day"},
           {"link_latency_us = 501", "from 1 to 500"},
           {R"(packages = ["--force"])", "not the name of a Debian package"},
           {"[[setup]]", "run: this key is required"},
           {R"(setup = {run = "x", on = "m1"})", "no machine \"m1\""},
           {R"(files = {from = "absent", to = "/x"})", "no file or folder"},
           {R"(files = {from = "/etc/passwd", to = "/x"})", "inside the environment's folder"},
           {R"(images = "../image.tar")", "inside the environment's folder"},
           {R"(files = {from = ".", to = "x"})", "starts with /"},
           {R"(setup = {run = "x", on = []})", "name a machine"},
           {R"(setup = {run = "x", timeout = "1m30"})", "such as 90"},
           {"base = 'absent'", "kubernetes, minimal, swarm"},
           {"seed = 1\nbase = 'minimal'", "`base` decides this"},
           {"images = {pull = 'alpine'}", "has not been built"},
           {"images = {pull = 'alpine', target = 'a'}", "only with `build`"},
           {"files = {pack = 'a', to = '/a', mode = 644}", "does not go with `pack`"},
           {"images = [3]", "expected a table"}}) {
    const std::string error = Read("\n# A comment\n" + third_line + "\n").status().ToString();
    EXPECT_THAT(error, HasSubstr("environment.toml:3: "));
    EXPECT_THAT(error, HasSubstr(expected));
  }
}

TEST_F(EnvironmentFile, OneThatCouldExhaustAHostIsRefused) {
  EXPECT_THAT(Read(std::string(5_MiB, ' ')).status().ToString(), HasSubstr("bytes"));
  EXPECT_THAT(Read(std::string(10'000, '.')).status().ToString(), HasSubstr("dots"));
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

TEST_F(EnvironmentFile, EachEntryHasTheKeyOfAnEnvironmentThatEndsThere) {
  Write("tree/a", "");
  Write("tree/b", "");
  const std::string files = "files = {from = 'tree', to = '/opt'}\n";
  const std::vector<Step> steps = Read(files + "setup = ['one', 'two']")->steps;
  const auto ends = [&](const std::string& text) {
    return Field(&Step::key, Read(text)->steps.end()[kLastEntry].key.value());
  };
  EXPECT_THAT(steps,
              ElementsAre(ends(""), Field(&Step::key, std::nullopt), ends(files),
                          ends(files + "setup = 'one'"), ends(files + "setup = ['one', 'two']"),
                          Field(&Step::key, Read(files + "setup = ['one', 'two']")->key)));
}

TEST_F(EnvironmentFile, AnOciArchiveGetsAManifestForItsRiscVImage) {
  WriteArchive("App.tar.gz", OciArchive({"amd64", "riscv64"}));
  EXPECT_THAT(Read("images = 'App.tar.gz'")->steps.end()[kLastEntry].command,
              HasSubstr(R"([{"Config":"blobs/x/riscv64-config","Layers":["blobs/x/riscv64-layer"],)"
                        R"("RepoTags":["app:v2"]}])"));
  EXPECT_THAT(Read("images = {from = 'App.tar.gz', name = 'host:5000/web'}")
                  ->steps.end()[kLastEntry]
                  .command,
              HasSubstr(R"("RepoTags":["host:5000/web:latest"])"));
}

TEST_F(EnvironmentFile, TheArchitectureEntersTheKeyAndChoosesTheImage) {
  const Hash unstated = Read("")->key, amd64 = Read("arch = 'amd64'")->key;
  EXPECT_NE(amd64, unstated);
  EXPECT_EQ(ReadEnvironment(folder_, Architecture::kRiscv64)->key, unstated);
  EXPECT_EQ(Read("arch = 'riscv64'")->key, unstated);
  for (const char* name : {"x86_64", "x86-64", "AMD64", "linux/amd64"}) {
    EXPECT_EQ(Read(fmt::format("arch = '{}'", name))->key, amd64) << name;
  }
  for (const char* value : {"'arm64'", "'x86'", "''", "64"}) {
    EXPECT_THAT(Read(fmt::format("\narch = {}", value)).status().ToString(),
                HasSubstr("environment.toml:2: arch: "));
  }

  WriteArchive("app.tar", OciArchive({"amd64", "riscv64"}));
  EXPECT_THAT(Read("arch = 'amd64'\nimages = 'app.tar'")->steps.end()[kLastEntry].command,
              HasSubstr(R"("Config":"blobs/x/amd64-config")"));
}

TEST_F(EnvironmentFile, ImagesGoToContainerdOnlyIfItIsNamedAndDockerIsNot) {
  WriteArchive("app.tar", DockerArchive("riscv64"));
  const Environment alone = Read("images = 'app.tar'\npackages = 'containerd'").value();
  EXPECT_THAT(alone.packages, ElementsAre("containerd"));
  EXPECT_THAT(alone.steps.end()[kLastEntry].command,
              HasSubstr("ctr --namespace k8s.io images import"));
  for (const std::string packages : {"[]", "['containerd', 'docker.io']"}) {
    EXPECT_THAT(Read("images = 'app.tar'\npackages = " + packages)->steps.end()[kLastEntry].command,
                HasSubstr("docker load"));
  }
}

TEST_F(EnvironmentFile, AnImageThatCannotRunIsRefusedWithTheReason) {
  for (const auto& [files, expected] : std::vector<std::pair<Files, std::string>>{
           {DockerArchive("amd64"), "app:1 is for linux/amd64, but machines are linux/riscv64"},
           {OciArchive({"amd64", "arm64"}), "app:v2 is for linux/amd64 and linux/arm64, but"},
           {{{"bin/sh", ""}}, "not `docker export`"},
           {{{"manifest.json", R"([{"Config": "absent"}])"}}, "damaged or incomplete"}}) {
    WriteArchive("app.tar", files);
    const std::string error = Read("\nimages = 'app.tar'").status().ToString();
    EXPECT_THAT(error, HasSubstr("environment.toml:2: app.tar: "));
    EXPECT_THAT(error, HasSubstr(expected));
  }
  Write("app.tar", "some text");
  EXPECT_THAT(Read("images = 'app.tar'").status().ToString(), HasSubstr("not a whole tar archive"));
}

TEST_F(EnvironmentFile, OnlySoMuchOfAnArchivesJsonIsHeld) {
  const auto read_with_six = [&](const std::string& document) {
    Files files = DockerArchive("riscv64");
    for (int i = 0; i < 6; ++i) files[fmt::format("a{}", i)] = std::string(3_MiB, ' ') + document;
    WriteArchive("app.tar.gz", files);
    return Read("images = 'app.tar.gz'").status().ToString();
  };
  EXPECT_THAT(read_with_six(R"({"layers": []})"), HasSubstr("over 16 MiB"));
  EXPECT_EQ(read_with_six(R"({"spdxVersion": "SPDX-2.3"})"), "OK");
}

// Adds the image x:NAME, which no index lists yet.
void AddImage(Files& files, const std::string& name) {
  files["blobs/x/" + name] =
      fmt::format(R"({{"config": {{"digest": "x:{}-c"}}, "layers": null}})", name);
  files["blobs/x/" + name + "-c"] =
      fmt::format(R"({{"architecture": "riscv64", "author": "{}"}})", name);
}

Files OneOciImage(const std::string& name, const std::string& annotations = "null") {
  Files files = {
      {"index.json", fmt::format(R"({{"manifests": [{{"digest": "x:{}", "annotations": {}}}]}})",
                                 name, annotations)}};
  AddImage(files, name);
  return files;
}

TEST_F(EnvironmentFile, RepeatsCountTowardsItsLimits) {
  const auto repeated = [](const std::string& item, int count) {
    std::string list = item;
    while (--count > 0) list += "," + item;
    return "[" + list + "]";
  };
  for (int i = 0; i < 200; ++i) Write(fmt::format("d/{}", i), "");
  const std::string entry = "{from = 'd', to = '/" + std::string(4000, 'a') + "'}";
  EXPECT_THAT(Read("files = " + repeated(entry, 200)).status().ToString(),
              HasSubstr("over 128 MiB"));

  Files files = OneOciImage("a");
  files["index.json"] = R"({"manifests": )" + repeated(R"({"digest": "x:a"})", 100) + "}";
  files["blobs/x/a"] = R"({"config": {"digest": "x:a-c"}, "layers": )" +
                       repeated(R"({"digest": "x:)" + std::string(2000, '0') + "\"}", 100) + "}";
  WriteArchive("app.tgz", files);
  EXPECT_THAT(Read("images = 'app.tgz'").status().ToString(), HasSubstr("over 16 MiB"));
}

TEST_F(EnvironmentFile, ASavedImageWithNoNameGetsThatOfItsFile) {
  Files files = DockerArchive("riscv64");
  files["manifest.json"] = R"([{"Config": "c.json", "RepoTags": null, "Layers": ["l"]}])";
  WriteArchive("app-1.2.tar", files);
  EXPECT_THAT(Read("images = 'app-1.2.tar'").value().steps.end()[kLastEntry].command,
              HasSubstr(R"("RepoTags":["app-1.2:latest"])"));
}

TEST_F(EnvironmentFile, AnOciImageIsNamedByItsAnnotationsAndItsFile) {
  for (const auto& [file, reference, name] : std::vector<std::array<std::string, 3>>{
           {"app-1.2.tar", "", "app-1.2:latest"},
           {"App.v3.oci.tar.gz", "1.0+b5", "app.v3:1.0_b5"},
           {"app (1).tar", "host:5000/a/b", "host:5000/a/b:latest"},
           {"a.tgz", "web:2@sha256:abc", "web:2"}}) {
    WriteArchive(
        file, OneOciImage("a", R"({"org.opencontainers.image.ref.name": ")" + reference + "\"}"));
    EXPECT_THAT(Read("images = '" + file + "'").value().steps.end()[kLastEntry].command,
                HasSubstr(R"("RepoTags":[")" + name + "\"]"));
  }
}

TEST_F(EnvironmentFile, ANameThatDockerWouldRefuseOrTakeAwayIsRefused) {
  WriteArchive("app (1).tar", OneOciImage("a"));
  WriteArchive("app.tar", OneOciImage("a"));
  WriteArchive("app.tgz", OneOciImage("b"));
  const auto outcome = [&](const std::string& images) {
    return Read("machines = 2\nimages = " + images).status().ToString();
  };
  EXPECT_THAT(outcome("'app (1).tar'"), HasSubstr("Give this entry a `name`"));
  EXPECT_THAT(outcome("{from = 'app.tar', name = 'App'}"), HasSubstr("cannot be the name"));
  EXPECT_THAT(outcome("['app.tar', 'app.tgz']"), HasSubstr("app:latest is already the name"));
  EXPECT_EQ(outcome("['app.tar', {from = 'app (1).tar', name = 'app'}]"), "OK");
  EXPECT_EQ(outcome("[{from = 'app.tar', on = 'm0'}, {from = 'app.tgz', on = 'm1'}]"), "OK");
}

TEST_F(EnvironmentFile, WhatIsNoImageInAnOciArchiveIsPassedOver) {
  Files files = {
      {"index.json", R"({"manifests": [
          {"digest": "x:chart", "annotations": {"org.opencontainers.image.ref.name": "chart:1"}},
          {"digest": "x:signature", "annotations": {"org.opencontainers.image.ref.name": "a.sig"}},
          {"digest": "x:list"}, {"digest": "x:first"}, {"digest": "x:absent"}]})"},
      {"blobs/x/list", R"({"manifests": [{"digest": "x:lacking"}, {"digest": "x:first"},
          {"digest": "x:second"}]})"},
      {"blobs/x/lacking", R"({"config": {"digest": "x:absent"}, "layers": []})"},
      {"blobs/x/chart", R"({"config": {"digest": "x:c", "mediaType": "a/chart"}, "layers": []})"},
      {"blobs/x/signature", R"({"config": {"digest": "x:c"},
          "layers": [{"digest": "x:l", "mediaType": "a/signing+json"}]})"},
      {"blobs/x/c", Config("")}};
  AddImage(files, "first");
  AddImage(files, "second");
  WriteArchive("app.tar", files);
  EXPECT_THAT(
      Read("images = {from = 'app.tar', name = 'web'}").value().steps.end()[kLastEntry].command,
      HasSubstr(R"([{"Config":"blobs/x/first-c","Layers":[],"RepoTags":["web:latest"]}])"));
}

TEST_F(EnvironmentFile, AModeIsUnderstoodOrRefused) {
  Write("a", "");
  const auto read = [&](const std::string& mode) {
    return Read("files = {from = 'a', to = '/a', mode = " + mode + "}");
  };
  for (const char* mode : {"755", "'755'", "'0755'", "'0o755'", "0o755", "493"}) {
    EXPECT_EQ(read(mode).value().steps.end()[kLastEntry].mode, 0755) << mode;
  }
  EXPECT_EQ(read("0").value().steps.end()[kLastEntry].mode, 0);
  for (const char* mode : {"400", "420", "4755", "-1", "'rw-'", "'0999'", "6.44", "true"}) {
    EXPECT_THAT(read(mode).status().ToString(), HasSubstr(R"(such as "0644")")) << mode;
  }
}

TEST_F(EnvironmentFile, AFileMayGoIntoAFolderAndATimeoutMayHaveAUnit) {
  Write("a", "");
  const Step step =
      Read("files = {from = 'a', to = '/etc/', timeout = '2m'}").value().steps.end()[kLastEntry];
  EXPECT_EQ(step.target, "/etc/a");
  EXPECT_EQ(step.timeout, std::chrono::minutes(2));
}

TEST_F(EnvironmentFile, IsFoundByNameOrPath) {
  for (const char* name : {"kubernetes", "minimal", "swarm"}) {
    const Environment bundled = ReadEnvironment(FindEnvironment(name).value()).value();
    EXPECT_EQ(bundled.name, name);
    EXPECT_EQ(bundled.config.members_size(), 5);
  }
  Write("environment.toml", "");
  EXPECT_EQ(FindEnvironment(folder_).value(), folder_);
  EXPECT_EQ(FindEnvironment(folder_ / "environment.toml").value(), folder_);
  EXPECT_TRUE(absl::IsNotFound(FindBundledEnvironment(folder_).status()));
  EXPECT_THAT(FindEnvironment("swam").status().ToString(), HasSubstr("minimal, swarm"));
}

}  // namespace
}  // namespace coppice
