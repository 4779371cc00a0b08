#include "cli/command_line.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <poll.h>

#include <cmath>
#include <csignal>
#include <cstdlib>

#include "base/duration.h"
#include "base/size.h"
#include "cli/signals.h"
#include "cli/suggestions.h"

namespace coppice::cli {

namespace fs = std::filesystem;

namespace {

constexpr int kUsageExitCode = 2;

// CLI11 takes a word such as "[a,b]" for a list, and splits it. This prefix hides that form.
constexpr char kShield[] = "\1";

std::string Shielded(const std::string& word) {
  return word.starts_with('[') || word.starts_with(kShield) ? kShield + word : word;
}

// CLI11 would take "010" for octal, "true" for 1, nothing for 0, and -1 for the largest unsigned.
template <typename Integer>
std::string InPlainDigits(const std::string& text) {
  if (Integer number = 0; absl::SimpleAtoi(text, &number)) return std::to_string(number);
  throw CLI::ValidationError(fmt::format("'{}' is not a whole number{}", text,
                                         std::is_signed_v<Integer> ? "" : ", 0 or more"));
}

std::string CheckFinite(const std::string& text) {
  double number = 0;
  if (absl::SimpleAtod(text, &number) && std::isfinite(number)) return "";
  return fmt::format("'{}' is not a number such as 0.5", text);
}

void TakeValuesAsWritten(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT")) option->transform(InPlainDigits<int64_t>);
    if (type.starts_with("UINT")) option->transform(InPlainDigits<uint64_t>);
    if (type.starts_with("FLOAT")) option->check(CheckFinite);
    option->transform([](std::string word) { return word.erase(0, word.starts_with(kShield)); });
  }
  for (CLI::App* command : app.get_subcommands({})) TakeValuesAsWritten(*command);
}

bool HasRoomSoon(std::FILE* stream) {
  pollfd watched{fileno(stream), POLLOUT};
  return poll(&watched, 1, /*milliseconds=*/1000) != 0;
}

}  // namespace

fs::path Invocation::Folder() const {
  if (!dir.empty()) return fs::absolute(dir);
  for (const auto& [variable, below] : {std::pair{"COPPICE_DIR", ""},
                                        {"XDG_STATE_HOME", "/coppice"},
                                        {"HOME", "/.local/state/coppice"}}) {
    const char* value = std::getenv(variable);
    if (value != nullptr && *value != '\0') return fs::absolute(std::string(value) + below);
  }
  return fs::absolute(".coppice");
}

void Invocation::Report(const Json& value, const std::string& text) const {
  Print(stdout, json ? Dump(value) : text);
}

CommandLine::CommandLine()
    : app_("Forks running clusters of virtual machines into exact siblings.", "coppice") {
  app_.set_version_flag("--version", "coppice " COPPICE_VERSION);
  app_.require_subcommand(0, 1);
  app_.footer("`coppice COMMAND --help` says more. Begin with `coppice up`.");
  AddCommonOptions(app_);
}

void CommandLine::AddCommonOptions(CLI::App& app) {
  if (&app != &app_) app.footer("");
  app.add_flag("--json", invocation_.json, "Print JSON");
  if (app.get_option_no_throw("--dir") != nullptr) return;
  app.add_option("--dir", invocation_.dir, "The fleet's folder [default: $COPPICE_DIR]")
      ->type_name("DIR");
  AddDuration(app, "--patience", invocation_.patience,
              "How long to retry while the fleet is out of reach [default: 10s]");
}

void CommandLine::ReportError(const absl::Status& status) const {
  const std::string message(status.message());
  // The deadline may have passed just because nobody reads a stream.
  const bool is_late = ReasonOf(status) == "DEADLINE_EXCEEDED";
  if (invocation_.json && (!is_late || HasRoomSoon(stdout))) {
    invocation_.Report({{"error", {{"reason", ReasonOf(status)}, {"message", message}}}}, "");
  }
  if (is_late && !HasRoomSoon(stderr)) return;
  Print(stderr, "coppice: " + Printable(message) + (message.ends_with('\n') ? "" : "\n"));
}

