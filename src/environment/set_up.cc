#include "environment/set_up.h"

#include <algorithm>

#include "cluster/long_script.h"
#include "cluster/request.h"

namespace coppice {
namespace {

using Step = Environment::Step;

constexpr size_t kChunkBytes = 8_MiB;
constexpr size_t kQuotedBytes = 8_KiB;

Input::Start Shell(const std::string& command, const std::string& argument = "") {
  Input::Start start;
  for (const std::string& word : SplitLongScript({"sh", "-ec", command})) {
    start.mutable_run()->add_arguments(word);
  }
  if (!argument.empty()) start.mutable_run()->add_arguments(argument);
  return start;
}

absl::Status Check(const CommandResult& result, const Step& step, const std::string& machine) {
  const bool exited = result.ended.reason() == Output::Ended::EXITED;
  if (step.may_fail || (exited && result.ended.exit_code() == 0)) return absl::OkStatus();
  const std::string& output = result.output;
  return absl::FailedPreconditionError(fmt::format(
      "{}: \"{}\" failed on {}: {}{}{}", step.origin, step.description, machine,
      exited ? fmt::format("exit code {}", result.ended.exit_code()) : result.ended.message(),
      output.empty() ? "" : ". Its output:\n",
      output.substr(output.size() - std::min(output.size(), kQuotedBytes))));
}

absl::Status RunOnEach(const Environment& environment, const Step& step, Input::Start start,
                       const RunCommands& run) {
  start.set_timeout_ns(step.timeout.count());
  // The engine would refuse it too, but only after it was copied for each machine.
  RETURN_IF_ERROR(WithContext(RequestFrame(start, /*command=*/0).status(), step.origin));
  std::vector<Input> inputs;
  for (const int machine : step.machines) {
    Input& input = inputs.emplace_back();
    input.set_machine(machine);
    *input.mutable_start() = start;
  }
  ASSIGN_OR_RETURN(const std::vector<CommandResult> results, run(std::move(inputs)));
  for (size_t i = 0; i < results.size(); ++i) {
    RETURN_IF_ERROR(Check(results[i], step, environment.config.members(step.machines[i]).name()));
  }
  return absl::OkStatus();
}

// Each chunk is a command of its own, so when the guest gets it does not depend on the wall clock.
absl::Status Copy(const Environment& environment, const Step& step, const RunCommands& run) {
  absl::Status ran;
  const absl::Status read =
      ReadSource(step, kChunkBytes, [&](uint64_t offset, std::string_view chunk) {
        Input::Start start;
        if (offset == 0) {
          start.mutable_write_file()->set_path(step.target);
          start.mutable_write_file()->set_mode(step.mode);
        } else {
          start = Shell(R"(cat >>"$0")", step.target);
        }
        *start.mutable_input() = chunk;
        return ran = RunOnEach(environment, step, std::move(start), run);
      });
  RETURN_IF_ERROR(ran);
  return WithContext(read, step.origin);
}

}  // namespace

absl::Status SetUp(const Environment& environment, const RunCommands& run,
                   const std::function<void(const std::string&)>& progress,
                   std::span<const Step> only) {
  std::string last_description;
  for (const Step& step : only.empty() ? environment.steps : only) {
    if (step.description != last_description) progress(last_description = step.description);
    if (!step.source.empty()) RETURN_IF_ERROR(Copy(environment, step, run));
    if (!step.command.empty()) {
      RETURN_IF_ERROR(RunOnEach(environment, step, Shell(step.command), run));
    }
  }
  return absl::OkStatus();
}

}  // namespace coppice
