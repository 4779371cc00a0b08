#include "images/tool.h"

#include <csignal>

#include "base/run_program.h"

namespace coppice::images {
namespace {

absl::StatusOr<std::string> Run(const std::vector<std::string>& command, const Waiter& waiter,
                                const std::string& folder, bool merge_output) {
  const auto watch = [&](const std::vector<std::string>& lines) {
    for (const std::string& line : lines) waiter.progress(line);
    return !waiter.stop.stop_requested();
  };
  absl::StatusOr<std::string> output = RunProgram(
      command,
      {.directory = folder, .watch = watch, .stop_signal = SIGTERM, .merge_output = merge_output});
  if (waiter.stop.stop_requested()) return absl::CancelledError("Interrupted.");
  if (absl::IsNotFound(output.status())) {
    return absl::NotFoundError(
        fmt::format("this needs {}, which is not on PATH. Install it", command[0]));
  }
  return output;
}

}  // namespace

absl::StatusOr<std::string> AskTool(const std::vector<std::string>& command, const Waiter& waiter,
                                    const std::string& folder) {
  return Run(command, waiter, folder, /*merge_output=*/false);
}

absl::Status RunTool(const std::vector<std::string>& command, const Waiter& waiter,
                     const std::string& folder) {
  return Run(command, waiter, folder, /*merge_output=*/true).status();
}

}  // namespace coppice::images