std::string CommandLine::Explain(const CLI::ParseError& error) const {
  if (const std::vector<CLI::App*> chosen = app_.get_subcommands(); !chosen.empty()) {
    const CLI::App& command = *chosen.front();
    const auto code = static_cast<CLI::ExitCodes>(error.get_exit_code());
    const bool misshapen =
        (code == CLI::ExitCodes::RequiredError || code == CLI::ExitCodes::ExtrasError) &&
        !command.get_options(&CLI::Option::get_positional).empty();
    return fmt::format("{}. {}See `coppice {} --help`.", error.what(),
                       misshapen ? fmt::format("The form is `{}`. ", Synopsis(command)) : "",
                       command.get_name());
  }
  const std::vector<std::string> unknown = app_.remaining();
  if (unknown.empty() || unknown.front().starts_with('-')) {
    return fmt::format("{}. See `coppice --help`.", error.what());
  }
  const std::string likely = LikelyCommand(app_, unknown.front());
  return fmt::format("There is no command '{}'. {}`coppice --help` lists them.", unknown.front(),
                     likely.empty() ? "" : fmt::format("Did you mean `coppice {}`? ", likely));
}

int CommandLine::Run(int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  if (!words.empty() && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  std::ranges::transform(words, words.begin(), Shielded);
  TakeValuesAsWritten(app_);
  try {
    app_.parse(std::vector(words.rbegin(), words.rend()));
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return app_.exit(error) == 0 && CheckOutput().ok() ? 0 : 1;
    // The parse may have stopped before it came to the flag.
    invocation_.json = std::ranges::find(words, "--json") < std::ranges::find(words, "--");
    ReportError(absl::InvalidArgumentError(absl::StrReplaceAll(Explain(error), {{kShield, ""}})));
    return kUsageExitCode;
  }
  if (app_.get_subcommands().empty()) {
    Print(stderr, app_.help());
    if (invocation_.json) ReportError(absl::InvalidArgumentError("Name a command."));
    return kUsageExitCode;
  }
  absl::Status status = commands_.at(app_.get_subcommands().front())(invocation_);
  status.Update(CheckOutput());
  if (status.ok()) return invocation_.exit_code;
  ReportError(status);
  // A shell stops its script only if the command that was interrupted died of it.
  if (absl::IsCancelled(status)) DieOf(SIGINT);
  return invocation_.error_exit_code;
}

CLI::Option* AddDuration(CLI::App& app, const std::string& name, std::chrono::nanoseconds& value,
                         const std::string& description) {
  const auto parse = [name, &value](const std::string& text) {
    const absl::StatusOr<std::chrono::nanoseconds> duration = ParseDuration(text);
    if (!duration.ok()) throw CLI::ValidationError(name, std::string(duration.status().message()));
    value = *duration;
  };
  return app.add_option_function<std::string>(name, parse, description)->type_name("DURATION");
}

CLI::Option* AddDeadline(CLI::App& app, std::chrono::nanoseconds& value) {
  return AddDuration(app, "--deadline", value, "End it, and fail, after this much wall time");
}

CLI::Option* AddSize(CLI::App& app, const std::string& name, uint64_t& bytes,
                     const std::string& description) {
  const auto parse = [name, &bytes](const std::string& text) {
    const absl::StatusOr<uint64_t> size = ParseSize(text);
    if (!size.ok()) throw CLI::ValidationError(name, std::string(size.status().message()));
    bytes = *size;
  };
  return app.add_option_function<std::string>(name, parse, description)->type_name("SIZE");
}

CLI::Option* AddLabels(CLI::App& app, const std::string& name, Labels& labels,
                       const std::string& description) {
  const auto parse = [name, &labels](const std::vector<std::string>& pairs) {
    for (const std::string& pair : pairs) {
      const size_t equals = pair.find('=');
      if (equals == 0 || equals == std::string::npos) {
        throw CLI::ValidationError(name, "'" + pair + "' is not KEY=VALUE");
      }
      labels[pair.substr(0, equals)] = pair.substr(equals + 1);
    }
  };
  return app.add_option_function<std::vector<std::string>>(name, parse, description)
      ->type_name("KEY=VALUE")
      ->allow_extra_args(!name.starts_with('-'));
}

uint64_t ToMicroseconds(std::chrono::nanoseconds duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

}  // namespace coppice::cli
