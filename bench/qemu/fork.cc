// Forks an environment on stock QEMU, with every advantage that we know how to give it:
//
//   - memory is in shared files, which the copies map privately, so only device state is migrated;
//   - disks are qcow2 overlays;
//   - every copy's process is started beforehand, off the clock;
//   - the parent never runs again, and nothing is made durable.
//
// It is ready when every machine of every copy can run, and usable when each has answered a
// command. QEMU can save a stopped parent only once, so every fork is charged that one saving.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <nlohmann/json.hpp>
#include <random>

#include "cluster/cut.h"
#include "environment/set_up.h"
#include "image/image.h"
#include "protocol/identity.h"
#include "qemu/switch.h"
#include "stopwatch.h"

namespace coppice::qemu {
namespace {

using fmt::format;

struct Options {
  std::string environment = "swarm", architecture = "riscv64";
  int group = 48, forks = 3, idle_seconds = 20;
  std::vector<std::string> commands = {"docker node ls", "docker run --rm web:1 true"};
};

struct Cluster {
  explicit Cluster(int members) : network(members) {}

  Switch network;
  std::deque<Guest> members;
};

class Trial {
 public:
  explicit Trial(Environment environment)
      : environment_(std::move(environment)),
        image_(BuildImage({environment_.packages, ArchitectureOf(environment_.config)}).value()) {}

  void SetUpParent() {
    for (int i = 0; i < size(); ++i) {
      CopyDisk(image_, File("disk", i), environment_.config.members(i).disk_bytes());
      Guest::Options options = OptionsFor(parent_, i);
      options.memory_file = File("memory", i) + ",share=on";
      options.drive = "format=raw,file.locking=off,file=" + File("disk", i);
      ShareMemory(parent_.members.emplace_back(std::move(options)));
    }
    for (Guest& member : parent_.members) member.AwaitAgent();
    const auto progress = [](const std::string& step) { fmt::print(stderr, "{}\n", step); };
    const auto run = [this](const std::vector<Input>& inputs) { return RunInParent(inputs); };
    if (const absl::Status status = SetUp(environment_, run, progress); !status.ok()) {
      throw std::runtime_error(std::string(status.message()));
    }
    for (Guest& member : parent_.members)
      Check(member.Wait(Start(member, {"sh", "-c", "echo " + mark_ + " >/run/mark"})), "");
  }

  void StartCopies(int count) {
    copies_.clear();
    for (int c = 0; c < count; ++c) {
      Cluster& copy = copies_.emplace_back(size());
      for (int i = 0; i < size(); ++i) {
        const std::string overlay = File(format("overlay-{}", c), i);
        RunTool({"qemu-img", "create", "-fqcow2", "-Fraw", "-b", File("disk", i), overlay});
        Guest::Options options = OptionsFor(copy, i);
        options.memory_file = File("memory", i) + ",share=off";
        options.drive = "format=qcow2,file=" + overlay;
        options.incoming = true;
        ShareMemory(copy.members.emplace_back(std::move(options)));
      }
    }
    ForEachCopy([](Guest& guest, int) { guest.AwaitAnswers(); });
  }

  void SaveParent() {
    for (Guest& member : parent_.members) member.Tell("stop");
    for (int i = 0; i < size(); ++i) parent_.members[i].Tell("migrate", State(i));
    for (Guest& member : parent_.members) member.AwaitMigration();
  }

  void LoadCopies() {
    ForEachCopy([&](Guest& guest, int i) { guest.Tell("migrate-incoming", State(i)); });
    ForEachCopy([](Guest& guest, int) { guest.AwaitMigration(); });
  }

  void Resume() {
    ForEachCopy([&](Guest& guest, int i) {
      guest.agent() = parent_.members[i].agent();
      guest.Tell("cont");
    });
  }

  // Runs a command on every machine of every copy at once.
  void RunInCopies(const std::vector<std::string>& command, const std::string& expected) {
    std::deque<uint64_t> ids;
    ForEachCopy([&](Guest& guest, int) { ids.push_back(Start(guest, command)); });
    ForEachCopy([&](Guest& guest, int) {
      Check(guest.Wait(ids.front()), expected);
      ids.pop_front();
    });
  }

  void RunInFirstMachine(const std::string& script) {
    Guest& guest = copies_.front().members.front();
    Check(guest.Wait(Start(guest, {"sh", "-c", script + " >/dev/null"})), "");
  }

  // A copy with stale memory or dead timers would make the figures meaningless.
  void CheckCopies() { RunInCopies({"sh", "-c", "sleep 0.1; cat /run/mark"}, mark_ + "\n"); }

  double CpuSecondsOfCopies() {
    double seconds = 0;
    ForEachCopy([&](Guest& guest, int) { seconds += guest.CpuSeconds(); });
    return seconds;
  }

  uint64_t PrivateBytesPerCopy() {
    uint64_t bytes = 0;
    ForEachCopy([&](Guest& guest, int) { bytes += guest.MemoryBytes("Anonymous"); });
    return bytes / copies_.size();
  }

 private:
  int size() const { return environment_.config.members_size(); }
  std::string File(const std::string& kind, int member) const {
    return scratch_ / format("{}-{}", kind, member);
  }
  nlohmann::json State(int member) const { return {{"uri", "file:" + File("state", member)}}; }

