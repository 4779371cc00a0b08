// Running commands in machines.

#include <fcntl.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <climits>
#include <csignal>

#include "cli/command_line.h"
#include "cli/fed_command.h"
#include "cli/piped_input.h"
#include "cli/remote_task.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

// As timeout(1) has them, so that they stand apart from most commands' own.
constexpr int kTimedOutExitCode = 124;
constexpr int kErrorExitCode = 125;

int ExitCodeOf(const v1::TaskEnd& end) {
  return end.has_error() ? kErrorExitCode : end.timed_out() ? kTimedOutExitCode : end.exit_code();
}

winsize TerminalSize() {
  winsize size{.ws_row = 24, .ws_col = 80};
  ioctl(STDIN_FILENO, TIOCGWINSZ, &size);
  return size;
}

// For its lifetime, every key goes to the guest, Ctrl-C included.
class RawTerminal {
 public:
  RawTerminal() {
    tcgetattr(STDIN_FILENO, &saved_);
    termios raw = saved_;
    cfmakeraw(&raw);
    tcsetattr(STDIN_FILENO, TCSADRAIN, &raw);
  }
  ~RawTerminal() { tcsetattr(STDIN_FILENO, TCSADRAIN, &saved_); }

 private:
  termios saved_{};
};

// Passes this process's signals on to a task. A second one kills the task, whatever it is. A
// raw terminal's keys make no signals, so there even the first means that the user has gone.
// Elsewhere, a hang-up that was being ignored, as under nohup, still is.
SignalWatch RelaySignals(const RemoteTask& task, bool terminal) {
  const bool is_raw = terminal && isatty(STDIN_FILENO);
  struct sigaction hang_up {};
  sigaction(SIGHUP, nullptr, &hang_up);
  const bool outlives_hang_up = !is_raw && hang_up.sa_handler == SIG_IGN;
  const auto relay = [&task, terminal, outlives_hang_up, kill = is_raw](int signal) mutable {
    if (signal == SIGHUP && outlives_hang_up) return;
    if (signal == SIGWINCH) {
      if (terminal) task.Resize(TerminalSize().ws_row, TerminalSize().ws_col).IgnoreError();
    } else if (!task.Signal(std::exchange(kill, true) ? SIGKILL : signal).ok() && !terminal) {
      DieOf(signal);
    }
  };
  return SignalWatch({SIGINT, SIGTERM, SIGHUP, SIGWINCH}, relay);
}

absl::Status Stream(Invocation& invocation, const Client& client, const v1::Target& target,
                    v1::Task task, bool with_input) {
  v1::Task::Command& command = *task.mutable_command();
  if (command.terminal()) {
    command.set_rows(TerminalSize().ws_row);
    command.set_columns(TerminalSize().ws_col);
    const char* kind = std::getenv("TERM");
    command.mutable_env()->insert({"TERM", kind != nullptr ? kind : "xterm"});
  }
  ASSIGN_OR_RETURN(const RemoteTask remote, RemoteTask::Start(client, target, task));
  const SignalWatch relay = RelaySignals(remote, command.terminal());
  std::optional<RawTerminal> raw;
  if (command.terminal() && isatty(STDIN_FILENO)) raw.emplace();
  ASSIGN_OR_RETURN(const v1::TaskEnd end,
                   remote.Join(with_input ? STDIN_FILENO : -1, STDOUT_FILENO, STDERR_FILENO));
  raw.reset();
  if (end.timed_out()) Progress("coppice: The command timed out.");
  invocation.exit_code = ExitCodeOf(end);
  return absl::OkStatus();
}

// With a prefix, every line has it and is ended.
absl::Status PrintLines(const Client& client, int fd, const std::string& prefix,
                        std::string_view text) {
  if (prefix.empty()) return WriteInTime(client, fd, text);
  std::string lines;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    lines.append(prefix).append(line).push_back('\n');
    if (lines.size() < PIPE_BUF && !text.empty()) continue;
    RETURN_IF_ERROR(WriteInTime(client, fd, std::exchange(lines, {})));
  }
  return absl::OkStatus();
}

