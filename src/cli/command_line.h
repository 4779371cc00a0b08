#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/status.h"
#include "cli/client.h"
#include "cli/output.h"

namespace coppice::cli {

// What every command is given.
class Invocation {
 public:
  // The fleet's folder: --dir, or $COPPICE_DIR, or one in the user's state folder.
  std::filesystem::path Folder() const;
  absl::StatusOr<Client> Connect() const { return Client::Open(Folder(), patience); }

  // Prints `value` under --json, and otherwise `text`.
  void Report(const Json& value, const std::string& text) const;

  std::string dir;
  bool json = false;
  std::chrono::nanoseconds patience = std::chrono::seconds(10);
  int exit_code = 0;        // If the command returns OK.
  int error_exit_code = 1;  // If it does not.
};

// The `coppice` command. Each subcommand is a struct whose fields are its arguments:
//
//   void Declare(CLI::App&);            // Binds them.
//   absl::Status Run(Invocation&);
class CommandLine {
 public:
  CommandLine();

  // Later commands are listed under this heading.
  void Heading(std::string heading) { heading_ = std::move(heading); }

  template <typename Command>
  void Add(const std::string& name, const std::string& summary, Command arguments = {}) {
    const auto command = std::make_shared<Command>(std::move(arguments));
    CLI::App& app = *app_.add_subcommand(name, summary)->group(heading_);
    command->Declare(app);
    AddCommonOptions(app);
    commands_[&app] = [command](Invocation& invocation) { return command->Run(invocation); };
  }

  const CLI::App& app() const { return app_; }

  // Returns the exit code.
  int Run(int argc, char** argv);

 private:
  void AddCommonOptions(CLI::App& app);
  std::string Explain(const CLI::ParseError& error) const;
  void ReportError(const absl::Status& status) const;

  CLI::App app_;
  std::string heading_;
  Invocation invocation_;
  std::map<const CLI::App*, std::function<absl::Status(Invocation&)>> commands_;
};

// Options with units: "1.5", which is in seconds, "200ms" or "2h30m"; and "16GiB".
CLI::Option* AddDuration(CLI::App& app, const std::string& name, std::chrono::nanoseconds& value,
                         const std::string& description);
// --deadline, for Client::Within.
CLI::Option* AddDeadline(CLI::App& app, std::chrono::nanoseconds& value);
CLI::Option* AddSize(CLI::App& app, const std::string& name, uint64_t& bytes,
                     const std::string& description);
// KEY=VALUE, any number of times.
using Labels = google::protobuf::Map<std::string, std::string>;
CLI::Option* AddLabels(CLI::App& app, const std::string& name, Labels& labels,
                       const std::string& description);
// Rounded up, since to the API a TTL of 0 is none.
uint64_t ToMicroseconds(std::chrono::nanoseconds duration);

void AddFleetCommands(CommandLine& line);
void AddDeploymentCommands(CommandLine& line);
void AddOperationsCommands(CommandLine& line);
void AddBackupCommands(CommandLine& line);
void AddBirthCommands(CommandLine& line);
void AddTreeCommands(CommandLine& line);
void AddTaskCommands(CommandLine& line);
void AddFaultCommands(CommandLine& line);
void AddCopyCommand(CommandLine& line);
void AddForwardCommand(CommandLine& line);
void AddHostToolCommands(CommandLine& line);
void AddExposeCommand(CommandLine& line);
void AddInitCommand(CommandLine& line);
void AddBuildCommand(CommandLine& line);
void AddJobCommand(CommandLine& line);
void AddLookCommands(CommandLine& line);
void AddModelCommands(CommandLine& line);
void AddOutsideCommands(CommandLine& line);
void AddPastCommands(CommandLine& line);
void AddUserCommand(CommandLine& line);

}  // namespace coppice::cli
