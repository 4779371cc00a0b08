#include "cli/piped_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <thread>

#include "base/units.h"
#include "cli/output.h"
#include "cli/remote_task.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

constexpr std::chrono::nanoseconds kLongestSilence = std::chrono::seconds(5);
constexpr size_t kMaxWholeInputBytes = 64_MiB;  // A machine holds no more.

// What can be seen of stdin without taking anything from it.
struct StdinView {
  bool may_have_bytes = false;
  bool is_complete = true;  // No writer can add to it.
};

StdinView LookAtStdin() {
  struct stat input {};
  // In place of a terminal, nohup gives a stdin that cannot be read.
  if (fstat(STDIN_FILENO, &input) != 0 || isatty(STDIN_FILENO) ||
      (fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) == O_WRONLY) {
    return {};
  }
  if (!S_ISFIFO(input.st_mode) && !S_ISSOCK(input.st_mode)) {
    const bool is_null_device = S_ISCHR(input.st_mode) && input.st_rdev == makedev(1, 3);
    const bool is_file = S_ISREG(input.st_mode) || S_ISCHR(input.st_mode) || S_ISBLK(input.st_mode);
    return {.may_have_bytes = is_file && !is_null_device};
  }
  // In this order, so that no byte can come between the two looks at a pipe that is complete.
  pollfd hang_up{STDIN_FILENO, POLLRDHUP};
  const bool is_complete = poll(&hang_up, 1, /*milliseconds=*/0) > 0;
  int waiting = 0;
  const bool is_empty = ioctl(STDIN_FILENO, FIONREAD, &waiting) != 0 || waiting == 0;
  return {!is_empty, is_complete};
}

}  // namespace

absl::StatusOr<InputWay> ChooseInputWay(const Client& client, v1::Clock clock,
                                        std::chrono::nanoseconds deadline) {
  const StdinView view = LookAtStdin();
  if (view.is_complete) return view.may_have_bytes ? InputWay::kWhole : InputWay::kNone;
  if (clock != v1::CLOCK_STEPPED) return InputWay::kAsItComes;

  const bool ends_sooner = deadline.count() != 0 && deadline < kLongestSilence;
  const Client waiting = ends_sooner ? client : client.Within(kLongestSilence);
  if (waiting.AwaitReadable(STDIN_FILENO, {}).ok()) return InputWay::kWhole;
  return absl::InvalidArgumentError(
      "Stdin is open and has sent nothing, so the command has not run. A stepped cluster gets all "
      "of stdin with the command. Give -n if the command needs no input, or -i to wait for it.");
}

absl::StatusOr<std::string> ReadWholeStdin(const Client& client, bool reports_long_wait) {
  const std::jthread reporter([&](const std::stop_token& stop) {
    AwaitReadable(-1, stop, std::chrono::ceil<std::chrono::milliseconds>(kLongestSilence));
    if (stop.stop_requested() || !reports_long_wait) return;
    Progress("coppice: Waiting for the end of stdin. Give -n if the command needs no input.");
  });
  ASSIGN_OR_RETURN(std::string input, ReadUpTo(client, STDIN_FILENO, kMaxWholeInputBytes + 1));
  if (input.size() <= kMaxWholeInputBytes) return input;
  return absl::InvalidArgumentError(fmt::format(
      "The input is over {} MiB, the most that goes with a command in one piece. Nothing has "
      "run. Copy it in with `coppice cp`, or use -n if it is not for the command.",
      kMaxWholeInputBytes / 1_MiB));
}

}  // namespace coppice::cli