  Guest::Options OptionsFor(Cluster& cluster, int member) const {
    protocol::Identity identity = {.members = {}, .index = static_cast<size_t>(member)};
    for (const auto& each : environment_.config.members()) identity.members.push_back(each.name());
    return {.image = image_,
            .kernel_arguments =
                protocol::KernelArguments(identity) + " " + environment_.config.kernel_arguments(),
            .memory_bytes = environment_.config.members(member).memory_bytes(),
            .member = member,
            .cable = cluster.network.TakeCable(member),
            .architecture = ArchitectureOf(environment_.config)};
  }

  static void ShareMemory(Guest& guest) {
    guest.Tell("migrate-set-capabilities", R"({"capabilities": [
        {"capability": "x-ignore-shared", "state": true}, {"capability": "events", "state": true}
    ]})"_json);
  }

  template <typename Visit>
  void ForEachCopy(Visit visit) {
    for (Cluster& copy : copies_) {
      for (int i = 0; i < size(); ++i) visit(copy.members[i], i);
    }
  }

  static uint64_t Start(Guest& guest, std::vector<std::string> arguments) {
    const protocol::Command command = {.arguments = std::move(arguments)};
    const uint64_t id = guest.agent().Open(protocol::Type::kExec, protocol::Encode(command));
    guest.Flush();
    return id;
  }

  static void Check(const Reply& reply, const std::string& expected) {
    if (reply.exit_code() == 0 && reply.output == expected) return;
    throw std::runtime_error("a wrong answer: " + reply.output + reply.error);
  }

  // Timeouts are left out, since they are in our guests' time, which is slower than the wall's.
  std::vector<CommandResult> RunInParent(const std::vector<Input>& inputs) {
    std::vector<uint64_t> ids;
    for (const Input& input : inputs) {
      Guest& guest = parent_.members[input.machine()];
      const Input::Start& start = input.start();
      if (start.has_run()) {
        ids.push_back(
            Start(guest, {start.run().arguments().begin(), start.run().arguments().end()}));
      } else {
        const protocol::FileTarget target = {start.write_file().path(), start.write_file().mode()};
        ids.push_back(guest.agent().Open(protocol::Type::kWriteFile, protocol::Encode(target)));
        guest.agent().Write(ids.back(), start.input(), /*last=*/true);
      }
    }
    std::vector<CommandResult> results(inputs.size());
    for (size_t i = 0; i < inputs.size(); ++i) {
      const Reply reply = parent_.members[inputs[i].machine()].Wait(ids[i]);
      results[i].output = reply.output + reply.error;
      results[i].ended.set_exit_code(reply.exit_code());
    }
    return results;
  }

  const Environment environment_;
  const std::filesystem::path image_;
  const std::string mark_ = std::to_string(std::random_device()());
  const Scratch scratch_;
  Cluster parent_{size()};
  std::deque<Cluster> copies_;
};

void Measure(const Options& options) {
  Trial trial(ReadEnvironment(FindEnvironment(options.environment).value(),
                              ParseArchitecture(options.architecture).value())
                  .value());
  Stopwatch stopwatch;
  trial.SetUpParent();
  fmt::print("{} on QEMU: set up in {:.1f} s\n", options.environment, stopwatch.Lap());
  trial.SaveParent();
  const double saved = stopwatch.Lap();

  for (const std::string& command : options.commands) {
    fmt::print("`{}` in a fresh fork of one (s):", command);
    for (int i = 0; i < options.forks; ++i) {
      trial.StartCopies(1);
      trial.LoadCopies();
      trial.Resume();
      stopwatch.Lap();
      const double cpu_seconds = trial.CpuSecondsOfCopies();
      trial.RunInFirstMachine(command);
      fmt::print(" {:.3f} ({:.3f} of CPU)", stopwatch.Lap(),
                 trial.CpuSecondsOfCopies() - cpu_seconds);
    }
    fmt::print("\n");
  }

  for (int i = 0; i < options.forks; ++i) {
    trial.StartCopies(options.group);
    stopwatch.Lap();
    trial.LoadCopies();
    const double ready = saved + stopwatch.Lap();
    trial.Resume();
    trial.RunInCopies({"/bin/true"}, "");
    const double usable = ready + stopwatch.Lap();
    trial.CheckCopies();
    std::this_thread::sleep_for(std::chrono::seconds(options.idle_seconds));
    fmt::print("{} copies: ready {:.3f} s, usable {:.3f} s, {} MiB private a copy {} s later\n",
               options.group, ready, usable, trial.PrivateBytesPerCopy() / 1_MiB,
               options.idle_seconds);
    fflush(stdout);
  }
}

}  // namespace
}  // namespace coppice::qemu

int main(int argc, char** argv) {
  coppice::qemu::Options options;
  CLI::App app("Times a fork of an environment on stock QEMU, at its best.");
  app.add_option("commands", options.commands, "For sh; each runs in forks of its own");
  app.add_option("--forks", options.forks)->capture_default_str();
  app.add_option("--environment", options.environment)->capture_default_str();
  app.add_option("--arch", options.architecture)->check(CLI::IsMember({"amd64", "riscv64"}));
  app.add_option("--group", options.group, "Copies in the fork")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--idle", options.idle_seconds, "Seconds before memory is measured")
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  rlimit files = {};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  try {
    coppice::qemu::Measure(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
