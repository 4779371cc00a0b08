// The commands that play tasks. They are part of the Python package, where the tasks are.

#include <optional>
#include <vector>

#include "cli/command_line.h"
#include "cli/run_python.h"

namespace coppice::cli {
namespace {

struct Mcp {
  void Declare(CLI::App& app) {
    declared = &app;
    app.add_option("--task", task, "Offer only this task, and no way to fork or to peek")
        ->type_name("NAME");
    app.add_option("--tasks", modules, "Let the model start this Python module's tasks too")
        ->type_name("MODULE");
    app.add_flag("--looks", looks, "With --task, offer `look`, which leaves no trace");
    AddDuration(app, "--ttl", ttl,
                "How long its clusters outlive it, if it is killed [default: 2m]");
  }

  absl::Status Run(Invocation& invocation) const {
    using Seconds = std::chrono::duration<double>;
    std::vector<std::string> words = {"--dir=" + invocation.Folder().string(), "--task=" + task,
                                      fmt::format("--ttl={}", Seconds(ttl).count()),
                                      std::string("--server-version=") + COPPICE_VERSION};
    for (const std::string& module : modules) words.push_back("--tasks=" + module);
    if (looks) words.emplace_back("--looks");
    // This program's default is for a person at a terminal. The server's own outlasts a restart.
    if (declared->count("--patience") + declared->get_parent()->count("--patience") > 0) {
      words.push_back(fmt::format("--patience={}", Seconds(invocation.patience).count()));
    }
    return RunPython("coppice.mcp", std::move(words));
  }

  const CLI::App* declared = nullptr;
  std::string task;
  std::vector<std::string> modules;
  bool looks = false;
  std::chrono::nanoseconds ttl = std::chrono::minutes(2);
};

// Its own options, and its help, are left to Python.
struct Eval {
  void Declare(CLI::App& declared) {
    app = &declared;
    declared.allow_extras()->set_help_flag();
  }

  absl::Status Run(Invocation& invocation) const {
    std::vector<std::string> words = app->remaining();
    words.push_back("--dir=" + invocation.Folder().string());
    if (invocation.json) words.emplace_back("--json");
    return RunPython("coppice.eval", std::move(words));
  }

  const CLI::App* app = nullptr;
};

struct CheckTask {
  void Declare(CLI::App& app) {
    app.add_option("TASK", tasks, "One or more, such as mytasks:selector")->required();
    app.add_option("-n", count, "How many tasks of a family to check [default: 3]");
    app.add_option("--seed", seed, "The judge's [default: a random one]");
  }

  absl::Status Run(Invocation& invocation) const {
    std::vector<std::string> words = {"--dir=" + invocation.Folder().string(),
                                      fmt::format("-n={}", count)};
    for (const std::string& task : tasks) words.push_back("--task=" + task);
    if (seed) words.push_back(fmt::format("--seed={}", *seed));
    if (invocation.json) words.emplace_back("--json");
    return RunPython("coppice.check_task_command", std::move(words));
  }

  std::vector<std::string> tasks;
  int count = 3;
  std::optional<uint64_t> seed;
};

}  // namespace

void AddModelCommands(CommandLine& line) {
  line.Heading("For models");
  line.Add<CheckTask>("check-task", "Check that a task earns 0 untouched and 1 after its fix");
  line.Add<Eval>("eval", "Run a model over tasks, and keep trajectories that replay exactly");
  line.Add<Mcp>("mcp", "Serve the fleet to a Model Context Protocol client, on stdin and stdout");
}

}  // namespace coppice::cli