// Fetches each output that the reply had no room for, and its command's real end.
absl::Status FetchLargeOutputs(const Client& client, v1::ExecReply& reply) {
  for (v1::ExecReply::Result& result : *reply.mutable_results()) {
    if (result.receive_task_id() == 0) continue;
    v1::ReceiveRequest request;
    *request.mutable_target() = result.target();
    request.set_task_id(result.receive_task_id());
    for (result.clear_end(); !result.has_end();) {
      request.set_stdout_offset(result.stdout().size());
      request.set_stderr_offset(result.stderr().size());
      const auto page = client.ThroughGrace().Call(&Stub::Receive, request);
      if (absl::IsDeadlineExceeded(page.status())) {  // The other machines' results stand.
        v1::Error& error = *result.mutable_end()->mutable_error();
        error.set_reason(v1::Error::DEADLINE_EXCEEDED);
        error.set_message(std::string(page.status().message()));
        break;
      }
      RETURN_IF_ERROR(page.status());
      result.mutable_stdout()->append(page->stdout());
      result.mutable_stderr()->append(page->stderr());
      if (page->has_end()) *result.mutable_end() = page->end();
    }
  }
  return absl::OkStatus();
}

struct Exec {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine, "A name such as m0, or `all`")->required();
    // From the command's first word on, all are its own, even with no `--`. CLI11 calls a
    // positional's check as it meets the word.
    const auto end_options = [&app](const std::string&) {
      app.positionals_at_end();
      return std::string();
    };
    app.validate_positionals()
        ->add_option("COMMAND", words, "After the options. A single word goes to `sh -c`")
        ->required()
        ->check(end_options);
    AddDuration(app, "--timeout", timeout, "Kill it after this much guest time");
    AddDeadline(app, deadline);
    AddLabels(app, "-e,--env", variables, "May be repeated")->type_name("NAME=VALUE");
    app.add_option("-w,--cwd", cwd, "The folder to run it in");
    app.add_option("-u,--user", user, "A name or a number [default: root]")
        ->type_name("USER[:GROUP]");
    app.add_flag("-t,--tty", terminal, "Give it a terminal");
    app.add_flag("-i,--stdin", with_input,
                 "Pass stdin on, even if it is a terminal or is slow to begin");
    app.add_flag("-n,--no-stdin", without_input, "Give it no stdin, and leave that unread");
  }

  v1::Task Task() const {
    v1::Task task;
    task.set_timeout_ns(timeout.count());
    v1::Task::Command& command = *task.mutable_command();
    if (words.size() == 1) *command.mutable_argv() = {kShell.begin(), kShell.end()};
    for (const std::string& word : words) command.add_argv(word);
    command.mutable_env()->insert(variables.begin(), variables.end());
    command.set_cwd(cwd);
    command.set_user(user);
    command.set_terminal(terminal);
    return task;
  }

  absl::Status Run(Invocation& invocation) const {
    invocation.error_exit_code = kErrorExitCode;
    for (const std::string& word : words) RETURN_IF_ERROR(CheckUtf8(word));
    for (const auto& [name, value] : variables)
      RETURN_IF_ERROR(CheckUtf8(fmt::format("{}={}", name, value)));
    RETURN_IF_ERROR(CheckUtf8(cwd));
    RETURN_IF_ERROR(CheckUtf8(user));
    if (machine.empty()) {  // To the API that would mean all.
      return absl::InvalidArgumentError("the machine's name is empty. Give a name, or `all`");
    }
    ASSIGN_OR_RETURN(const Client unlimited, invocation.Connect());
    const Client client = unlimited.Within(deadline);
    ASSIGN_OR_RETURN(const v1::Cluster found, client.Find(cluster));
    const bool on_all = machine == "all" && std::ranges::count(found.machines(), machine) == 0;
    v1::Target target;
    target.set_cluster(found.id());
    if (!on_all) target.set_machine(machine);
    // A stream is several inputs, whose timing would make stepped siblings differ.
    const bool is_interactive = terminal && !without_input && isatty(STDIN_FILENO);
    if (!on_all && !invocation.json && (found.clock() != v1::CLOCK_STEPPED || is_interactive)) {
      // In place of a terminal, nohup gives a stdin that cannot be read.
      const bool is_readable = (fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) != O_WRONLY;
      const bool by_default = is_readable && (terminal || !isatty(STDIN_FILENO));
      return Stream(invocation, client, target, Task(),
                    !without_input && (with_input || by_default));
    }
    InputWay way = without_input ? InputWay::kNone : InputWay::kWhole;
    if (!without_input && !with_input) {
      ASSIGN_OR_RETURN(way, ChooseInputWay(client, found.clock(), deadline));
    }
    ASSIGN_OR_RETURN(const v1::ExecReply reply,
                     way == InputWay::kAsItComes
                         ? RunWhileFeeding(client, found, on_all)
                         : RunWhole(client, target, way == InputWay::kWhole));
    return Report(invocation, client, reply, on_all);
  }

  absl::StatusOr<v1::ExecReply> RunWhileFeeding(const Client& client, const v1::Cluster& found,
                                                bool on_all) const {
    std::vector<v1::Target> targets(on_all ? found.machines_size() : 1);
    for (int i = 0; v1::Target & target : targets) {
      target.set_cluster(found.id());
      target.set_machine(on_all ? found.machines(i++) : machine);
    }
    const Interruption interruption;
    return ExecWhileFeeding(client.Until(interruption.token()), targets, Task(), STDIN_FILENO);
  }

  absl::StatusOr<v1::ExecReply> RunWhole(const Client& client, const v1::Target& target,
                                         bool takes_input) const {
    v1::ExecRequest request;
    *request.add_targets() = target;
    *request.mutable_task() = Task();
    if (takes_input) {
      ASSIGN_OR_RETURN(*request.mutable_stdin(), ReadWholeStdin(client, !with_input));
      if (terminal) *request.mutable_stdin() += EndOfLineForTerminal(request.stdin());
    }
    ASSIGN_OR_RETURN(v1::ExecReply reply, [&] {
      const Interruption interruption;
      return client.Until(interruption.token()).Call(&Stub::Exec, request);
    }());
    RETURN_IF_ERROR(FetchLargeOutputs(client, reply));
    return reply;
  }

  static absl::Status Report(Invocation& invocation, const Client& client,
                             const v1::ExecReply& reply, bool on_all) {
    const Client printing = client.ThroughGrace();  // The reply may have come at the deadline.
    Json report = Json::array();
    for (const v1::ExecReply::Result& result : reply.results()) {
      const v1::TaskEnd& end = result.end();
      if (invocation.exit_code == 0) invocation.exit_code = ExitCodeOf(end);
      Json& entry = report.emplace_back(ToJson(result.target()));
      entry.update(ToJson(end));
      entry.update({{"stdout", result.stdout()}, {"stderr", result.stderr()}});
      if (invocation.json) continue;
      const std::string prefix = on_all ? result.target().machine() + ": " : "";
      RETURN_IF_ERROR(PrintLines(printing, STDOUT_FILENO, prefix, result.stdout()));
      RETURN_IF_ERROR(PrintLines(printing, STDERR_FILENO, prefix, result.stderr()));
      if (end.has_error()) Progress("coppice: " + prefix + end.error().message());
      if (end.timed_out()) Progress("coppice: " + prefix + "The command timed out.");
    }
    if (!invocation.json) return absl::OkStatus();
    return WriteInTime(printing, STDOUT_FILENO, Dump(on_all ? report : report[0]));
  }

  static constexpr std::array kShell = {"sh", "-c"};

  std::string cluster;
  std::string machine;
  std::vector<std::string> words;
  std::chrono::nanoseconds timeout{};
  std::chrono::nanoseconds deadline{};
  Labels variables;
  std::string cwd;
  std::string user;
  bool terminal = false;
  bool with_input = false;
  bool without_input = false;
};

struct Shell {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine, "[default: the first]");
  }

  absl::Status Run(Invocation& invocation) const {
    invocation.error_exit_code = kErrorExitCode;
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::Target target, client.Target(cluster, machine));
    v1::Task task;
    for (const char* word : {"bash", "--login"}) task.mutable_command()->add_argv(word);
    task.mutable_command()->set_terminal(isatty(STDIN_FILENO));
    RETURN_IF_ERROR(Stream(invocation, client, target, task, true));
    invocation.Report({{"exit_code", invocation.exit_code}}, "");
    return absl::OkStatus();
  }

  std::string cluster;
  std::string machine;
};

}  // namespace

void AddTaskCommands(CommandLine& line) {
  line.Heading("Inside machines");
  line.Add<Exec>("exec", "Run a command, and exit as it does");
  line.Add<Shell>("shell", "Open a shell. If it hangs, type Enter ~ .");
}

}  // namespace coppice::cli
