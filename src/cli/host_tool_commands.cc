// `coppice kubeconfig` and `coppice docker-host`. The Python package keeps the cluster's pace.

#include "cli/command_line.h"
#include "cli/run_python.h"

namespace coppice::cli {
namespace {

struct HostTool {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("COMMAND", command,
                   fmt::format("After --, a program to run here with {} set. With none, this "
                               "prints that value, and keeps it working until Ctrl-C",
                               variable));
    app.add_option("-m,--machine", machine, "One on which the tool works [default: the first]");
    app.add_flag("--host-date", host_date, "First move the guests' clocks to this machine's date");
    AddDuration(app, "--max-lag", max_lag,
                "Fail if the cluster falls further behind while COMMAND runs [default: 30s]");
  }

  absl::Status Run(Invocation& invocation) const {
    invocation.error_exit_code = 125;
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const std::string id, client.Resolve(cluster));
    std::vector<std::string> words = {
        "--dir=" + invocation.Folder().string(), "--cluster=" + id, "--variable=" + variable,
        "--machine=" + machine,
        fmt::format("--max-lag={}", std::chrono::duration<double>(max_lag).count())};
    // The prefix keeps Python's parser from dropping a word that is "--".
    for (const std::string& word : command) words.push_back("--word=:" + word);
    if (host_date) words.emplace_back("--host-date");
    if (invocation.json) words.emplace_back("--json");
    return RunPython("coppice.host_tool_command", std::move(words));
  }

  std::string variable;
  std::string cluster = {};
  std::string machine = {};
  std::vector<std::string> command = {};
  // Gain: an oracle that compares the guests' times with this machine's gets a true verdict. Off
  // because tokens and certificates can expire in the jump. Turn it on only for such an oracle
  // (journal/tools-on-the-host.md).
  bool host_date = false;
  std::chrono::nanoseconds max_lag = std::chrono::seconds(30);
};

}  // namespace

void AddHostToolCommands(CommandLine& line) {
  line.Add<HostTool>("kubeconfig", "Drive a cluster with this machine's kubectl, helm or tests",
                     {.variable = "KUBECONFIG"});
  line.Add<HostTool>("docker-host", "Drive a cluster with this machine's docker",
                     {.variable = "DOCKER_HOST"});
}

}  // namespace coppice::cli
