#include "cli/piped_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "cli/output.h"
#include "cli/signals.h"

namespace coppice::cli {
namespace {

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
                                        const v1::Target& target, const v1::Task& task,
                                        std::chrono::nanoseconds deadline) {
  if (const StdinView view = LookAtStdin(); view.is_complete && !view.may_have_bytes) {
    return InputWay::kNone;
  }
  if (clock == v1::CLOCK_STEPPED) {
    v1::RehearseRequest request;
    *request.mutable_target() = target;
    *request.mutable_task() = task;
    const Interruption interruption;
    const Client brief = client.Until(interruption.token()).Within(deadline / 3, /*grace=*/{});
    const auto reply = brief.Call(&Stub::Rehearse, request);
    if (interruption.happened()) return brief.CheckLimits();
    // These would refuse the command too, which must then leave stdin to its next reader. The
    // command itself meets any other failure, or gets by without a copy.
    const std::string reason = ReasonOf(reply.status());
    if (absl::IsUnavailable(reply.status()) || absl::IsNotFound(reply.status()) ||
        reason == "PAUSED" || reason == "QUARANTINED") {
      return reply.status();
    }
    const auto finding = reply.ok() ? reply->finding() : v1::RehearseReply::UNKNOWN;
    if (finding == v1::RehearseReply::READS_STDIN) return InputWay::kWhole;
    // A daemon may hold it for ever, so a silent stdin is not waited for.
    if (finding == v1::RehearseReply::HANDS_STDIN_ON) {
      return LookAtStdin().may_have_bytes ? InputWay::kWhole : InputWay::kNone;
    }
    if (finding == v1::RehearseReply::IGNORES_STDIN) {
      if (LookAtStdin().may_have_bytes) {
        Progress("coppice: The command does not read stdin, so that is left unread. -i sends it.");
      }
      return InputWay::kNone;
    }
    const bool may_run = reply.ok() || absl::IsDeadlineExceeded(reply.status()) ||
                         absl::IsResourceExhausted(reply.status());
    if (may_run && !LookAtStdin().is_complete) {
      Progress(
          "coppice: Passing stdin on as it comes, which can part siblings. -n or -i does not.");
    }
  }
  return LookAtStdin().is_complete ? InputWay::kWhole : InputWay::kAsItComes;
}

}  // namespace coppice::cli
