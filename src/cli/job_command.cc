// `coppice job`, a fleet for the length of a batch job. The Python package does the work.

#include "base/file.h"
#include "cli/command_line.h"
#include "cli/local_fleet.h"
#include "cli/run_python.h"

namespace coppice::cli {
namespace {

double Seconds(std::chrono::nanoseconds duration) {
  return std::chrono::duration<double>(duration).count();
}

struct Job {
  void Declare(CLI::App& app) {
    app.add_option("--shared", shared, "A folder that every node sees, and that outlasts the job")
        ->required()
        ->type_name("DIR");
    app.add_option("--scratch", scratch, "A folder on each node's own disk")
        ->required()
        ->type_name("DIR");
    AddSize(app, "--memory", memory_bytes,
            "Each host's budget [default: half of its task's share of the job's memory]");
    AddDuration(app, "--save-every", save_every,
                "How often to save the protected clusters [default: 10m]");
    AddDuration(app, "--reserve", reserve,
                "Stop the command this long before the job's time ends, to save [default: 5m, or "
                "a quarter of a short job]");
    app.add_option("--address", address,
                   "What other nodes call this one [default: its name, or loopback on one node]");
    app.add_option("--ports", ports, "Listen only on these [default: 20000-29999]")
        ->delimiter('-')
        ->type_name("FIRST-LAST");
    // Off by default, for the reason that `restore` gives.
    app.add_flag("--salvage", salvage, "Go on from what is whole of a damaged or partial save");
    app.add_option("COMMAND", command, "What the first task runs, after `--`")->required();
  }

  absl::Status Run(Invocation&) const {
    if (save_every <= std::chrono::nanoseconds(0)) {
      return absl::InvalidArgumentError("--save-every must be more than 0.");
    }
    const char* python_path = std::getenv("PYTHONPATH");  // Before bin/python adds to it.
    const Json options = {
        {"shared", std::filesystem::absolute(shared).string()},
        {"scratch", std::filesystem::absolute(scratch).string()},
        {"memory_bytes", memory_bytes},
        {"machine_memory_bytes", MachineMemoryBytes()},
        {"save_every_seconds", Seconds(save_every)},
        {"reserve_seconds", Seconds(reserve)},
        {"address", address},
        {"first_port", ports.first},
        {"last_port", ports.second},
        {"salvage", salvage},
        {"python_path", python_path != nullptr ? python_path : ""},
        {"cache", CacheFolder().string()},
    };
    std::vector<std::string> words = command;
    words.insert(words.begin(), Dump(options));
    return RunPython("coppice.job", std::move(words));
  }

  std::string shared;
  std::string scratch;
  uint64_t memory_bytes = 0;
  std::chrono::nanoseconds save_every = std::chrono::minutes(10);
  std::chrono::nanoseconds reserve{0};
  std::string address;
  // Below the ports that Linux gives to outgoing connections.
  std::pair<uint16_t, uint16_t> ports = {20000, 29999};
  bool salvage = false;
  std::vector<std::string> command;
};

}  // namespace

void AddJobCommand(CommandLine& line) {
  line.Add<Job>("job", "Run a command with a fleet of its own, inside a Slurm job");
}

}  // namespace coppice::cli
