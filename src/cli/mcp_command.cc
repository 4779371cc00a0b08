// `coppice mcp`. The server is part of the Python package, where the tasks are.

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <vector>

#include "base/file.h"
#include "cli/command_line.h"

namespace coppice::cli {
namespace {

struct Mcp {
  void Declare(CLI::App& app) {
    app.add_option("--task", task, "Offer only this task, and no way to fork or to peek")
        ->type_name("NAME");
    AddDuration(app, "--ttl", ttl,
                "How long its clusters outlive it, if it is killed [default: 2m]");
  }

  absl::Status Run(Invocation& invocation) const {
    using Seconds = std::chrono::duration<double>;
    const std::filesystem::path python = ProgramFolder() / "python";
    // -P keeps a folder named coppice, where the client happens to be, from hiding the package.
    std::vector<std::string> words = {
        python,
        "-P",
        "-mcoppice.mcp",
        "--dir=" + invocation.Folder().string(),
        "--task=" + task,
        fmt::format("--ttl={}", Seconds(ttl).count()),
        fmt::format("--patience={}", Seconds(invocation.patience).count()),
        std::string("--server-version=") + COPPICE_VERSION};
    std::vector<char*> argv;
    argv.reserve(words.size() + 1);
    for (std::string& word : words) argv.push_back(word.data());
    argv.push_back(nullptr);
    execv(python.c_str(), argv.data());
    return absl::NotFoundError(
        fmt::format("Cannot run {}: {}. Install the wheel, and run `python -m coppice.mcp`.",
                    python.string(), std::strerror(errno)));
  }

  std::string task;
  std::chrono::nanoseconds ttl = std::chrono::minutes(2);
};

}  // namespace

void AddMcpCommand(CommandLine& line) {
  line.Heading("For models");
  line.Add<Mcp>("mcp", "Serve the fleet to a Model Context Protocol client, on stdin and stdout");
}

}  // namespace coppice::cli
