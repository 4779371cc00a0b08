// `coppice mcp` and `coppice eval`. Both are part of the Python package, where the tasks are.

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <vector>

#include "base/file.h"
#include "cli/command_line.h"

namespace coppice::cli {
namespace {

// Returns only if it fails.
absl::Status RunPython(const std::string& module, std::vector<std::string> words) {
  const std::filesystem::path python = ProgramFolder() / "python";
  // -P keeps a folder named coppice, where the user happens to be, from hiding the package.
  words.insert(words.begin(), {python, "-P", "-m" + module});
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  execv(python.c_str(), argv.data());
  return absl::NotFoundError(
      fmt::format("Cannot run {}: {}. Install the wheel, and run `python -m {}`.", python.string(),
                  std::strerror(errno), module));
}

struct Mcp {
  void Declare(CLI::App& app) {
    declared = &app;
    app.add_option("--task", task, "Offer only this task, and no way to fork or to peek")
        ->type_name("NAME");
    app.add_option("--tasks", modules, "Let the model start this Python module's tasks too")
        ->type_name("MODULE");
    AddDuration(app, "--ttl", ttl,
                "How long its clusters outlive it, if it is killed [default: 2m]");
  }

  absl::Status Run(Invocation& invocation) const {
    using Seconds = std::chrono::duration<double>;
    std::vector<std::string> words = {"--dir=" + invocation.Folder().string(), "--task=" + task,
                                      fmt::format("--ttl={}", Seconds(ttl).count()),
                                      std::string("--server-version=") + COPPICE_VERSION};
    for (const std::string& module : modules) words.push_back("--tasks=" + module);
    // This program's default is for a person at a terminal. The server's own outlasts a restart.
    if (declared->count("--patience") + declared->get_parent()->count("--patience") > 0) {
      words.push_back(fmt::format("--patience={}", Seconds(invocation.patience).count()));
    }
    return RunPython("coppice.mcp", std::move(words));
  }

  const CLI::App* declared = nullptr;
  std::string task;
  std::vector<std::string> modules;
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

}  // namespace

void AddModelCommands(CommandLine& line) {
  line.Heading("For models");
  line.Add<Eval>("eval", "Run a model over tasks, and keep trajectories that replay exactly");
  line.Add<Mcp>("mcp", "Serve the fleet to a Model Context Protocol client, on stdin and stdout");
}

}  // namespace coppice::cli
